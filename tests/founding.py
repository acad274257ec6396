"""Beginning a cluster of nodes that a test starts by hand, with the commands that an operator would use."""

import os
import subprocess
import tempfile
from collections.abc import Sequence
from pathlib import Path

Word = str | os.PathLike[str]
FILES = {"--secret-file": "CHOLLA_SECRET", "--token-file": "CHOLLA_TOKEN"}


def found(binary: Word, data: Word, voters: Sequence[str]) -> dict[str, str]:
    """Writes a new cluster's first folder, and returns its nodes' environment. One voter makes a cluster of one."""
    return _begin([binary, "init", "--data", data], voters, ["--token-file"])


def restore(binary: Word, backup: Word, data: Word, voters: Sequence[str]) -> dict[str, str]:
    """The same, from a backup."""
    return _begin([binary, "restore", backup, "--data", data], voters, ["--token-file"])


def grow(binary: Word, data: Word, voters: Sequence[str]) -> dict[str, str]:
    """The same, from the folder of a stopped cluster of one. That keeps its token, so only the key is returned."""
    return _begin([binary, "init", "--from", data], voters, [])


def _begin(command: list[Word], voters: Sequence[str], outputs: list[str]) -> dict[str, str]:
    if len(voters) > 1:
        command, outputs = [*command, "--voters", ",".join(voters)], [*outputs, "--secret-file"]
    with tempfile.TemporaryDirectory() as folder:
        flags = [f"{flag}={folder}/{FILES[flag]}" for flag in outputs]
        done = subprocess.run([*command, *flags], capture_output=True, text=True)
        if done.returncode:
            raise RuntimeError(done.stderr)
        return {FILES[flag]: Path(folder, FILES[flag]).read_text().strip() for flag in outputs}
