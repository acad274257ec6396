"""Writes matern_table.csv: correlations from mpmath's Bessel function, each as the sum of two doubles."""
import random

import mpmath

mpmath.mp.dps = 60
random.seed(1)
print("smoothness,range,distance,correlation,remainder")
for nu in (1e-9, 0.01, 0.1, 0.3, 0.5, 0.8, 1 - 1e-9, 1.0, 1.5, 2.0, 2.7, 3.5, 6.2, 10.0):
    for low, high in [(-60, -8)] * 4 + [(-8, -1)] * 12 + [(-1, 1.3)] * 30 + [(1.3, 3)] * 4:
        scale = float(f"{10 ** random.uniform(-6, 9):.3g}")
        distance = float(f"{scale * 10 ** random.uniform(low, high):.6g}")
        x, order = mpmath.mpf(distance) / scale, mpmath.mpf(nu)
        value = 2 ** (1 - order) / mpmath.gamma(order) * x**order * mpmath.besselk(order, x)
        print(f"{nu!r},{scale:g},{distance:g},{float(value)!r},{float(value - float(value))!r}")
