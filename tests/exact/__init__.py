"""The yardstick for Cholla's error bounds: the log-likelihood, coefficients, REML and kriging, computed to about 30 digits.

It shares no code with Cholla. `exact.c` does the work, and is compiled on first use. An ill-conditioned matrix costs it
as many digits as it costs double precision, so it is still some 14 digits better. `test_exact.py` holds it against mpmath.
Results are long doubles, so that the rounding of an answer to double counts as the answer's error.
"""

import ctypes
import functools
import os
import platform
import subprocess
import tempfile
import threading
from pathlib import Path

import numpy as np

COMPILING = threading.Lock()


class Problem(ctypes.Structure):
    _fields_ = [
        *((name, ctypes.c_long) for name in ("rows", "stations", "terms", "new_sites", "geographic")),
        *((name, ctypes.c_double) for name in ("variance", "range", "smoothness", "nugget")),
        *((name, ctypes.c_void_p) for name in ("coordinates", "station_of", "columns", "new_terms", "noise")),
    ]


@functools.cache
def library():
    os.environ.setdefault("OMP_WAIT_POLICY", "passive")  # spinning threads would starve the nodes
    with tempfile.TemporaryDirectory() as folder:
        flags = ["-O3", "-march=native", "-ffp-contract=off", "-fno-math-errno", "-fopenmp", "-shared", "-fPIC"]
        flags += ["-mprefer-vector-width=512"] * (platform.machine() == "x86_64")
        subprocess.run(["cc", *flags, Path(__file__).with_name("exact.c"), "-o", f"{folder}/exact.so", "-lm"], check=True)
        return ctypes.CDLL(f"{folder}/exact.so")


def correlation(x, smoothness):
    """The Matérn correlation at each distance over range, in long double."""
    x = np.array(x, np.longdouble, order="C")
    with COMPILING:
        correlate = library().correlate
    correlate(ctypes.c_double(smoothness), ctypes.c_long(x.size), ctypes.c_void_p(x.ctypes.data))
    return x


def canonical(points, geographic):
    """Three coordinates a site. A place on the sphere gets one name, so that its distance from itself is exactly zero."""
    points = np.column_stack([points, np.zeros((len(points), 3 - points.shape[1]))]).astype(float) + 0.0
    if geographic:
        points[points[:, 0] >= 180, 0] -= 360
        points[abs(points[:, 1]) == 90, 0] = 0
    return points


class Solution:
    """Everything is NaN if the matrix is singular, or so nearly that 28 digits cannot tell.

    `terms` is the design matrix of the mean, and `new_terms` is the same at `new_points`. Each row may have known
    `noise` beside the nugget. The time is cubic in the number of distinct sites, since rows at one site have a closed form.
    """

    own_error = 0

    def __init__(self, points, geographic, values, parameters, terms=None, reml=False, new_points=None, new_terms=None, noise=0.0):
        terms = np.zeros((len(points), 0)) if terms is None else terms
        new_points = points[:0] if new_points is None else new_points
        new_terms = np.zeros((len(new_points), 0)) if new_terms is None else new_terms
        stations, station_of = np.unique(canonical(points, geographic), axis=0, return_inverse=True)
        inputs = [
            np.ascontiguousarray(np.vstack([stations, canonical(new_points, geographic)])),
            np.ascontiguousarray(station_of, ctypes.c_long),
            np.ascontiguousarray(np.column_stack([terms, values]).T, float),
            np.ascontiguousarray(new_terms, float),
            np.zeros(len(points)) + noise,
        ]
        p, m = terms.shape[1], len(new_points)
        model = (parameters[name] for name in ("variance", "range", "smoothness", "nugget"))
        problem = Problem(len(points), len(stations), p, m, geographic, *model, *(array.ctypes.data for array in inputs))
        outputs = [np.full(shape, np.nan, np.longdouble) for shape in (2, p, (p, p), m, m)]
        with COMPILING:
            solve = library().solve
        solve(ctypes.byref(problem), (ctypes.c_void_p * len(outputs))(*(array.ctypes.data for array in outputs)))
        logliks, self.estimates, triangle, self.means, self.variances = outputs
        self.loglik, self.triangle = logliks[int(reml)], np.triu(triangle)

    @property
    def inverse_triangle(self):
        inverse = np.eye(len(self.triangle), dtype=np.longdouble)
        for k, row in reversed(list(enumerate(self.triangle))):
            inverse[k] = (inverse[k] - row[k + 1 :] @ inverse[k + 1 :]) / row[k]
        return inverse

    @property
    def covariance(self):
        """Of the estimates."""
        return self.inverse_triangle @ self.inverse_triangle.T

    def error(self, evaluation):
        """Of the log-likelihood, relative like `error_bound`."""
        return float(abs((evaluation["loglik"] - self.loglik) / self.loglik))

    def shares(self, evaluation):
        """Each error of a saved evaluation, divided by its bound. None may be above 1.

        The coefficients' error is the log-likelihood that they give up against the exact ones, beyond what writing
        them as doubles must cost.
        """
        errors = {"loglik": (self.error(evaluation), evaluation["error_bound"] + self.own_error)}
        if len(self.estimates):
            miss = np.linalg.norm(self.triangle @ (evaluation["coefficients"]["estimates"] - self.estimates))
            unavoidable = np.linalg.norm(abs(self.triangle) @ abs(self.estimates)) * np.finfo(float).eps
            errors["coefficients"] = np.maximum(miss - unavoidable, 0) ** 2 / 2 / abs(self.loglik), evaluation["error_bound"]
        return self.kriging_shares(evaluation, errors)

    def kriging_shares(self, evaluation, others=()):
        """The same for its prediction alone, and for `others`, which are errors with their bounds."""
        errors = dict(others)
        if len(self.means):
            found = evaluation["prediction"]
            errors["kriged mean"] = abs(found["mean"] - self.means).max(), found["mean_error_bound"]
            errors["kriged variance"] = abs(found["variance"] - self.variances).max(), found["variance_error_bound"]
        with np.errstate(divide="ignore"):
            shares = {name: np.divide(error, bound) if error else 0 for name, (error, bound) in errors.items()}
        return {name: np.inf if np.isnan(share) else float(share) for name, share in shares.items()}
