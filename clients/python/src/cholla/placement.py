"""Where a model's data is. A model that was saved or pickled finds itself a cluster when it first needs one."""

import multiprocessing
import os
import sys
import time
import uuid
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property
from weakref import WeakValueDictionary, ref

from .bodies import Parts
from .cluster import FIRST_ANSWER_SECONDS, Cluster, default_cluster, on_loan
from .errors import ChollaError, NotFound
from .series import Series


@dataclass(eq=False)
class Placement:
    """A dataset on a cluster. Its `loan` ends some time after the last model has let go of it."""

    cluster: Cluster
    dataset: str
    loan: str | None = None
    # With this idempotency key, workers that were forked before the series was opened get the same fit.
    _key: str = field(default_factory=lambda: uuid.uuid4().hex)

    @cached_property
    def series(self) -> Series:
        """A program and its workers share it, since finite differences work only within one fit."""
        try:
            fit = self.cluster.request("POST", on_loan("/v1/fits", self.loan), {"dataset": self.dataset}, key=self._key)
        except ChollaError:
            # A refusal may be final for its key.
            self._key = uuid.uuid4().hex
            raise
        return Series(self.cluster, self.dataset, fit=fit)

    @property
    def fit(self) -> str | None:
        """The id of the series' fit, once it has been opened."""
        return self.series.id if "series" in vars(self) else None

    def join(self, fit: str) -> None:
        """Continues another process's series, if its `fit` is still open, on the same data."""
        with suppress(NotFound):
            found = self.cluster.request("GET", f"/v1/fits/{fit}")
            if found["dataset"] == self.dataset and found["state"] == "open":
                self.series = Series(self.cluster, self.dataset, fit=found)

    def keep(self) -> None:
        """Never ends the loan."""
        _loans.pop(self.loan or "", None)


@dataclass(frozen=True)
class Ticket:
    """What a pickle keeps of a placement.

    Attributes:
        cluster: The one to try first. Unless it answers, the default is used.
        fit: That of the placement's series, for a worker process to join.
    """

    cluster: Cluster | None
    key: str = field(default_factory=lambda: uuid.uuid4().hex)
    fit: str | None = None

    def redeem(self, csv: Callable[[], Parts]) -> Placement:
        """A worker process gets a new copy of its model with every task, and uploads the data only for the first."""
        global _latest
        placement = _placements.get(self.key)
        if placement is None or placement.cluster.stopped:
            placement = self.place(
                self.cluster if self.cluster and self.cluster.answers() else default_cluster(), csv()
            )
        if self.fit and self.fit != placement.fit and multiprocessing.parent_process():
            placement.join(self.fit)
        _latest = placement
        return placement

    def place(self, cluster: Cluster, csv: Parts) -> Placement:
        _end_loans()
        loan = uuid.uuid4().hex
        placement = Placement(cluster, cluster.upload(csv, loan, missing="none"), loan)
        _loans[loan], _placements[self.key] = (cluster, ref(placement)), placement
        return placement


def _end_loans() -> None:
    """Of the placements that are gone. The garbage collector cannot do this, as it may interrupt another request."""
    deadline = time.monotonic() + FIRST_ANSWER_SECONDS
    for loan, (cluster, placement) in _loans.copy().items():
        is_due = placement() is None and time.monotonic() < deadline
        if is_due and _loans.pop(loan, None) is not None and not cluster.stopped:
            cluster.end_loan(loan)


_placements: "WeakValueDictionary[str, Placement]" = WeakValueDictionary()
# Keeps a worker's placement alive between its tasks.
_latest: Placement | None = None
# The loans that this process is to end.
_loans: "dict[str, tuple[Cluster, ref[Placement]]]" = {}
if sys.platform != "win32":
    # After a fork, neither process knows when the other is done with a model.
    os.register_at_fork(before=_loans.clear)
