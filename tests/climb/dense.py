"""The exact answers, by dense algebra to 90 digits. It shares no code with Cholla."""

import decimal
import math
from decimal import Decimal

import mpmath
import numpy as np

DIGITS = 90
ZERO, ONE, HALF = Decimal(0), Decimal(1), Decimal("0.5")
exactly = np.vectorize(lambda number: Decimal(float(number)), otypes=[object])


def precisely(function):
    """Runs a function with all the digits."""

    def wrapped(*given, **named):
        with decimal.localcontext(prec=DIGITS), mpmath.workdps(DIGITS):
            return function(*given, **named)

    return wrapped


def by_mpmath(function, number):
    return Decimal(str(function(mpmath.mpf(str(number)))))


def cos_and_sin(degrees):
    return [by_mpmath(function, degrees / 180) for function in (mpmath.cospi, mpmath.sinpi)]


def matern(nu):
    if nu % 1 == HALF:
        p, f = int(nu), math.factorial
        terms = [Decimal(f(p) * f(2 * p - k) * 2**k) / (f(2 * p) * f(k) * f(p - k)) for k in range(p + 1)]
        return lambda r: sum(term * r**k for k, term in enumerate(terms)) * (-r).exp() if r else ONE
    ratio = by_mpmath(mpmath.gamma, 1 - nu) / by_mpmath(mpmath.gamma, 1 + nu)

    def series(r, order):
        total, term, k = 0, ONE, 0
        while abs(term) > Decimal("1e-80"):
            total, k = total + term, k + 1
            term *= r * r / (4 * k * (k + order))
        return total

    def correlation(r):
        if not r or r > 110:
            return ZERO if r else ONE
        return series(r, -nu) - ratio * (r / 2) ** (2 * nu) * series(r, nu)

    return correlation


def places(rows, q, kind):
    if "lon" in rows:
        angles = [(*cos_and_sin(lon), *cos_and_sin(lat)) for lon, lat in exactly(rows[["lon", "lat"]])]
        at = 6371 * np.array([[cos * level, sin * level, up] for cos, sin, level, up in angles])
    else:
        at = exactly(rows[["x", "y"]])
    if kind == "anisotropic":
        cos, sin = cos_and_sin(q["angle"])
        return at @ np.array([[cos, -sin / q["ratio"]], [sin, cos / q["ratio"]]])
    return np.c_[at, exactly(rows.time) * q["range"] / q["time_range"]] if kind == "spacetime" else at


def fields(rows, q, request):
    kind = request["covariance"].split(",")[0]
    at, times, sigma = places(rows, q, kind), exactly(rows.time), np.full((len(rows), len(rows)), ZERO)
    first, second, known = matern(q["smoothness"]), matern(q.get("smoothness2", HALF)), {}
    for a, b in zip(*np.tril_indices(len(rows)), strict=True):
        square, lag = ((at[a] - at[b]) ** 2).sum(), abs(times[a] - times[b])
        near = known.get(square) or known.setdefault(square, first(square.sqrt() / q["range"]))
        entry = q["variance"] * near * ((-lag / q["time_range"]).exp() if kind in ("separable", "network") else 1)
        if kind == "nested":
            entry += q["variance2"] * second(square.sqrt() / q["range2"])
        if kind == "network":
            entry += q["static_variance"] * near
        if kind == "network" and not square:
            entry += q["drift_variance"] * (-lag / q["drift_range"]).exp()
            entry += 0 if "effects" in request else q["effect_variance"]
        sigma[a, b] = sigma[b, a] = entry
    return sigma


def of_splines(steps):
    """The products of the rows' quadratic B-splines along one axis."""

    def spline(t):
        return Decimal("0.75") - t * t if t < HALF else max(3 * HALF - t, ZERO) ** 2 / 2

    knots = np.array([k + HALF for k in range(int(steps.min()) - 3, int(steps.max()) + 3)])
    loadings = np.vectorize(spline, otypes=[object])(abs(steps[:, None] - knots))
    return loadings @ loadings.T


def covariances(rows, q, request):
    """The matrix without any noise, and each row's noise. `q` has the parameters."""

    def same(column):
        return (rows[column].to_numpy()[:, None] == rows[column].to_numpy()).astype(int).astype(object)

    sigma = fields(rows, q, request)
    if "effects" in request:
        sigma += q["effect_variance"] * same("grp")
    if "slopes" in request:
        along_x, along_y = map(of_splines, (exactly(rows[["x", "y"]]) / Decimal(request["knots"])).T)
        sigma += q["slope_variance"] * 400 / 121 * along_x * along_y * np.outer(*[exactly(rows.h)] * 2)
    if "scale2" in q:
        units = np.where(rows.kind == 2, q["scale2"], ONE)
        sigma *= np.outer(units, units) * np.where(same("kind") == 1, ONE, q["correlation"])
    scales = np.array([(q.get("scale_s", 0) * term).exp() for term in exactly(rows.s)])
    nuggets = np.where(rows.kind == 2, q.get("nugget2", q["nugget"]), q["nugget"])
    sigma *= np.outer(scales, scales) * (same("rep") if "replicate" in request else 1)
    return sigma, nuggets * scales**2 + exactly(rows.known)


