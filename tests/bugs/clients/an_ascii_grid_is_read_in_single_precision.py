"""An `.asc` grid holds pressures as text, such as 101303.1257. Python and R round them to single precision, so the
log-likelihood differs from that of the same text in a CSV file by far more than 1e-8 of it, in silence.

A right program reads every digit.
"""

import cholla
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, Dense, Findings, measured, node, r, unless_refused
from _read_by_all import assert_logliks, logliks
from verdict import verdict

x, y = np.meshgrid(502500 + 5000 * np.arange(8), 5527500 - 5000 * np.arange(6))
table, findings = measured(pd.DataFrame({"x": x.ravel(), "y": y.ravel()})), Findings(is_sound=True)
table["value"] = (101300 + table.value).round(4)
right = Dense(table.assign(value=table.value - 101300)).loglik
with node() as folder:
    table.to_csv(folder / "value.csv", index=False)
    assert_logliks(logliks(folder, "value.csv"), right)
    header = "ncols 8\nnrows 6\nxllcorner 500000\nyllcorner 5500000\ncellsize 5000\nNODATA_value -9999"
    np.savetxt(folder / "value.asc", table.value.to_numpy().reshape(6, 8), "%.4f", header=header, comments="")
    findings.loglik("Python", unless_refused(lambda: cholla.Model(folder / "value.asc").loglik(PARAMETERS)), right)
    findings.loglik("R", r(folder, 'cholla_likelihood(value ~ 1, "value.asc")(p)'), right)
verdict(findings.is_bug, findings.seen)
