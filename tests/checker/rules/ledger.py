"""What was acknowledged stays, in order, and happens once."""

import collections
import math

from ..client import is_final, is_success
from ..rationed import QUOTA


def never_changes(history):
    for view in history.views:
        seen, final = history.first_seen[view.place], history.first_final.get(view.place)
        if view.evaluation["parameters"] != seen.evaluation["parameters"]:
            yield f"{view.place} changed its parameters {_both(history, seen, view)}"
        elif is_final(view.evaluation) and view.evaluation != final.evaluation:
            changed = [k for k, v in view.evaluation.items() if v != final.evaluation.get(k)]
            yield f"{view.place} changed its {changed} {_both(history, final, view)}"
        elif final and not is_final(view.evaluation) and _follows(view, final) and not _is_replay(view):
            yield f"{view.place} had ended, then was {view.evaluation['state']} {_both(history, final, view)}"


def right_content(history):
    """A dataset that came in parts reads back as those parts in their order, whatever else that had them has gone."""
    for download in history.acks("download"):
        if download.get("expected") not in (None, download["answer"]["digest"]):
            yield f"dataset {download['file']} is not what was sent {history.cite(download)}"


def never_vanishes(history):
    seen = collections.defaultdict(list)
    for (fit, seq), view in history.first_seen.items():
        seen[fit].append((view.exchange["done"], seq))
    for exchange in history.exchanges:
        # Clients only ever name datasets, fits and evaluations that were acknowledged to them.
        if exchange["status"] == 404 and not history.may_be_deleted(exchange):
            yield f"{history.cite(exchange)} got {exchange['answer']}"
    for listing in history.acks("list"):
        listed = {evaluation["seq"] for evaluation in listing["answer"]["evaluations"]}
        known = {seq for when, seq in seen[listing["fit"]] if when < listing["sent"]}
        if missing := known - listed:
            yield f"fit {listing['fit']} lacks {sorted(missing)} {history.cite(listing)}"


def stays_deleted(history):
    """A deletion is over once it is acknowledged, or its repeat finds nothing."""
    over = {
        subject: min((deletion["done"] for deletion in tries if deletion["status"] in (200, 404)), default=math.inf)
        for subject, tries in history.deletions.items()
    }
    for exchange in history.exchanges:
        if not is_success(exchange["status"]):
            continue
        if exchange["op"] == "fits":
            shown = [("fit", fit["id"]) for fit in exchange["answer"]["fits"]]
        elif exchange["op"] == "progress":
            shown = [("upload", exchange["upload"])]
        elif exchange["op"] in ("read", "list", "submit"):
            shown = [("fit", exchange["fit"]), ("dataset", exchange.get("dataset"))]
        else:
            continue
        for subject in shown:
            if over.get(subject, math.inf) < exchange["sent"]:
                yield f"{subject} was deleted, and is still there {history.cite(exchange)}"
    made = collections.Counter(write.acks[0]["answer"]["id"] for write in history.writes_of("open") if write.acks)
    for fit, count in made.items():
        if count > 1:
            yield f"the id of fit {fit} was given out {count} times"


def in_order(history):
    acked = collections.defaultdict(list)
    for (fit, seq), write in history.submissions.items():
        acked[fit].append((seq, write))
    for fit, writes in acked.items():
        latest_sent = -math.inf
        for seq, write in sorted(writes, key=lambda entry: entry[0]):
            if write.acks[0]["done"] < latest_sent:
                yield f"{fit, seq} was acknowledged before an earlier seq was sent {history.cite(write.acks[0])}"
            latest_sent = max(latest_sent, write.first["sent"])
    for listing in history.acks("list"):
        evaluations = listing["answer"]["evaluations"]
        ended = [is_final(evaluation) for evaluation in evaluations]
        if [evaluation["seq"] for evaluation in evaluations] != list(range(len(evaluations))):
            yield f"fit {listing['fit']} is not listed as 0, 1, ... {history.cite(listing)}"
        elif ended != sorted(ended, reverse=True):
            yield f"fit {listing['fit']} shows an outcome ahead of its turn {history.cite(listing)}"
    for tail in history.acks("tail"):
        seqs = [evaluation["seq"] for evaluation in tail["answer"]["evaluations"]]
        if not seqs or seqs != list(range(tail["seq"], tail["seq"] + len(seqs))):
            yield f"fit {tail['fit']} is not listed from {tail['seq']} on {history.cite(tail)}"
    finals = collections.defaultdict(list)
    for view in history.first_final.values():
        finals[view.fit].append(view)
    for view in history.views:
        if not is_final(view.evaluation) and not _is_replay(view):
            ahead = (f for f in finals[view.fit] if f.place > view.place and _follows(view, f))
            if later := next(ahead, None):
                yield f"{later.place} ended before {view.place} {_both(history, later, view)}"


