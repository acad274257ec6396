"""One site that lies apart from the others makes the multiscale method fail, and an evaluation `too_large`.

100,000 uniform sites in the unit square are answered by one node of 4 GiB in a few seconds. With one of them at
(3, 0.5), as a station on an island would lie, the factor's defect is far over its budget, and a tighter budget does not
lower it. The evaluation gives way to the whole factor, which does not fit. That breaks B8, B9, N67 and N68.

A right program answers both by the multiscale method, at the first attempt.
"""

from _numerics_common import drawn, evaluate, one_node, outcome
from verdict import verdict

POINT = {"variance": 1, "range": 0.03, "smoothness": 0.5, "nugget": 0.1}


def is_by_multiscale(evaluation):
    report = evaluation.get("report", {})
    return report.get("method") == "multiscale" and not report["retries"]


table = drawn(100_000, POINT)
with one_node("4GiB") as cluster:
    plain = evaluate(cluster, table, POINT)
    assert is_by_multiscale(plain), plain
    table.loc[0, ["x", "y"]] = 3, 0.5
    remote = evaluate(cluster, table, POINT)

verdict(not is_by_multiscale(remote), f"in a square: {outcome(plain)}; with one site moved away: {outcome(remote)}")
