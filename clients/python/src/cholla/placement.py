"""Where a model's data is. A model that was saved or pickled finds itself a cluster when it first needs one."""

import hashlib
import multiprocessing
import os
import sys
import time
import uuid
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import cached_property
from weakref import WeakValueDictionary, ref

from .bodies import Parts
from .cluster import FIRST_ANSWER_SECONDS, Cluster, default_cluster, on_loan
from .errors import ChollaError, NotFound
from .series import Series


@dataclass(frozen=True)
class Opening:
    """The request that opens a series. Its idempotency `key` gives every process that sends it the same fit."""

    loan: str | None
    key: str = field(default_factory=lambda: uuid.uuid4().hex)


class Placement:
    """A dataset on a cluster. Its `loan` ends some time after the last model has let go of it."""

    def __init__(self, cluster: Cluster, dataset: str, loan: str | None = None, opening: Opening | None = None) -> None:
        self.cluster, self.dataset, self.loan = cluster, dataset, loan
        self._given = self.opening = opening or Opening(loan)

    @cached_property
    def series(self) -> Series:
        """A program and its workers share it, since finite differences work only within one fit."""
        try:
            return self._open()
        except ChollaError as error:
            # A refusal may be final for its key, and so is the deletion of the fit that the key has opened.
            if not error.retryable:
                self.opening = Opening(self.loan)
            if error.code not in ("not_found", "conflict"):
                raise
        return self._open()

    def _open(self) -> Series:
        fit = self.cluster.request("POST", on_loan("/v1/fits", self.opening.loan), {"dataset": self.dataset}, key=self.opening.key)
        if fit["state"] != "open":
            raise NotFound(f"fit {fit['id']} has been cancelled")
        return Series(self.cluster, self.dataset, fit=fit)

    def join(self, opening: Opening) -> None:
        """Continues the series of the process that has this `opening`."""
        if opening != self._given:
            self._given = self.opening = opening
            vars(self).pop("series", None)

    def keep(self) -> None:
        """Never ends the loan."""
        _loans.pop(self.loan or "", None)


@dataclass(frozen=True)
class Ticket:
    """What a pickle keeps of a placement.

    Attributes:
        cluster: The one to try first. Unless it answers, the default is used.
        opening: That of the placement's series, for worker processes.
        program: The one that pickled it, and that ends the opening's loan.
        is_open: Whether the opening had been used.
    """

    cluster: Cluster | None
    key: str = field(default_factory=lambda: uuid.uuid4().hex)
    opening: Opening | None = None
    program: str | None = None
    is_open: bool = False

    def to_send(self, placement: Placement | None) -> "Ticket":
        """The ticket for a pickle of a model that has this `placement`, or has yet to get one."""
        if placement is None:
            return self if self.opening else replace(self, opening=Opening(self.key, self.key))
        is_open = "series" in vars(placement)
        if (loan := _loans.get(placement.opening.loan or "")) and not is_open:
            loan.unused = placement.opening.key, placement.dataset
        # The token of a shared cluster goes only into the pickle of a model that was given it.
        cluster = placement.cluster if self.cluster or placement.cluster.is_local else None
        return replace(self, cluster=cluster, opening=placement.opening, program=_program(), is_open=is_open)

    def redeem(self, csv: Callable[[], Parts]) -> Placement:
        """A worker process gets a new copy of its model with every task, and uploads the data only for the first."""
        global _latest
        is_worker, placement = multiprocessing.parent_process() is not None, _placements.get(self.key)
        if placement is None or placement.cluster.stopped:
            placement = self.place(self._find_cluster(is_worker), csv())
        if is_worker and self.opening:
            placement.join(self.opening)
            is_there = self.is_open and self.cluster and self.cluster.identity == placement.cluster.identity
            if self.opening.loan and self.program != _program() and not is_there:
                # No living program is known to look after that loan.
                _loans[self.opening.loan] = _Loan(placement.cluster, ref(placement))
        _latest = placement
        return placement

    def _find_cluster(self, is_worker: bool) -> Cluster:
        """A worker waits out a restart as its parent does. A pickle from another day must not, since its cluster may be gone."""
        if not self.cluster:
            return default_cluster()
        if is_worker and not self.cluster.is_local:
            if self.program == _program():
                return self.cluster
            # It may be a worker on another machine.
            with suppress(ChollaError):
                self.cluster.request("GET", "/v1/covariances")
        return self.cluster if self.cluster.answers() else default_cluster()

    def place(self, cluster: Cluster, csv: Parts, lost: Placement | None = None) -> Placement:
        """Uploads the data. The series of a `lost` placement is opened as before, so that the workers stay in one fit."""
        _end_loans()
        loan = uuid.uuid4().hex
        placement = Placement(cluster, cluster.upload(csv, loan, missing="none"), loan, lost.opening if lost else None)
        _loans[loan], _placements[self.key] = _Loan(cluster, ref(placement)), placement
        if of_series := _loans.get(placement.opening.loan or ""):
            of_series.placement = ref(placement)
        return placement


@dataclass
class _Loan:
    """One that this process is to end.

    Attributes:
        unused: The key and the dataset of a series that has been offered to workers, and may not have been opened.
    """

    cluster: Cluster
    placement: ref[Placement]
    unused: tuple[str, str] | None = None


def _program() -> str:
    """The same in a program and in the workers that it has started."""
    return hashlib.sha256(b"cholla" + multiprocessing.current_process().authkey).hexdigest()


def _end_loans() -> None:
    """Of the placements that are gone. The garbage collector cannot do this, as it may interrupt another request."""
    deadline = time.monotonic() + FIRST_ANSWER_SECONDS
    for name, loan in _loans.copy().items():
        is_due = loan.placement() is None and time.monotonic() < deadline
        if is_due and _loans.pop(name, None) is not None and not loan.cluster.stopped:
            if loan.unused:
                # Otherwise a late worker could open the fit after its loan has ended, and nobody would delete it.
                key, dataset = loan.unused
                loan.cluster._ask_once("POST", on_loan("/v1/fits", name), FIRST_ANSWER_SECONDS, {"dataset": dataset}, key)
            loan.cluster.end_loan(name)


_placements: "WeakValueDictionary[str, Placement]" = WeakValueDictionary()
# Keeps a worker's placement alive between its tasks.
_latest: Placement | None = None
_loans: dict[str, _Loan] = {}
if sys.platform != "win32":
    # After a fork, neither process knows when the other is done with a model.
    os.register_at_fork(before=_loans.clear)
