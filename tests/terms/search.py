"""Runs some seeds, and prints each find. From `tests`: python -m terms.search FIRST END"""

import os
import sys
import tempfile
import warnings
from pathlib import Path

import numpy as np
from cluster import Cluster

from .clients import outcome_of
from .dense import Dense
from .drawn import Case


def fault_in(case, outcome):
    dense = Dense(case, outcome.parameters)
    right = dense.loglik(case.first)
    for found in outcome.loglik, outcome.again:
        if found is not None and not abs(found - right) <= 1e-8 * abs(right):
            return f"the log-likelihood is {found}, and not {right}"
    if outcome.refusal:
        return None if case.may_be_refused else f"it is refused: {outcome.refusal}"
    if case.must_be_refused:
        return "a level that the fit has no parameter for is not refused"
    answer = dense.answer()
    is_known, found = answer["mean"].notna().to_numpy(), outcome.rows.reindex(columns=answer.columns)
    means, variances = (np.abs(found.to_numpy() - answer.to_numpy()) / answer.assign(mean=1).to_numpy())[is_known].T
    if not (means <= 1e-4).all():
        return f"the means are off by up to {means.max():.3g}"
    if case.use != "period" and not (variances <= 0.011).all():
        return f"the variances are off by up to {variances.max():.3g} of themselves"
    return None


def finds(seeds):
    """On the cluster that the environment names."""
    for case in map(Case, seeds):
        with tempfile.TemporaryDirectory() as folder, warnings.catch_warnings(action="ignore"):
            try:
                fault = fault_in(case, outcome_of(case, Path(folder)))
            except Exception as error:
                fault = f"it fails: {error!r}"
        if fault:
            yield f"{case}: {fault}"


def main(first, end):
    count = 0
    # A cluster keeps its fits, and so would reach its quota.
    for start in range(first, end, 200):
        with tempfile.TemporaryDirectory() as folder, Cluster(1, Path(folder) / "cluster", 2) as running:
            os.environ.update(CHOLLA_SERVER=running.urls[0], CHOLLA_TOKEN=running.token)
            for find in finds(range(start, min(start + 200, end))):
                count += 1
                print(find, flush=True)
    print(f"{count} finds in the seeds {first} to {end - 1}")
    return count


if __name__ == "__main__":
    sys.exit(main(*map(int, sys.argv[1:])) > 0)
