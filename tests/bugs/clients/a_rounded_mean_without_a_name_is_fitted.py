"""A last row of means is fitted as a site if it has no name, and as few digits as the other rows.

A right reader refuses it. But a survey of 31 random sites now and then gives the very same file.
"""

import itertools

import numpy as np
from _maps_common import accept_refusals
from _thirty_rows import loglik, scene, text, write
from verdict import verdict

accept_refusals("holds the sums or the means")

surveys = (np.random.default_rng(seed).integers(1, 30, (31, 3)) for seed in itertools.count())
sound = next(it for it in surveys if (it[30] == it[:30].mean(axis=0).round()).all())
with scene():
    write("means.csv", text([*sound[:30], sound[:30].mean(axis=0).round().astype(int)]))
    found = loglik("means.csv")
verdict(found is not None, f"with a row of means: {found or 'refused'}")
