"""Holds a record against each promise. Needs NumPy, SciPy and pandas, but no cluster."""

import argparse
import collections
import sys
from pathlib import Path

from .history import History
from .reference import Reference
from .rules import answers, extras, ledger, progress
from .workload import STRIP_FILE

SHOWN = 4


def judge(history, reference):
    """The violations of each promise, by its name in README.md."""
    found = {
        "right_number": answers.right_number(history, reference),
        "right_method": answers.right_method(history, reference),
        "right_product": extras.right_product(history),
        "right_gradient": extras.right_gradient(history, reference),
        "right_map": extras.right_map(history, reference),
        "exactly_once": answers.exactly_once(history),
        "deserved_error": answers.deserved_error(history),
        "optimizer_survives": answers.optimizer_survives(history, reference),
        "needs_token": answers.needs_token(history),
        "never_changes": ledger.never_changes(history),
        "right_content": ledger.right_content(history),
        "never_vanishes": ledger.never_vanishes(history),
        "stays_deleted": ledger.stays_deleted(history),
        "in_order": ledger.in_order(history),
        "once_for_each_key": ledger.once_for_each_key(history),
        "keeps_quota": ledger.keeps_quota(history),
        "needs_quorum": ledger.needs_quorum(history),
        "survives_losses": progress.survives_losses(history),
        "losses_are_real": progress.losses_are_real(history),
        "all_work_ends": progress.all_work_ends(history),
        "never_hangs": progress.never_hangs(history),
        "keeps_serving": progress.keeps_serving(history),
        "work_goes_on": progress.work_goes_on(history),
        "nodes_return": progress.nodes_return(history),
    }
    return {promise: list(violations) for promise, violations in found.items()}


def coverage(history):
    """What the run put to the test. A pass means little where these are zero."""
    saved = history.outcomes("saved")
    methods = collections.Counter(
        ((history.request_of(view) or {}).get("method"), view.evaluation["report"]["method"]) for view in saved
    )
    return {
        "exchanges": len(history.exchanges),
        "faults": len(history.faults),
        "saved": len(saved),
        "multiscale_by_default": methods[None, "multiscale"],
        "multiscale_as_asked": methods["multiscale", "multiscale"],
        "fell_back": methods["multiscale", "cholesky"],
        "deletions": len(history.deletions),
        "survived_a_loss": sum(view.evaluation["report"]["nodes_lost"] > 0 for view in saved),
        "survived_several_losses": sum(view.evaluation["report"]["nodes_lost"] > 1 for view in saved),
        "multiscale_survived_a_loss": sum(
            report["nodes_lost"] > 0 and report.get("method") == "multiscale"
            for report in (view.evaluation["report"] for view in saved)
        ),
        **_coverage_of("far_field", [view for view in saved if view.evaluation["report"]["product"] == "far_field"]),
        **_coverage_of("gradients", [view for view in saved if "gradient" in (history.request_of(view) or {})]),
        **_coverage_of("maps", [view for view in saved if extras.is_map(history.request_of(view) or {})]),
        **_coverage_of("other_covariances", [view for view in saved if "covariance" in view.evaluation]),
        **_coverage_of("stored", [view for view in saved if history.file_of(view.fit) == STRIP_FILE]),
        **_coverage_of("networks", [view for view in saved if view.evaluation["report"]["method"] == "kalman"]),
        **_coverage_of("large_panels", [view for view in saved if view.evaluation["report"]["method"] == "kronecker"]),
        "parts": len(history.writes_of("part")),
        "uploads_open_across_a_fault": _uploads_open_across_a_fault(history),
        "racks_lost": sum(fault.kind == "rack" for fault in history.faults),
        "quotas_filled": len(history.acks("count_rationed")),
        "downloads": len(history.acks("download")),
        "twins": sum("twin" in write.first for write in history.submissions.values()),
        **collections.Counter(view.evaluation["error"]["code"] for view in history.outcomes("failed")),
        "unavailable": sum(exchange["status"] == 503 for exchange in history.exchanges),
        "keys_sent_again": sum(len(write.tries) > 1 for write in history.writes),
        "datasets": len(history.files),
        "optimized_fits": sum(map(history.is_optimized, history.fits)),
    }


def _uploads_open_across_a_fault(history):
    first_part = {ack["upload"]: ack["done"] for ack in reversed(history.acks("part"))}
    ends = {ack["ends"]: ack["sent"] for ack in history.acks("upload") if "ends" in ack}
    return sum(any(first_part[it] < fault.start < end for fault in history.faults) for it, end in ends.items())


def _coverage_of(name, views):
    return {name: len(views), f"{name}_survived_a_loss": sum(view.evaluation["report"]["nodes_lost"] > 0 for view in views)}


def judge_folder(folder, faults=None):
    """Prints the verdict. Returns the broken promises and the coverage."""
    history = History.load(folder, faults)
    verdict = judge(history, Reference(folder / "datasets"))
    for fault in history.faults:
        where = [sorted(side) for side in fault.sides] or sorted(fault.nodes)
        span = f"{fault.start - history.began:7.1f} to {fault.end - history.began:5.1f} s"
        print(f"{span}  {fault.kind} {where} {fault.note}")
    for promise, violations in verdict.items():
        if violations:
            print(f"BROKEN {promise}, {len(violations)} times")
            print(*(f"    {violation[:600]}" for violation in violations[:SHOWN]), sep="\n")
    broken = {promise: violations for promise, violations in verdict.items() if violations}
    covered = coverage(history)
    print(", ".join(f"{count} {name}" for name, count in covered.items()))
    print(f"{len(verdict) - len(broken)} of {len(verdict)} promises kept")
    return broken, covered


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="the --out of checker.load")
    parser.add_argument("--faults", type=Path, help="the fault log; see README.md")
    options = parser.parse_args()
    broken, _ = judge_folder(options.folder, options.faults)
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(main())
