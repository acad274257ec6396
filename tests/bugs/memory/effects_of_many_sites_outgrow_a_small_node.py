"""Gradients with the effects of 500 sites must fit small nodes, by the whole factor and by regressions.

Every tile announces sums over all pairs of sites. Kept to the end, those of 4,000 rows take gigabytes.
"""

import tempfile
from pathlib import Path

from cluster import as_flags, printed
from samples import POINT
from tight_nodes import Draw, attempt
from verdict import verdict

rows = [
    f"{site % 25 / 25},{site // 25 / 20},{hour},{site * hour % 7},{site}\n" for site in range(500) for hour in range(24)
]
with tempfile.TemporaryDirectory() as folder:
    (path := Path(folder, "panel.csv")).write_text("x,y,time,value,site\n" + "".join(rows))
    words = ["plan", path, *as_flags(POINT), "--covariance=spacetime", "--gradient", "--nodes=1", "--memory=4GiB"]
    assert printed(*words, "--with=time_range=3")["fits_in_memory"]
    plan = printed(*words, "--with=time_range=3,effect_variance=1", "--effects=site")
wrong = [] if plan["fits_in_memory"] else [str(plan)]

for times, nodes, mebibytes in [(8, 3, 2048), (24, 1, 3584)]:
    model = {"covariance": "spacetime", "effects": "group"}
    outcome = attempt(Draw(2, "gradient", (500, times), model, levels=500, nodes=nodes, threads=2), mebibytes)
    if outcome.state != "saved" or outcome.peak > mebibytes:
        wrong.append(f"{times} times on {nodes} nodes of {mebibytes} MiB: {outcome}")
verdict(wrong, "; ".join(wrong) or "all fit")