def cholesky(matrix):
    lower = np.full(matrix.shape, ZERO)
    for c in range(len(matrix)):
        column = matrix[c:, c] - lower[c:, :c] @ lower[c, :c]
        lower[c:, c] = column / column[0].sqrt()
    return lower


def solved(lower, sides):
    sides = sides.copy()
    for r in range(len(lower)):
        sides[r] = (sides[r] - lower[r, :r] @ sides[:r]) / lower[r, r]
    return sides


def inverse_of(lower):
    return solved(lower, np.eye(len(lower), dtype=int).astype(object))


def logdet(lower):
    return 2 * sum(pivot.ln() for pivot in lower.diagonal())


class Exact:
    """A model at the point `q`, on the first `n` of some `rows`. The others are new sites. `terms` are the mean's."""

    def __init__(self, rows, n, terms, q, request):
        self.rows, self.n, self.terms, self.q, self.request = rows, n, terms, q, request
        self.sigma, noise = covariances(rows, q, request)
        self.lower = cholesky(self.sigma[:n, :n] + np.diag(noise[:n]))

    def fit(self, values):
        """Sets all that depends on the values."""
        n, count, is_log = self.n, self.terms.shape[1], "transform" in self.request
        self.values = values
        self.data = np.array([(value + self.q["shift"]).ln() if is_log else value for value in exactly(values)])
        white = solved(self.lower, np.c_[self.data, self.terms[:n]])
        self.basis = white[:, 1:]
        small = cholesky(self.basis.T @ self.basis)
        self.roots = inverse_of(small)
        self.coefficients = self.roots.T @ (self.roots @ (self.basis.T @ white[:, 0]))
        self.standard_errors = np.array([square.sqrt() for square in (self.roots**2).sum(axis=0)])
        self.residual = white[:, 0] - self.basis @ self.coefficients
        self.quadratic, log_tau = self.residual @ self.residual, Decimal(str(mpmath.log(2 * mpmath.pi)))
        deviance = n * log_tau + logdet(self.lower) + self.quadratic + (2 * self.data.sum() if is_log else 0)
        if self.request.get("mean", {}).get("reml"):
            deviance += logdet(small) - logdet(cholesky(self.terms[:n].T @ self.terms[:n])) - count * log_tau
        self.loglik = -deviance / 2
        return self

    def derivative(self, name):
        """By a difference, whose step is smaller still from zero."""
        # A step in proportion to an angle near 0 would be lost in the kernel's error.
        size = ONE if name == "angle" else abs(self.q[name])
        step = Decimal("1e-25") * (size or Decimal("1e-25") * self.ordinary(name))
        moved = Exact(self.rows, self.n, self.terms, self.q | {name: self.q[name] + step}, self.request)
        return (moved.fit(self.values).loglik - self.loglik) / step

    def ordinary(self, name):
        """About the size of a parameter that may be zero."""
        if name == "shift":
            return ONE
        return self.q["variance"] / (exactly(self.rows.h).max() ** 2 if name == "slope_variance" else 1)

    def predicted(self):
        """The means and variances at the new sites."""
        n, terms = self.n, self.terms[self.n :]
        white = solved(self.lower, self.sigma[:n, n:])
        gap = self.roots @ (terms.T - self.basis.T @ white)
        variance = self.sigma.diagonal()[n:] - (white**2).sum(axis=0) + (gap**2).sum(axis=0)
        return self.on_the_scale(terms @ self.coefficients + white.T @ self.residual, variance)

    def left_out(self, groups):
        """The same at the rows, with each of some `groups` of them left out."""
        inverse, mean, variance = inverse_of(self.lower), self.data.copy(), self.data.copy()
        fitted, weighted = self.roots @ self.basis.T @ inverse, inverse.T @ self.residual
        for out in groups:
            root = inverse_of(cholesky(inverse[:, out].T @ inverse[:, out] - fitted[:, out].T @ fitted[:, out]))
            mean[out], variance[out] = self.data[out] - root.T @ root @ weighted[out], (root**2).sum(axis=0)
        return self.on_the_scale(mean, variance)

    def on_the_scale(self, means, variances):
        if "transform" not in self.request:
            return means, variances
        pairs = zip(means, variances, strict=True)
        return np.array([[(m + v / 2).exp() - self.q["shift"], (v.exp() - 1) * (2 * m + v).exp()] for m, v in pairs]).T
