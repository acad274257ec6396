"""Asks the cluster what a table means. The rules are the program's, so they are the same in every interface."""

import json
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from numbers import Real
from typing import Any, TypeAlias

import numpy as np

from .bodies import Body, OnDisk
from .cluster import Cluster, default_cluster
from .errors import InvalidInput, cut_short

Codes: TypeAlias = str | float | Sequence[str | float] | None
"""Cells that are gaps, or "none"."""

# The header of a long file is first sought in this much of it.
START_BYTES = 384 << 10


@dataclass(frozen=True, eq=False)
class File:
    """A file that the cluster reads, or several with their `names`, and the names that are `expected` in its header."""

    contents: list[bytes | OnDisk]
    expected: list[str]
    names: Sequence[str] = ()

    @property
    def question(self) -> dict[str, Any]:
        return {"expected": self.expected, "files": list(zip(self.names, map(len, self.contents), strict=False))}


@dataclass(frozen=True, eq=False)
class Reader:
    """A cluster, or the default one, and the user's answers to what a table leaves open."""

    cluster: Cluster | None = None
    options: Mapping[str, Any] = field(default_factory=dict)

    def ask(self, question: Mapping[str, Any], *contents: Any) -> Any:
        """The answer of `POST /v1/tables`, in which each column that has changed gets its `numbers`."""
        line = json.dumps({"interface": "python", "options": dict(self.options), **question}).encode()
        body = Body([line + b"\n", *contents])
        return (self.cluster or default_cluster()).request("POST", "/v1/tables", body, decode=_decoded)

    def header(self, file: File) -> Any:
        """The answer for none of a file's columns."""
        ends = replace(file, contents=list(map(_ends, file.contents)))
        try:
            return self.ask(ends.question, *ends.contents)
        except InvalidInput:
            return self.ask(file.question, *file.contents)

    def spellings(self, header: Iterable[Any], expected: list[str]) -> dict[str, str]:
        """The `expected` name of each column that a file's header has in another case."""
        own = [name for name in header if isinstance(name, str)]
        frame = {"columns": [{"name": as_text(name)} for name in own]}
        found = self.ask({"frame": frame, "expected": expected})["header"]
        return {name: spelt for name, spelt in zip(own, found, strict=True) if spelt != as_text(name)}

    def sites(
        self, header: Iterable[Any], geographic: bool | None = None, **roles: Iterable[Any]
    ) -> tuple[list[str], bool]:
        """The coordinates' names, and whether they are degrees. The `roles` are `names`, `value` and `others`."""
        choice = {role: list(map(as_text, names)) for role, names in roles.items()}
        frame = {"columns": [{"name": as_text(name)} for name in header]}
        found = self.ask({"frame": frame, "sites": {"geographic": geographic, **choice}})["sites"]
        return found["names"], found["geographic"]

    def are_degrees(self, names: Iterable[Any], geographic: bool | None) -> bool:
        """Refuses names that contradict what the user has said, or that have the latitude first."""
        return self.sites([], geographic, names=names)[1]

    def places(self, labels: Sequence[Any], levels: Sequence[Any], *, may_be_new: bool = False) -> list[int]:
        """The place of each label among the levels, or -1. If labels `may_be_new`, a near miss is refused."""
        answer = self.ask({"frame": {}, "match": {"labels": _levels(labels), "levels": _levels(levels)}})
        if may_be_new and (label := answer.get("near_miss")):
            reason = answer.get("near_miss_reason", "is spelt nearly as a level of the data is")
            raise InvalidInput(f"{label!r} {reason}")
        return list(answer["places"])

    def order(self, levels: Sequence[Any]) -> tuple[list[int], bool]:
        """The places of some levels in rising order, and whether that is more than the order of their letters.

        A cluster of an earlier release leaves them as they are.
        """
        answer = self.ask({"frame": {}, "match": {"labels": _levels([]), "levels": _levels(levels)}})
        return list(answer.get("order", range(len(levels)))), answer.get("is_ordered", True)


def options_of(missing: Codes, reading: Mapping[str, str] | None) -> dict[str, Any]:
    """A reader's options, from a model's arguments."""
    codes = missing.split(",") if isinstance(missing, str) else np.array(missing, object).ravel().tolist()
    return {**(reading or {}), **({} if missing is None else {"missing": list(map(str, codes))})}


def as_text(cell: Any) -> str:
    """Any label or name, as text that UTF-8 can hold."""
    if not isinstance(cell, bytes):
        return str(cell).encode(errors="backslashreplace").decode()
    text = cell.decode(errors="replace")
    return text if text.isprintable() and "\ufffd" not in text else f"0x{cell.hex()}"


def _ends(file: bytes | OnDisk) -> bytes | OnDisk:
    """The part of a file that is likely to have its header. Parquet has that at its end."""
    if len(file) > 2 * START_BYTES and file[:4] == b"PAR1":
        # The last bytes give the footer's length.
        return file[:4] + file[-min(8 + int.from_bytes(file[-8:-4], "little"), START_BYTES) :]
    return file.piece(slice(START_BYTES)) if isinstance(file, OnDisk) else file[:START_BYTES]


def _levels(labels: Sequence[Any]) -> dict[str, Any]:
    are_numbers = all(isinstance(label, Real) and not isinstance(label, bool) for label in labels)
    return {"spellings": list(map(as_text, labels)), "are_numbers": are_numbers}


def _decoded(body: bytes) -> Any:
    if not (start := body.find(b"\n") + 1):
        raise cut_short()
    answer = json.loads(body[:start])
    changed = [column for column in answer["columns"] if not column["unchanged"]]
    if len(body) - start != 8 * len(changed) * (answer["rows"] or 0):
        raise cut_short()
    for place, column in enumerate(changed):
        column["numbers"] = np.frombuffer(body, "<f8", offset=start)[place :: len(changed)].copy()
    return answer
