"""On a plateau of the likelihood, a 95% profile interval of the range ends where the profile has fallen by 0.1, and not 1.92.

50 scattered sites, an exponential field of range 0.02, no nugget. The interval ends at 0.013, with no warning about that end.
A right program goes on to where the profile has fallen by 1.92 or more, or says that the end is open.
"""

import tempfile

import numpy as np
from cluster import printed
from scipy.spatial.distance import cdist
from verdict import verdict


def drop_at_upper_end(folder, seed):
    random = np.random.default_rng(seed)
    sites = random.random((50, 2))
    apart = cdist(sites, sites)
    values = np.linalg.cholesky(np.exp(-apart / 0.02)) @ random.normal(size=50)
    np.savetxt(f"{folder}/data.csv", np.c_[sites, values], delimiter=",", header="x,y,value", comments="")
    fit = printed("fit", f"{folder}/data.csv", "--fix=smoothness=0.5,nugget=0", "--intervals=range", "--nodes=1", "--threads=1")

    def profile(range):
        inverse = np.linalg.inv(np.exp(-apart / range))
        residual = values - inverse.sum(0) @ values / inverse.sum()
        return np.linalg.slogdet(inverse)[1] / 2 - 25 * (np.log(2 * np.pi * (residual @ inverse @ residual) / 50) + 1)

    upper = fit["intervals"][0]["upper"]
    right = max(it for it in np.geomspace(1e-3, 1, 300) if profile(it) > fit["loglik"] - 1.92)
    return upper, fit["loglik"] - profile(upper), right


with tempfile.TemporaryDirectory() as folder:
    (upper, drop, right), control = drop_at_upper_end(folder, 38), drop_at_upper_end(folder, 0)
assert control[1] > 1.85, control
verdict(drop < 1.8, f"the interval ends at {upper:.4f}, {drop:.2f} below the peak; 1.92 is reached at {right:.4f}. Control: {control[1]:.2f} below")
