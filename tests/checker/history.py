"""A run's record and fault log, indexed for the judge."""

import collections
import dataclasses
import json
import math

from . import record
from .client import DELETIONS, is_final, is_success

# A fault still counts for this long after it is healed, and a dead node for this long after it dies.
SETTLE_SECONDS = 5
NOTICE_SECONDS = 20
# Work that a lasting trouble of one node holds up for this long is taken to wait for its end.
STALL_SECONDS = 60
DEATHS = {"kill", "restart", "wipe", "old_disk", "torn", "destroy", "power_loss", "crash"}


@dataclasses.dataclass(frozen=True)
class Fault:
    kind: str
    nodes: frozenset
    start: float
    end: float
    sides: tuple
    note: str
    blur: float  # It took up to this long to begin, and to heal.

    @classmethod
    def parse(cls, entry):
        sides = tuple(frozenset(side) for side in entry.get("sides", []))
        nodes = frozenset(entry.get("nodes", []))
        if sides and not nodes:
            # Cutting one node off from the rest loses that node. A wider cut may lose any.
            smallest = min(sides, key=len)
            is_one_loss = len(sides) == 2 and len(smallest) == 1 < max(map(len, sides))
            nodes = smallest if is_one_loss else frozenset().union(*sides)
        end = entry.get("end") or math.inf
        return cls(
            entry["kind"], nodes, entry["start"], end, sides, entry.get("note", ""), entry.get("blur", 2)
        )

    def touches(self, start, end):
        return self.start <= end and start <= self.end + SETTLE_SECONDS

    def may_cost(self, start, end):
        """Whether work in this span could lose a node to it. A node long dead gets no work."""
        is_long_dead = self.kind in DEATHS and len(self.nodes) == 1 and start > self.start + NOTICE_SECONDS
        return self.touches(start, end) and not is_long_dead


@dataclasses.dataclass(frozen=True)
class View:
    """One evaluation, as one exchange showed it."""

    fit: str
    evaluation: dict
    exchange: dict

    @property
    def place(self):
        return self.fit, self.evaluation["seq"]


@dataclasses.dataclass
class Write:
    """All the exchanges under one idempotency key."""

    tries: list

    @property
    def first(self):
        return self.tries[0]

    @property
    def acks(self):
        return [exchange for exchange in self.tries if is_success(exchange["status"])]


class History:
    def __init__(self, urls, entries, faults):
        self.urls = urls
        self.faults = [Fault.parse(entry) for entry in faults]
        self.gave_up = [entry for entry in entries if entry["op"] == "gave_up"]
        self.exchanges = sorted((e for e in entries if e["op"] != "gave_up"), key=lambda e: e["done"])
        self.began = min(exchange["sent"] for exchange in self.exchanges)
        by_key = collections.defaultdict(list)
        for exchange in self.exchanges:
            if "key" in exchange:
                by_key[exchange["key"]].append(exchange)
        self.writes = [Write(tries) for tries in by_key.values()]
        self.files = {ack["answer"]["id"]: ack["file"] for ack in self.acks("upload")}
        self.fits = {ack["answer"]["id"]: ack for ack in reversed(self.acks("open"))}
        self.submissions = {
            (ack["fit"], ack["answer"]["seq"]): write
            for write in self.writes_of("submit")
            for ack in write.acks
        }
        self.deletions = collections.defaultdict(list)
        for exchange in self.exchanges:
            if exchange["op"] in DELETIONS:
                self.deletions[_subjects(exchange)[0]].append(exchange)
        self.views = [view for exchange in self.exchanges for view in _views(exchange)]
        _restore_predictions(self.views)
        self.first_seen, self.first_final = {}, {}
        for view in self.views:
            self.first_seen.setdefault(view.place, view)
            if is_final(view.evaluation):
                self.first_final.setdefault(view.place, view)

    @classmethod
    def load(cls, folder, faults):
        urls = json.loads((folder / "run.json").read_text())["urls"]
        return cls(urls, record.read(folder / "record.jsonl"), record.read(faults) if faults else [])

    def writes_of(self, op):
        return [write for write in self.writes if write.first["op"] == op]

    def acks(self, op):
        return [e for e in self.exchanges if e["op"] == op and is_success(e["status"])]

    def outcomes(self, state):
        return [view for view in self.first_final.values() if view.evaluation["state"] == state]

    def file_of(self, fit):
        return self.files[self.fits[fit]["request"]["dataset"]]

    def is_optimized(self, fit):
        return "optimize" in self.fits[fit]["request"]

    def request_of(self, view):
        """None for an optimizer's evaluation, and for a probe's that was never acknowledged."""
        write = self.submissions.get(view.place)
        return write and write.first["request"]

    def deletions_of(self, exchange):
        return [deletion for subject in _subjects(exchange) for deletion in self.deletions.get(subject, [])]

    def may_be_deleted(self, exchange):
        """Whether another exchange had asked, and had not been refused, to delete what this one names."""
        return any(
            deletion is not exchange and deletion["sent"] < exchange["done"] and deletion["status"] not in (404, 409)
            for deletion in self.deletions_of(exchange)
        )

    def life(self, view):
        """A span that surely holds the whole life of an evaluation that has ended."""
        write = self.submissions.get(view.place)
        return (write.first if write else self.fits[view.fit])["sent"], view.exchange["done"]

    def nodes_at_risk(self, start, end):
        return frozenset().union(*(fault.nodes for fault in self.faults if fault.may_cost(start, end)))

    def is_troubled(self, node, start, end):
        return any(node in fault.nodes and fault.touches(start, end) for fault in self.faults)

    def cite(self, exchange):
        """Enough to find the exchange in the record, and to place it among the faults."""
        return (
            f"[{exchange['client']} {exchange['op']} at node {exchange['node']},"
            f" {exchange['sent'] - self.began:.2f}-{exchange['done'] - self.began:.2f} s]"
        )


def _subjects(exchange):
    """The fit, the dataset and the upload that an exchange needs to exist, as far as the client noted them."""
    named = [("fit", exchange.get("fit") or exchange.get("reopens")), ("dataset", exchange.get("dataset"))]
    named += [("upload", exchange.get("upload"))]
    return [subject for subject in named if subject[1]]


def _restore_predictions(views):
    """The API leaves `prediction` out of lists, so a listed result is given the one that was shown singly."""
    predictions = {view.place: view.evaluation["prediction"] for view in views if "prediction" in view.evaluation}
    for view in views:
        if view.exchange["op"] in ("list", "tail") and view.evaluation["state"] == "saved" and view.place in predictions:
            view.evaluation.setdefault("prediction", predictions[view.place])


def _views(exchange):
    if not is_success(exchange["status"]):
        return []
    if exchange["op"] in ("list", "tail"):
        return [View(exchange["fit"], each, exchange) for each in exchange["answer"]["evaluations"]]
    if exchange["op"] in ("submit", "read", "cancel"):
        return [View(exchange["fit"], exchange["answer"], exchange)]
    return []
