"""A last row of means is fitted as a site if it has no name, and one decimal where the others have three."""

import numpy as np
from _maps_common import accept_refusals
from _thirty_rows import ROWS, loglik, scene, text, write
from verdict import verdict

accept_refusals("holds the sums or the means")

with scene():
    for digits in 1, 3:
        write(f"{digits}.csv", text([*ROWS, np.mean(ROWS, axis=0).round(digits).tolist()]))
    assert loglik("3.csv") is None
    found = loglik("1.csv")
verdict(found is not None, f"with a row of means: {found or 'refused'}")
