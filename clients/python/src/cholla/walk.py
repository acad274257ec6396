"""Which files a folder or a glob stands for. docs/data.md states the walk, which the shell and R make too."""

import glob
import os
import stat
from collections.abc import Iterator
from fnmatch import fnmatchcase
from os import PathLike
from pathlib import Path

from .errors import InvalidInput


def named_by(given: str | PathLike[str]) -> list[str]:
    """The files in and below a folder, or those that match a glob, in order. None for any other path."""
    text = os.path.expanduser(given)
    is_folder = os.path.isdir(text)
    if not is_folder and (os.path.exists(text) or "://" in text or glob.escape(text) == text):
        return []
    # The real path of each visit, and how much of the glob was left. So a link repeats no file, and makes no loop.
    seen = set[tuple[str, int]]()

    def visit(path: str, parts: tuple[str, ...]) -> Iterator[str]:
        key = os.path.realpath(path), len(parts)
        if stat.S_ISDIR(os.stat(path or ".").st_mode) != bool(parts) or key in seen:
            return
        seen.add(key)
        if not parts:
            yield path
            return
        part, rest = parts[0], parts[1:]
        if glob.escape(part) == part:
            if Path(path, part).is_symlink() or Path(path, part).exists():
                yield from visit(os.path.join(path, part), rest)
            return
        if part == "**":
            yield from visit(path, rest)
        hidden = (".", "_") if is_folder else () if part.startswith(".") else (".",)
        for name in sorted(os.listdir(path or "."), key=os.fsencode):
            if fnmatchcase(name, part.replace("[^", "[!")) and not name.startswith(hidden):
                if part == "**":
                    yield from visit(os.path.join(path, name), parts)
                yield from visit(os.path.join(path, name), rest)

    try:
        paths = sorted(visit(text, ("**",)) if is_folder else visit("", Path(text).parts), key=os.fsencode)
        # Hard links have different real paths.
        first = {(about.st_dev, about.st_ino): path for path in reversed(paths) for about in [os.stat(path)]}
        paths = sorted(first.values(), key=os.fsencode)
    except OSError as error:
        raise InvalidInput(f"cannot read {error.filename}: {error.strerror}") from None
    if not paths:
        raise InvalidInput(f"cannot read {text}: it has no files")
    return paths
