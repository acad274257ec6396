"""Faults cost time, and no more than that."""

import itertools

from ..client import is_final, is_over
from ..history import SETTLE_SECONDS, STALL_SECONDS
from ..load import HANG_SECONDS, MOST_PROBES

LASTING = ("hung_disk", "full_disk", "crash_loop", "churn", "closed_port", "no_full_packets", "stalled_log", "cut_gangs")
LASTING += ("refused_link",)


def survives_losses(history):
    """However many nodes an evaluation loses, it is not refused for that."""
    for view in history.outcomes("failed"):
        at_risk = history.nodes_at_risk(*history.life(view))
        if view.evaluation["error"]["code"] in ("nodes_lost", "unavailable"):
            yield f"{view.place} was refused, with faults on {set(at_risk)} {history.cite(view.exchange)}"


def losses_are_real(history):
    """A busy node is not thrown out, and one node is one loss."""
    for view in history.outcomes("saved"):
        lost, at_risk = view.evaluation["report"]["nodes_lost"], history.nodes_at_risk(*history.life(view))
        if lost > len(at_risk):
            yield f"{view.place} was saved with {lost} lost, and faults on {set(at_risk)} {history.cite(view.exchange)}"


def all_work_ends(history):
    for entry in history.gave_up:
        last = next(e for e in reversed(history.exchanges) if e["client"] == entry["client"])
        yield f"{entry['client']} gave up after the faults were healed: {history.cite(last)} {last['answer']}"
    for place in history.first_seen.keys() - history.first_final.keys():
        yield f"{place} never ended"


def never_hangs(history):
    """A running node says `unavailable` rather than nothing, even if it is cut off."""
    for exchange in history.exchanges:
        span = exchange["sent"], exchange["done"]
        if exchange["status"] is None and span[1] - span[0] >= HANG_SECONDS:
            stopped = (f for f in history.faults if f.kind not in ("partition", "full_disk"))
            if not any(exchange["node"] in fault.nodes and fault.touches(*span) for fault in stopped):
                yield f"{history.cite(exchange)} got no answer"


def keeps_serving(history):
    """With at most one node or one rack in trouble, the rest go on acknowledging."""
    probes = [e for e in history.exchanges if e.get("once")]
    times = [ack["done"] for ack in history.acks("submit") if ack["done"] < probes[-1]["sent"]]
    for start, end in itertools.pairwise([*times, probes[-1]["sent"]]):
        for fault in (fault for fault in history.faults if fault.kind not in ("rack", "churn")):
            if fault.touches(start, end) and len(history.nodes_at_risk(fault.start, fault.end)) > 1:
                start = max(start, fault.end + SETTLE_SECONDS)
        if end - start > HANG_SECONDS:
            yield f"nothing was acknowledged from {start - history.began:.0f} to {end - history.began:.0f} s"


def work_goes_on(history):
    """Neither an evaluation nor a fit waits for a node whose disk stays hung or full, or that keeps dying.

    Nor does it wait for an end to the steady replacement of nodes, or for a node or a link that half works.
    """
    # A fit has stalled only if it shows no change at all.
    unfinished = [(view.place, view.exchange) for view in history.views if not is_final(view.evaluation)]
    unfinished += [((e["fit"], repr(e["answer"])), e) for e in history.acks("follow") if not is_over(e["answer"])]
    for fault in history.faults:
        if fault.kind in LASTING:
            since, stalled = {}, {}
            for work, exchange in unfinished:
                if fault.start < exchange["done"] < fault.end and exchange["op"] != "submit":
                    if exchange["sent"] > since.setdefault(work, exchange["done"]) + STALL_SECONDS:
                        stalled[work] = exchange
            for work, exchange in stalled.items():
                yield f"{history.cite(exchange)} {work} waits through {fault.kind} of {set(fault.nodes)}: {exchange['answer']}"


def nodes_return(history):
    audited = {exchange["node"] for exchange in history.acks("fits")}
    end = history.exchanges[-1]["done"]
    for node in range(min(len(history.urls), MOST_PROBES)):
        if node not in audited and not history.is_troubled(node, end, end):
            last = [e for e in history.exchanges if e["node"] == node][-1]
            yield f"node {node} does not serve, though it is healed: {history.cite(last)} {last['answer']}"
    for fault in history.faults:
        if fault.kind in ("crash", "panic", "stuck"):
            yield f"{fault.kind} of node {set(fault.nodes)} at {fault.start - history.began:.1f} s: {fault.note}"
