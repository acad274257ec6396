"""An upgrade without a second release: a copy of the program that takes itself for another build."""

import re
from pathlib import Path

import _storage_nodes


def upgrade(nodes):
    """Nodes that are started from now on run the copy. A build is known by its hash, which is in the log."""
    mark = re.search(rb"build\S*?=\S*?([0-9a-f]{64})", nodes.log(0).read_bytes())[1][:8]
    program, copy = Path(_storage_nodes.BINARY).read_bytes(), nodes.directory / "another-build"
    assert mark in program
    copy.write_bytes(program.replace(mark, b"upgraded"))
    copy.chmod(0o700)
    _storage_nodes.BINARY = str(copy)
