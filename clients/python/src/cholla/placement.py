"""Where a model's data is. A model that was saved or pickled finds itself a cluster when it first needs one."""

import os
import sys
import time
import uuid
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import cached_property
from weakref import WeakValueDictionary, ref

from .bodies import Parts
from .cluster import FIRST_ANSWER_SECONDS, Cluster, default_cluster
from .series import Series


@dataclass(eq=False)
class Placement:
    """A dataset on a cluster. Its `loan` ends some time after the last model has let go of it."""

    cluster: Cluster
    dataset: str
    loan: str | None = None

    @cached_property
    def series(self) -> Series:
        return Series(self.cluster, self.dataset, self.loan)

    def keep(self) -> None:
        """Never ends the loan."""
        _loans.pop(self.loan or "", None)


@dataclass(frozen=True)
class Ticket:
    """What a pickle keeps of a placement.

    Attributes:
        cluster: The one to try first. Unless it answers, the default is used.
    """

    cluster: Cluster | None
    key: str = field(default_factory=lambda: uuid.uuid4().hex)

    def redeem(self, csv: Callable[[], Parts]) -> Placement:
        """A worker process gets a new copy of its model with every task, and uploads the data only for the first."""
        global _latest
        placement = _placements.get(self.key)
        if placement is None or placement.cluster.stopped:
            placement = self.place(
                self.cluster if self.cluster and self.cluster.answers() else default_cluster(), csv()
            )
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
