"""Of three living nodes, two are a gang on 82,000 sites, and the link between them is cut as their first tasks run.

Their sites must go through the third node. The evaluation is saved with no retry, while the link is still cut.
"""

import time

from _cut_gang import cutter
from verdict import verdict


def has_begun(evaluation):
    return "progress" in evaluation


def reasons(evaluation):
    return evaluation.get("error") or [it["message"] for it in evaluation.get("report", {}).get("retries") or []]


with cutter() as evaluate:
    control, quick = evaluate(3, has_begun, 90)
    assert control["state"] == "saved" and not reasons(control), control
    time.sleep(10)
    ended, seconds = evaluate(2, has_begun, 90)

is_bug = ended["state"] != "saved" or bool(reasons(ended)) or seconds > max(90, 4 * quick)
verdict(
    is_bug,
    f"a gang of two was {ended['state']} after {seconds} s, with {reasons(ended)}; a gang of three after {quick} s",
)
