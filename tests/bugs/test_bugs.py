"""Runs each case in the folders beside this file. README.md says what a case is."""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from cluster import BINARY
from verdict import SHOWN, UNSUITED

HERE = Path(__file__).parent
SECONDS = 1500


class BugShown(Exception):
    """The only way of failing that an open case may expect. A case that could not be set up is a plain failure."""


def open_cases():
    """The names in open.txt, each with whether it must show its bug every time."""
    rows = [line.split("#")[0].split() for line in (HERE / "open.txt").read_text().splitlines()]
    return {row[0]: row[1:] != ["sometimes"] for row in rows if row}


def cases():
    """The names of all cases."""
    return [f"{path.parent.name}/{path.stem}" for path in sorted(HERE.glob("*/*.py")) if path.parent.name != "lib"]


def marked(case):
    strict = open_cases().get(case)
    marks = [] if strict is None else [pytest.mark.xfail(raises=BugShown, strict=strict, reason="a known issue")]
    if "earlier(" in (HERE / f"{case}.py").read_text():
        marks.append(pytest.mark.earlier_release)
    return pytest.param(case, marks=marks)


def run(case, log):
    """Returns the case's exit status, and leaves none of its processes behind."""
    paths = [HERE.parent, HERE.parents[1] / "clients/python/src", HERE / "lib"]
    environment = os.environ | {"CHOLLA_BIN": BINARY, "PYTHONPATH": os.pathsep.join(map(str, paths))}
    streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
    process = subprocess.Popen([sys.executable, HERE / f"{case}.py"], cwd=HERE.parents[1], env=environment, start_new_session=True, **streams)
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(SECONDS)
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    return process.wait()


@pytest.mark.own_job
@pytest.mark.parametrize("case", [marked(case) for case in cases()])
def test_case(case, tmp_path):
    with open(tmp_path / "output", "w") as log:
        status = run(case, log)
    output = (tmp_path / "output").read_text(errors="replace")
    print(output[-4000:])
    if status == UNSUITED:
        pytest.skip(output.splitlines()[-1])
    if status == SHOWN:
        raise BugShown(output[-1000:])
    assert status == 0, "the case could not be tried"


def test_every_open_case_exists():
    assert set(open_cases()) <= set(cases())
