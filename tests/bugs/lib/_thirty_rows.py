"""What the cases about small tables share: thirty rows, a node, and the shell in a folder of its own."""

import contextlib
import os
import subprocess
from pathlib import Path

import numpy as np
from _maps_common import node, shell
from cluster import BINARY, as_flags

PROGRAM = os.path.abspath(BINARY)
POINT = {"variance": 1, "range": 2, "smoothness": 0.5, "nugget": 0.1}
FLAGS = as_flags(POINT)
ROWS = np.random.default_rng(1).uniform(1, 9, (30, 3)).round(3).tolist()


@contextlib.contextmanager
def scene():
    """A node of its own, and a temporary folder as the working one."""
    with node() as folder:
        (folder / "work").mkdir()
        with contextlib.chdir(folder / "work"):
            yield


def text(rows):
    return "x,y,value\n" + "".join(",".join(map(str, row)) + "\n" for row in rows)


def write(path, contents):
    path = Path(os.fsdecode(path))
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(contents)


def run(*words, stdout=subprocess.PIPE):
    return subprocess.run(
        [PROGRAM, *words], text=True, errors="replace", timeout=120, stdout=stdout, stderr=subprocess.PIPE
    )


def loglik(path, *flags):
    """None if the input is refused."""
    return (shell("loglik", path, *FLAGS, *flags) or {}).get("loglik")
