"""The shell, Python and R find the same files in one awkward folder, as docs/data.md states."""

import os

import numpy as np
import pandas as pd
import pytest
from asking import Question, at_the_shell, in_python, in_r

LATIN1 = os.fsdecode("2024/münchen.csv".encode("latin-1"))
FILES = {
    "a": "a.csv",
    "B": "B.csv",
    "c": "2023/c.csv",
    "d": "2023/late/d.csv",
    "e": "2023/late/e.txt",
    "f": "2024/f [1].csv",
    "g": "2024/zürich.csv",
    "h": LATIN1,
    "i": "old.csv/i.csv",
    "j": "_j.csv",
    "k": "_drafts/k.csv",
    "l": ".l.csv",
    "m": ".cache/m.csv",
    "n": "../elsewhere/n.csv",
    "o": "2024/{o,p}.csv",
}
LINKS = {"latest": "2024", "2023/up": "..", "same.csv": "a.csv", "more": "../elsewhere"}
FOUND = {
    "data": "aBcdefghino",
    "data/": "aBcdefghino",
    "data/latest": "fgho",
    "data/_drafts": "k",
    "data/*.csv": "aBj",
    "data/*": "aBj",
    "data/.*": "l",
    "data/.*/*.csv": "m",
    "data/**": "aBcdefghijkno",
    "data/**/*.csv": "aBcdfghijkno",
    "data/**/**/?.txt": "e",
    "data/**/late/*": "de",
    "data/*/c.csv": "c",
    "data/202[34]/*.csv": "cfgho",
    "data/202[!3]/*.csv": "fgho",
    "data/202[^3]/*.csv": "fgho",
    "data/[a-c].csv": "a",
    "data/2024/z?rich.csv": "g",
    "data/2024/m*.csv": "h",
    "data/2024/f [[]1].csv": "f",
    "data/2024/f [1].csv": "f",
    "data/2024/{o,p}*": "o",
    "data/2024/../2023/late/*.csv": "d",
    "data/2024/**.csv": "fgho",
}


@pytest.fixture(scope="module")
def questions(tmp_path_factory, connection):
    root, random = tmp_path_factory.mktemp("listing"), np.random.default_rng(1)
    tables = {key: pd.DataFrame(random.uniform(1, 90, (4, 3)).round(2), columns=["x", "y", "value"]) for key in FILES}
    for key, name in FILES.items():
        (root / "data" / name).parent.mkdir(parents=True, exist_ok=True)
        (root / "data" / name).write_text(tables[key].to_csv(index=False))
    for name, target in LINKS.items():
        (root / "data" / name).symlink_to(target)
    (root / "broken").mkdir()
    (root / "broken/a.csv").symlink_to("../data/a.csv")
    (root / "broken/gone.csv").symlink_to("nowhere")

    def right(keys):
        return in_python(Question("", 0), connection, lambda _: pd.concat([tables[key] for key in keys]))

    refused = {"broken": "gone.csv", "broken/*.csv": "gone.csv", "data/*/none.csv": "no file", "none/*": "no file"}
    answers = {path: right(keys) for path, keys in (FOUND | {"broken/a*": "a"}).items()} | refused
    return {path: Question(f"{root}/{path}", answer) for path, answer in answers.items()}


@pytest.mark.parametrize("client", ["shell", "python", "r"])
def test_each_path_stands_for_its_files(client, questions, cluster, connection, run, tmp_path, request):
    if client == "r":
        found = in_r(questions, cluster, run, request.getfixturevalue("r_library"), tmp_path)
    else:
        ask, where = (at_the_shell, cluster) if client == "shell" else (in_python, connection)
        found = {path: ask(it, where) for path, it in questions.items()}
    wrong = {}
    for path, it in questions.items():
        try:
            it.check(found[path])
        except AssertionError:
            wrong[path] = found[path]
    assert not wrong, str(wrong)
