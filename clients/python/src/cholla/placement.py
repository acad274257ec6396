"""Where a model's data is. A model that was saved or pickled finds itself a cluster when it first needs one."""

import uuid
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import cached_property
from weakref import WeakValueDictionary

from .cluster import Cluster, default_cluster
from .series import Series


@dataclass(eq=False)
class Placement:
    """A dataset on a cluster."""

    cluster: Cluster
    dataset: str

    @cached_property
    def series(self) -> Series:
        return Series(self.cluster, self.dataset)


@dataclass(frozen=True)
class Ticket:
    """What a pickle keeps of a placement.

    Attributes:
        cluster: The one to try first. Unless it answers, the default is used.
    """

    cluster: Cluster | None
    key: str = field(default_factory=lambda: uuid.uuid4().hex)

    def redeem(self, csv: Callable[[], bytes]) -> Placement:
        """A worker process gets a new copy of its model with every task, and uploads the data only for the first."""
        global _latest
        placement = _placements.get(self.key)
        if placement is None or placement.cluster.stopped:
            placement = self.place(
                self.cluster if self.cluster and self.cluster.answers() else default_cluster(), csv()
            )
        _latest = placement
        return placement

    def place(self, cluster: Cluster, csv: bytes) -> Placement:
        placement = _placements[self.key] = Placement(cluster, cluster.upload(csv))
        return placement


_placements: "WeakValueDictionary[str, Placement]" = WeakValueDictionary()
# Keeps a worker's placement alive between its tasks.
_latest: Placement | None = None
