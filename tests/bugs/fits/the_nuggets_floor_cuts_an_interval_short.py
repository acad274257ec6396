"""The search's floor on the nugget (1e-8 of the sill) cuts profile intervals short in silence.

A smooth field is measured all but exactly, at 100 sites of which 20 are repeated. The 95% interval of the range ends where the profile has
fallen by 0.3, and not 1.92. The control has 100 times the nugget.
"""

import tempfile

import numpy as np
from cluster import printed
from scipy.spatial.distance import cdist
from verdict import verdict


def drop_at_upper_end(folder, nugget):
    random = np.random.default_rng(0)
    sites = np.c_[random.random(120), random.random(120)][np.r_[:100, :20]]
    u = cdist(sites, sites) / 0.5
    values = np.linalg.cholesky((1 + u + u * u / 3) * np.exp(-u) + nugget * np.eye(120)) @ random.normal(size=120)
    np.savetxt(f"{folder}/data.csv", np.c_[sites, values], delimiter=",", header="x,y,value", comments="")

    def fit(*flags):
        return printed("fit", f"{folder}/data.csv", *flags, "--nodes=1", "--threads=1")

    whole = fit("--intervals=range")
    upper = whole["intervals"][0]["upper"]
    return upper, whole["loglik"] - fit(f"--fix=range={upper}")["loglik"], whole.get("warnings")


with tempfile.TemporaryDirectory() as folder:
    (upper, drop, warnings), control = drop_at_upper_end(folder, 1e-8), drop_at_upper_end(folder, 1e-6)
assert control[1] > 1.85, control
verdict(drop < 1.8, f"the interval ends at {upper:.3f}, {drop:.2f} below the peak, with the warnings {warnings}. Control: {control[1]:.2f} below")
