"""The closer climb reaches the exact peak, is then thrown away, and the observed standard errors are up to four times those at the peak, with no warning."""

from pathlib import Path

import numpy as np
import pandas as pd
from _fits_dense import fitter, loglik, short
from cluster import history
from scipy.optimize import minimize
from verdict import verdict

STEP = 2e-3
table = pd.read_csv(Path(__file__).with_suffix(".csv"), converters={name: float for name in ("x", "y", "value")})
with fitter() as program:
    fit = program.fit(table, standard_errors=True, information="observed")
    best = max(history(program.cluster, fit["id"]), key=lambda it: it["loglik"])
found = fit["uncertainty"]
at = lambda logarithms: loglik(table, dict(zip(found["names"], np.exp(logarithms))))
peak = minimize(lambda x: -at(x), np.log(found["estimates"]), method="Nelder-Mead", options={"xatol": 1e-4, "fatol": 1e-10, "maxfev": 3000}).x
steps = STEP * np.eye(4)
curvature = [[at(peak + a - b) + at(peak + b - a) - at(peak + a + b) - at(peak - a - b) for a in steps] for b in steps]
shares = found["standard_errors"] / (np.exp(peak) * 2 * STEP * np.sqrt(np.diag(np.linalg.inv(curvature))))
print("fit:", short(fit["parameters"]), fit["evaluations"], "\nits best evaluation:", short(best["parameters"]), "\ndense peak:", np.exp(peak))
verdict(not abs(np.log(shares)).max() < 0.1 and not fit.get("warnings"), f"the standard errors are {shares.round(2)} times those at the peak")
