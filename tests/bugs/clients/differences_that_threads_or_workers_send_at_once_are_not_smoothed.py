"""An optimizer that hands a point and its finite differences to a pool gets slopes that are noise, though all are in
one fit. That is how R's optimParallel and Python's optimparallel work, and any `pool.map(model.loglik, points)` or
`mclapply`. At 6,500 sites, L-BFGS-B with forked workers then reported success 0.19 below the peak. With the same points
as one batch, it reached the peak. Nothing warns.

It breaks P130 ("A point within 3e-4 of one of its fit's last 64, with the same options, gets that one's answer plus the
change that a gradient predicts, [and] says `smoothed_from`"), N83 and N87. None of the stated exceptions applies.

The cause is a race. `submit` (crates/node/src/http/evaluations.rs) chooses a point's neighbours among the points below
the `fit.submitted` that it read when the request began (neighbours/recent.rs), and only then has the ledger give it a
`seq`. Requests that are under way together do not see each other, and nothing looks again. So two or more of them each
become a root with its own noise, and the later ones are smoothed from one root or another.

A right program ties each point to those before it in the fit's order, however they arrive. In the control, the same
points go as one batch, so that each is submitted after the last.
"""

from concurrent.futures import ThreadPoolExecutor

import cholla
from _clients_differences import STEP, field, judge, places, slopes
from _maps_common import node, r
from verdict import verdict

table, points = field(2500), places(6)
with node(threads=4) as folder:
    errors_of = judge(cholla.Model(table), points)
    model = cholla.Model(table)
    control = errors_of([slopes(model.logliks, point) for point in points])
    assert control.max() < 1e-3, f"the control: {control}"

    model = cholla.Model(table)
    model.loglik([2, 30, 1, 1])
    with ThreadPoolExecutor(5) as pool:
        in_python = errors_of([slopes(lambda some: pool.map(model.loglik, some), point) for point in points])
    fit = max(int(it["id"]) for it in model.cluster.request("GET", "/v1/fits")["fits"])
    history = model.cluster.request("GET", f"/v1/fits/{fit}/evaluations")["evaluations"][1:]
    assert len(history) == 5 * len(points), "all are in one fit"
    # The first of each five has no neighbour.
    unsmoothed = sum("smoothed_from" not in it["report"] for it in history) - len(points)

    table.to_csv(folder / "data.csv", index=False)
    listed = ", ".join(f"c({', '.join(map(repr, point.tolist()))})" for point in points)
    in_r = errors_of(
        r(
            folder,
            f"""loglik <- cholla_likelihood(value ~ 1, "data.csv"); workers <- parallel::makeForkCluster(5)
            found <- sapply(list({listed}), function(x) {{
              values <- parallel::parSapply(workers, 0:4, function(k, x) loglik(x + {STEP} * (1:4 == k)), x)
              (values[-1] - values[1]) / {STEP}
            }})
            parallel::stopCluster(workers); found""",
        )
    )

verdict(
    unsmoothed > 0 or max(in_python.max(), in_r.max()) > 0.01,
    f"{unsmoothed} of {4 * len(points)} points that follow a neighbour lack `smoothed_from`; slopes are off by up to "
    f"{in_python.max():.2f} standard deviations of the score with Python's threads, by {in_r.max():.2f} with R's "
    f"workers, and by {control.max():.5f} as a batch",
)
