"""A result replaces only the file that it was told to: not one behind a descriptor, an input or another result."""

import contextlib
import os
import subprocess
import tempfile
from pathlib import Path

from _security import PARAMETERS, table
from cluster import BINARY, as_flags
from verdict import verdict


def run(*arguments, **streams):
    command = [BINARY, *arguments, *map(str, as_flags(PARAMETERS))]
    return subprocess.run(command, stderr=subprocess.PIPE, text=True, **streams)


def appended(*flags):
    Path("all.csv").write_text("earlier results\n")
    with open("all.csv", "a") as file:
        assert run("predict", "days/1.csv", "--grid=2", *flags, stdout=file).returncode == 0
    return Path("all.csv").read_text()


faults = []
with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
    Path("days").mkdir()
    Path("link.csv").symlink_to("days/1.csv")
    Path("other.csv").write_bytes(table(30, seed=2))
    for arguments in (
        ["predict", "days/1.csv", "--grid=2", "--out=link.csv"],
        ["predict", "days", "--grid=2", "--out=days/1.csv"],
        ["predict", "other.csv", "--at=days/1.csv", "--out=days/1.csv"],
        ["predict", "other.csv", "--grid=2", "--out=both", "--map=./both"],
        ["validate", "days/*.csv", "--out=days/1.csv"],
    ):
        Path("days/1.csv").write_bytes(table(30))
        if "name another file" not in run(*arguments).stderr or Path("days/1.csv").read_bytes() != table(30):
            faults.append(" ".join(arguments))

    Path("days/1.csv").write_bytes(table(30))
    flags = ["--out=/dev/stdout", "--out=/proc/thread-self/fd/1"]
    faults += [flag for flag in flags if not appended(flag).startswith(appended())]

    Path("latest.csv").symlink_to("today.csv")
    assert run("predict", "other.csv", "--grid=2", "--out=latest.csv").returncode == 0
    if not (Path("latest.csv").is_symlink() and Path("today.csv").exists()):
        faults.append("a link to a file that is still to come")

    Path("private.csv").touch(0o600)
    owner = os.geteuid() or 65534
    os.chown("private.csv", owner, -1)
    assert run("predict", "other.csv", "--grid=2", "--out=private.csv").returncode == 0
    if Path("private.csv").stat().st_mode & 0o777 != 0o600 or Path("private.csv").stat().st_uid != owner:
        faults.append("the owner or mode of a private file")

verdict(bool(faults), f"these did harm: {faults}")
