"""A Python worker that loads saved fits in turn, and asks each model for a log-likelihood, leaves a fit and a dataset
on the cluster for every one. Nothing ever deletes them, so at 1,000 (the default quota of `datasets`) the analyst
can upload nothing. The same loop in the main process leaves only its last ones, and so did workers at 5f7bdd7f.

It breaks api.md, Loans: "The data and the log-likelihoods of a Python `Model` ... go when the object has been
collected and the program makes another".

Cause: in any worker, `Ticket.redeem` (placement.py) opens the series with `Opening(self.key, self.key)`, or with
the `opening` of a pickle from another day. No process has that loan in its `_loans`, so none ends it. The fit keeps
the data.

A right program opens such a series on a loan that somebody will end.
"""

import gc
import multiprocessing
import warnings

import cholla
from _clients_differences import field
from _maps_common import node
from verdict import verdict

COUNT = 12


def score(path):
    gc.collect()
    return cholla.load(path).model.loglik([1, 15, 0.6, 0.1])


def held():
    return [len(cluster.request("GET", f"/v1/{kind}")[kind]) for kind in ("fits", "datasets")]


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    with node() as folder:
        cluster, paths = cholla.Cluster(), [folder / f"{nth}.fit" for nth in range(COUNT)]
        for nth, path in enumerate(paths):
            table = field(60)
            fit = cholla.Model(table.assign(value=table["value"] + nth)).fit(fixed={"smoothness": 0.5})
            fit.save(path)
            fit.delete()
        control = [score(path) for path in paths]
        before = held()
        assert max(before) <= 4, f"the control left {before}"
        with multiprocessing.get_context("spawn").Pool(1) as pool:
            assert pool.map(score, paths, 1) == control
        after = held()
    verdict(after[0] > before[0] + 3, f"{COUNT} models left {after} fits and datasets in a worker, else {before}")