def once_for_each_key(history):
    for write in history.writes:
        name = "id" if write.first["op"] in ("upload", "begin_upload", "part", "open", "open_rationed") else "seq"
        if len(effects := {ack["answer"][name] for ack in write.acks}) > 1:
            yield f"one key had the effects {effects} {history.cite(write.first)}"
    allowed, taken = collections.Counter(), {}
    for write in history.writes_of("submit"):
        fit, parameters = write.first["fit"], write.first["request"]["parameters"]
        allowed[fit, parameters["variance"]] += 1
        for ack in write.acks:
            place = fit, ack["answer"]["seq"]
            if taken.setdefault(place, write) is not write or ack["answer"]["parameters"] != parameters:
                yield f"{place} was given to two requests {history.cite(ack)}"
    for (fit, seq), view in history.first_seen.items():
        if not history.is_optimized(fit):
            request = fit, view.evaluation["parameters"]["variance"]
            allowed[request] -= 1
            if allowed[request] < 0:
                yield f"{fit, seq} is a request's second effect, or was never sent {history.cite(view.exchange)}"
    if all(write.acks for write in history.writes_of("open")):
        listed = [fit for listing in history.acks("fits") for fit in listing["answer"]["fits"]]
        for fit in {fit["id"] for fit in listed if fit["dataset"] in history.files} - set(history.fits):
            yield f"fit {fit} exists, but no request was answered with it"


def keeps_quota(history):
    """An analyst who opens fits until refused has exactly the quota, and sees no fit of anyone else."""
    for count in history.acks("count_rationed"):
        datasets = [fit["dataset"] for fit in count["answer"]["fits"]]
        if datasets != [count["own"]] * QUOTA:
            yield f"an analyst with {QUOTA} fits of dataset {count['own']} saw fits of {datasets} {history.cite(count)}"


def needs_quorum(history):
    """At most one side of a partition has a quorum, and one node alone never has."""
    everyone = frozenset(range(len(history.urls)))
    for fault in history.faults:
        sides = fault.sides
        if not sides and fault.kind in ("kill", "pause", "power_loss") and len(everyone - fault.nodes) == 1:
            sides = (everyone - fault.nodes, fault.nodes)
        if frozenset().union(*sides) != everyone:
            continue
        acks = [
            ack
            for write in history.writes
            if write.first["op"] in ("submit", "open") and write.first["sent"] > fault.start + fault.blur
            for ack in write.tries
            if is_success(ack["status"]) and ack["done"] < fault.end - fault.blur
        ]
        by_side = [(side, next((a for a in acks if a["node"] in side), None)) for side in sides]
        by_side = [(side, ack) for side, ack in by_side if ack]
        if len(by_side) > 1 or any(len(side) == 1 for side, _ in by_side):
            cited = " and ".join(history.cite(ack) for _, ack in by_side)
            yield f"acknowledged during {fault.kind} {[sorted(side) for side in sides]}: {cited}"


def _follows(view, earlier):
    return view.exchange["sent"] > earlier.exchange["done"]


def _is_replay(view):
    """A POST sent again may be answered as it was the first time."""
    return "key" in view.exchange


def _both(history, earlier, later):
    return f"{history.cite(earlier.exchange)} {history.cite(later.exchange)}"
