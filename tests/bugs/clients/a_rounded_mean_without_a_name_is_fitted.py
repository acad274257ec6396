"""A last row of means is fitted as a site if it has no name, and as few digits as the other rows.

A survey of 31 random sites now and then gives the very same file, so this is a limit (promises.md). Its remedies must
work: the row is refused once it has a name, and the other rows alone are fitted.
"""

import itertools

import numpy as np
import pandas as pd
from _maps_common import Dense, accept_refusals, agrees
from _thirty_rows import POINT, loglik, scene, text, write
from verdict import verdict

accept_refusals("is named as a total or a mean")

surveys = (np.random.default_rng(seed).integers(1, 30, (31, 3)) for seed in itertools.count())
sound = next(it for it in surveys if (it[30] == it[:30].mean(axis=0).round()).all())
table = pd.DataFrame(sound, columns=["x", "y", "value"])
with scene():
    write("sound.csv", text(sound))
    assert agrees(loglik("sound.csv", "--intercept"), Dense(table, POINT).loglik), "the sound survey"
    write("named.csv", table.assign(site=[f"S{nth}" for nth in range(30)] + ["Mean"]).to_csv(index=False))
    write("removed.csv", text(sound[:30]))
    named, removed = (loglik(it, "--intercept") for it in ("named.csv", "removed.csv"))
is_right = named is None and agrees(removed, Dense(table[:30], POINT).loglik)
verdict(not is_right, f"with a name: {named or 'refused'}; without the row: {removed}")
