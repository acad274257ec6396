"""The files of the crate `node` import each other in one direction only."""

import graphlib
import re
from pathlib import Path

SOURCE = Path(__file__).parents[1] / "crates/node/src"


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
            exports = " ".join(re.findall(r"pub(?:\(\w+\))? use [^;]*;", texts.get(module, "")))
            return next((home(texts, module, it) for it in paths_in(exports) if it[-1] == step), module)
    return module


def imports(source):
    texts = modules(source)
    return {it: {home(texts, it, path) for path in paths_in(texts[it])} - {it} for it in texts}


def test_there_are_no_circles():
    graphlib.TopologicalSorter(imports(SOURCE)).prepare()
