"""`docs/method.md` and the code name each other truly."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[1]
PAPER = ROOT / "docs/method.md"


def lemmas():
    """The text of each lemma, by its number."""
    found = re.findall(r"^### Lemma (\d+):(.*?)(?=^##)", PAPER.read_text(), re.M | re.S)
    assert len(dict(found)) == len(found), "two lemmas have one number"
    return dict(found)


def test_every_file_and_function_that_the_paper_links_to_exists():
    missing = []
    for text, target in re.findall(r"\[([^\]]+)\]\((\.\./[^)#]+)[^)]*\)", PAPER.read_text()):
        file = PAPER.parent / target
        if not file.is_file():
            missing.append(target)
        elif file.suffix == ".rs":
            *owners, name = text.strip("`").split("::")
            patterns = [rf"\b(fn|const|struct|enum|trait|type) {name}\b"] + [rf"\bimpl\b.*\b{owner}\b" for owner in owners]
            missing += [f"{text} in {target}" for pattern in patterns if not re.search(pattern, file.read_text())]
    assert not missing


def test_every_lemma_has_a_proof_and_names_its_code():
    assert not [number for number, text in lemmas().items() if "*Proof.*" not in text or ".rs)" not in text]


def test_every_lemma_that_is_cited_exists():
    known = lemmas()
    for file in [*ROOT.glob("crates/**/*.rs"), *ROOT.glob("docs/*.md")]:
        for numbers in re.findall(r"\bLemmas? (\d+(?:(?:, | and | or | to )\d+)*)", file.read_text()):
            assert set(re.findall(r"\d+", numbers)) <= known.keys(), f"{file} cites {numbers}"
