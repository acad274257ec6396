"""Programs to upgrade from or to: an earlier release's, or a copy of this one that takes itself for another build."""

import os
import re
from pathlib import Path


def earlier_release(commit: str) -> str | None:
    """The file `cholla-COMMIT`, in the folder $CHOLLA_EARLIER_BIN or where `scripts/build-release` puts it."""
    folders = [os.environ.get("CHOLLA_EARLIER_BIN"), Path(__file__).parents[1] / "target/tested"]
    programs = (Path(folder) / f"cholla-{commit}" for folder in folders if folder)
    return next((str(program) for program in programs if program.is_file()), None)


def another_build(binary: str, log: Path, folder: Path) -> str:
    """Writes the copy into the folder. A build is known by its hash, which is in the log of a node that it has run."""
    mark = re.findall(rb"build\S*?[=:]\S*?([0-9a-f]{64})", log.read_bytes())[0][:8]
    program, copy = Path(binary).read_bytes(), folder / "another-build"
    assert mark in program
    copy.write_bytes(program.replace(mark, b"upgraded"))
    copy.chmod(0o700)
    return str(copy)


def without_the_newest_rules(binary: str, log: Path, folder: Path) -> str:
    """Another build, which like an earlier release cannot read the command that puts this format's rules in force."""
    copy = Path(another_build(binary, log, folder))
    program = copy.read_bytes()
    assert b"AdoptFor" in program
    copy.write_bytes(program.replace(b"AdoptFor", b"Unheard_"))
    return str(copy)


def without_the_count_of_copies(binary: str, log: Path, folder: Path) -> str:
    """Another build, which like format 17 knows neither the queries about missing copies nor format 18's command."""
    copy = Path(another_build(binary, log, folder))
    program = copy.read_bytes()
    # The compiler splits a name into words of eight or four bytes.
    for start in b"FilesBei", b"Soug", b"KeepEver":
        assert start in program
        program = program.replace(start, start.swapcase())
    copy.write_bytes(program)
    return str(copy)
