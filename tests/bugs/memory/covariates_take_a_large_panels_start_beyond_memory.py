"""A plain fit of `network` to 3,000 stations at 12 times, with 100 covariates, takes a node of 600 MiB to over 800.

The draft on which the search finds its start reserves 2.5 kB a row, whatever the mean (crates/kronecker/src/draft.rs:23
and 40). But it solves for each of the mean's terms, and an evaluation's forecast has several hundred bytes a row for
each (algorithm.rs:111-120). Nothing stops a search that outgrows its reservation. A factor with many levels is such a
mean.

It breaks P68 ("A node's process never has more resident than --memory") and P69. A right program keeps within its
memory, or refuses the fit as `too_large`.
"""

import numpy as np
from _large_panels import panel, peak_of_a_start
from verdict import verdict

MEMORY_MIB = 600
csv = panel(3000, 12, lambda x, _: np.random.default_rng(2).random(len(x)) < 0.1, covariates=100)


def peak_with(covariates, seconds):
    options = {"covariance": "network", "mean": {"covariates": [f"c{nth}" for nth in range(covariates)]}}
    return peak_of_a_start(csv, options, MEMORY_MIB, 1, seconds)


usual = peak_with(2, 30)
assert usual <= MEMORY_MIB
peak = peak_with(100, 60)
verdict(
    peak > MEMORY_MIB,
    f"the node had {peak} MiB with 100 covariates, and {usual} with two; --memory is {MEMORY_MIB} MiB",
)
