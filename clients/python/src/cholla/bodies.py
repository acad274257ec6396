"""Long bodies of requests. They are made as they are sent, so a long file is never in memory."""

import copy
import os
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, TypeAlias

from .errors import InvalidInput

# A body is sent in pieces, because a socket's timeout is for each write.
WRITE_BYTES = 32 << 10

Parts: TypeAlias = Sequence[Callable[[], bytes]]
"""What makes each part of a dataset: a CSV file with its own header."""


class OnDisk:
    """A file that is read whenever it is sent. It must stay as it was first seen, or its rows would be others."""

    def __init__(self, path: str) -> None:
        self._path, self._seen = os.path.abspath(path), os.stat(path)
        self._range = range(self._seen.st_size)

    def __len__(self) -> int:
        return len(self._range)

    def piece(self, span: slice) -> "OnDisk":
        """Some of its bytes, still unread."""
        piece = copy.copy(self)
        piece._range = self._range[span]
        return piece

    def __getitem__(self, span: slice) -> bytes:
        return b"".join(self.piece(span))

    def __iter__(self) -> Iterator[bytes]:
        try:
            with open(self._path, "rb", buffering=0) as file:
                file.seek(self._range.start)
                left = len(self)
                while left:
                    piece, now = file.read(min(left, WRITE_BYTES)), os.fstat(file.fileno())
                    if not piece or (now.st_size, now.st_mtime_ns) != (self._seen.st_size, self._seen.st_mtime_ns):
                        raise InvalidInput(f"{self._path} has changed since it was first read; begin again")
                    left -= len(piece)
                    yield piece
        except OSError as error:
            # It would be taken for a fault of the network.
            raise InvalidInput(f"cannot read {self._path}: {error.strerror}") from None


@dataclass(frozen=True)
class Body:
    """Bytes, arrays and files `OnDisk`, one after another."""

    contents: Sequence[Any]

    def __len__(self) -> int:
        return sum(getattr(it, "nbytes", len(it)) for it in self.contents)

    def __iter__(self) -> Iterator[bytes]:
        for it in filter(len, self.contents):
            if isinstance(it, OnDisk):
                yield from it
            else:
                view = memoryview(it).cast("B")
                yield from (bytes(view[start : start + WRITE_BYTES]) for start in range(0, len(view), WRITE_BYTES))
