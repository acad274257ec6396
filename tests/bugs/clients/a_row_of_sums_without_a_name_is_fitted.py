"""A last row that sums the others is fitted as a site, if no word in it says so. A right program refuses it."""

import numpy as np
from _thirty_rows import ROWS, loglik, scene, text, write
from verdict import verdict

with scene():
    write("clean.csv", text(ROWS))
    write("sums.csv", text([*ROWS, np.sum(ROWS, axis=0).round(3).tolist()]))
    assert loglik("clean.csv") is not None
    found = loglik("sums.csv")
verdict(found is not None, f"with a row of sums: {found or 'refused'}")
