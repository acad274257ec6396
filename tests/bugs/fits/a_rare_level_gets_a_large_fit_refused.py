"""A fit of over two million rows is refused because "covariate `rare` is constant or collinear", which it is not.

Such a fit checks its options and seeks its start on a sample of the rows. The sample may have none of the rows in which an indicator
is 1, as for a rare level of a factor. An evaluation of the same model is answered.

A right program fits it, and still refuses a covariate that is constant in all the rows.
"""

import tempfile

import numpy as np
from cluster import Cluster, Refused, wait_until
from verdict import verdict

ROWS, STATIONS = 2_100_000, 60


def table():
    """Few stations make each evaluation cheap. One row is flagged by its noise, so that the first fit of the mean is weighted."""
    rng = np.random.default_rng(1)
    sites = rng.integers(100, size=(STATIONS, 2))[rng.integers(STATIONS, size=ROWS)]
    rare, noise = np.isin(np.arange(ROWS), [1, 3]), np.where(np.arange(ROWS) == 0, 10**9, 1)
    values = np.sin(sites / 20).sum(axis=1) + 50 * rare + 2 * rng.standard_normal(ROWS)
    rows = zip(sites.tolist(), rare.tolist(), noise.tolist(), values.tolist())
    return "x,y,rare,never,noise,value\n" + "".join(f"{x},{y},{one:d},0,{known},{value:.2f}\n" for (x, y), one, known, value in rows)


def fitted(cluster, dataset, covariates):
    options = {"mean": {"covariates": covariates}, "noise": "noise", "fixed": {"smoothness": 1.5}}
    try:
        path = f"/v1/fits/{cluster.new_fit(dataset, optimize=options)}?wait=5"
    except Refused as refusal:
        return {"error": {"message": refusal.message}}
    return wait_until(lambda: (fit := cluster.request("GET", path))["state"] != "running" and fit, "the fit", 1000)


with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, threads=2, flags=["--memory", "4GiB"]) as cluster:
    dataset = cluster.upload(table())
    fit, constant = (fitted(cluster, dataset, [name, "x"]) for name in ("rare", "never"))

assert "`never` is constant" in constant["error"]["message"], constant
effect = fit.get("converged") and fit["coefficients"]["estimates"][1]
verdict(not effect or abs(effect - 50) > 6, f"the rare level's effect is {effect}, and is truly 50; the error is {fit.get('error')}")
