"""Evaluations that run side by side in one open fit."""

from collections import deque
from collections.abc import Sequence
from typing import Any

from tqdm.auto import tqdm

from .cluster import Cluster, on_loan
from .errors import FitWarning, Unavailable, warn

FINAL = ("saved", "failed")
# From so many sites, an evaluation is cheaper if it is submitted after another has ended. So the first goes alone.
LEARNING_SITES = 20_000
SUBMISSIONS = 3
WENT_BACK = "the cluster was restored or recovered meanwhile, and has lost some of these evaluations; try again"
# No share is shown until the work has begun.
WAITING, WORKING = "{elapsed}{postfix}", "{l_bar}{bar}| {elapsed}{postfix}"


def progress_bar(show: bool | None, **options: Any) -> "tqdm[Any]":
    """By default, a bar appears in terminals and notebooks once the work has taken a second."""
    # Without `miniters`, a bar that has once advanced is not drawn again while the work stands still.
    return tqdm(disable=None if show is None else not show, delay=0 if show else 1, leave=False, miniters=0, **options)


class Series:
    def __init__(self, cluster: Cluster, dataset: str, loan: str | None = None, fit: Any = None) -> None:
        """Opens a fit, unless it is given one."""
        self._cluster = cluster
        fit = fit or cluster.request("POST", on_loan("/v1/fits", loan), {"dataset": dataset})
        self.id: str = fit["id"]
        self._awaits_anchor: bool = fit["n"] >= LEARNING_SITES

    def run(self, requests: Sequence[Any], window: int, progress: bool | None) -> list[Any]:
        """Keeps up to `window` requests in flight, and returns their final evaluations in the order given."""
        evaluations: list[Any] = [None] * len(requests)
        waiting = deque((index, 1) for index in range(len(requests)))
        flying: deque[tuple[int, int, str]] = deque()
        base = f"/v1/fits/{self.id}/evaluations"
        # The seq of an evaluation that a restore has lost is given out again, here or to another thread.
        submitted: dict[str, Any] = {}
        # A point learns only from those that were seen to end before it was sent, so that timing changes none of its bits.
        ended: int | None = None
        with progress_bar(progress, total=len(requests), bar_format=WAITING) as bar:
            try:
                while waiting or flying:
                    while waiting and len(flying) < (1 if self._awaits_anchor else window):
                        index, tries = waiting.popleft()
                        evaluation = self._cluster.request("POST", base if ended is None else f"{base}?ended={ended}", requests[index])
                        ended = evaluation["seq"] if ended is None else ended
                        path = f"{base}/{evaluation['seq']}"
                        if path in submitted:
                            raise Unavailable(WENT_BACK)
                        submitted[path] = evaluation
                        flying.append((index, tries, path))
                    index, tries, path = flying[0]
                    stamp = f"&stamp={submitted[path]['stamp']}" if "stamp" in submitted[path] else ""
                    evaluation = self._cluster.request("GET", f"{path}?wait=1{stamp}")
                    if evaluation["parameters"] != submitted[path]["parameters"]:
                        raise Unavailable(WENT_BACK)
                    if evaluation["state"] in FINAL:
                        flying.popleft()
                        self._awaits_anchor, ended = False, evaluation["seq"] + 1
                        evaluations[index] = evaluation
                        if warning := evaluation.get("report", {}).get("warning"):
                            warn(warning, FitWarning)
                        if "error" in evaluation and evaluation["error"]["retryable"] and tries < SUBMISSIONS:
                            waiting.appendleft((index, tries + 1))
                    bar.set_postfix_str(evaluation.get("notice") or evaluation.get("waiting_for", ""), refresh=False)
                    done = len(requests) - len(waiting) - len(flying) + evaluation.get("progress", 0)
                    bar.bar_format = WORKING if done else WAITING
                    bar.update(done - bar.n)
            finally:
                # Work that nobody waits for would hold up this fit's later evaluations.
                for _, _, path in reversed(flying):
                    self._cluster.cancel(path)
        return evaluations
