"""The shape of the source: no crate is too large, and imports go in one direction only."""

import graphlib
import re
from pathlib import Path

import pytest

CRATES = {source.parent.name: source for source in sorted(Path(__file__).parents[1].glob("crates/*/src"))}


def modules(source):
    """The text of each module, without its tests, by its path."""
    files = {tuple(p for p in file.relative_to(source).with_suffix("").parts if p not in ("mod", "lib")): file for file in source.rglob("*.rs")}
    return {path: re.sub(r"//.*", "", file.read_text().split("#[cfg(test)]\nmod tests {")[0]) for path, file in files.items()}


def paths_in(text):
    """Every `a::b::c` in the text, with one level of braces expanded."""
    for stem, leaves in re.findall(r"\b((?:\w+::)+)(\{[^;]*?\}|\w+)", text):
        for leaf in re.findall(r"\w+(?:::\w+)*", leaves):
            yield (stem + leaf).split("::")


def home(texts, module, path):
    """The module that defines what `path` names inside `module`, following re-exports."""
    for step in path:
        if step in ("crate", "super", "self"):
            module = {"crate": (), "super": module[:-1], "self": module}[step]
        elif (*module, step) in texts:
            module = (*module, step)
        else:
            # All of a crate can see what its root imports, even privately.
            exports = " ".join(re.findall(r"pub(?:\(\w+\))? use [^;]*;" if module else r"\buse [^;]*;", texts.get(module, "")))
            for whole in re.findall(r"(\w+)::\*", exports):
                if re.search(rf"\b(struct|enum|type|trait|const|fn) {step}\b", texts.get((*module, whole), "")):
                    return (*module, whole)
            return next((home(texts, module, it) for it in paths_in(exports) if it[-1] == step), module)
    return module


def imports(source):
    texts = modules(source)
    return {it: {home(texts, it, path) for path in paths_in(texts[it])} - {it} for it in texts}


def top_level_imports(source):
    """The same with each folder as one module. The root is left out: it lists the others, and may hold their plain types."""
    tops = {}
    for module, imported in imports(source).items():
        if module and not any(name.endswith("tests") for name in module):
            tops.setdefault(module[0], set()).update(it[0] for it in imported if it and it[0] != module[0])
    return tops


def circle(graph):
    try:
        graphlib.TopologicalSorter(graph).prepare()
    except graphlib.CycleError as error:
        return error.args[1]
    return []


def test_the_files_of_the_node_have_no_circle():
    assert circle(imports(CRATES["node"])) == []


@pytest.mark.parametrize("crate", CRATES)
def test_the_top_level_modules_have_no_circle(crate):
    assert circle(top_level_imports(CRATES[crate])) == []


@pytest.mark.parametrize("export", ["pub use low::Low;", "use self::low::{Low, Other};", "pub use low::*;"])
def test_a_circle_through_the_root_is_found(tmp_path, export):
    files = {"lib.rs": export, "high/inner.rs": "use crate::Low;", "high/mod.rs": "", "low.rs": "use super::high::High; pub struct Low;"}
    (tmp_path / "high").mkdir()
    for name, text in files.items():
        (tmp_path / name).write_text(text)
    assert set(circle(top_level_imports(tmp_path))) == {"high", "low"}


def test_no_crate_holds_over_a_fifth_of_the_source():
    lines = {crate: sum(file.read_text().count("\n") for file in source.rglob("*.rs")) for crate, source in CRATES.items()}
    assert {crate: count for crate, count in lines.items() if 5 * count > sum(lines.values())} == {}
