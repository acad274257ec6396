"""Means and variances at new sites."""

import re

import numpy as np
from scipy import stats

from ..problem import pick
from .. import dense
from .question import Question, beyond

# What docs/maps.md promises at each site, unless the answer warns: of the variance, and of the standard error for a mean.
VARIANCE_SHARE, MEAN_SHARE = 0.01, 0.01
# Without a nugget a variance can be zero. No share of less than this part of the field's variance is asked for.
LEAST_VARIANCE = 1e-7
# So many new sites, without draws, may take the route of the whole factor. Its variances err either way and it does not warn:
# it promises only 1e-4 of a measurement's variance. We ask for 1% there too, but of no less than this part of the field's.
LISTED_SITES, LEAST_LISTED_VARIANCE = 4096, 1e-4
TOO_LARGE = r"variances at (\d+) of \d+ sites may be more than 1% too large, by at most (\S+)% and by at most (\S+)\. "


def check_warned_sites(excess, scale, allowed, of_variance, answer):
    """A warning excuses as many sites as it says, by as much as it says. Each fold may give its own."""
    claims = np.array(re.findall(TOO_LARGE, "\n".join(answer["warnings"])), float).reshape(-1, 3)
    if not len(claims):
        yield from beyond("a variance is too large, with no warning", excess, allowed)
        return
    share, most = claims[:, 1].max() / 100, claims[:, 2].max() / answer["unit"] ** 2
    yield from beyond("a variance is larger than its warning says", excess, np.maximum(allowed, np.minimum(share * scale, most) + of_variance))
    yield from beyond("more variances are too large than the warning says", (excess > allowed).sum(), claims[:, 0].sum())


def check_sites(answer, expected, sill, may_be_listed):
    """`expected` has the means, the variances, and the reference's own error in each."""
    mean, variance, of_mean, of_variance = expected
    off, excess = abs(answer["mean"] - mean), abs(answer["variance"] - variance)
    if "mean_bound" in answer:
        yield from beyond("a mean is beyond its bound", off, answer["mean_bound"] + of_mean)
        yield from beyond("a variance is beyond its bound", excess, answer["variance_bound"] + of_variance)
    scale = np.maximum(variance, LEAST_VARIANCE * sill)
    yield from beyond("a mean is off", off, MEAN_SHARE * np.sqrt(scale) + of_mean)
    may_be_listed &= not answer["asked_for_multiscale"]
    if not may_be_listed:
        yield from beyond("a variance is too small by more than rounding", variance - answer["variance"], of_variance)
    allowed = VARIANCE_SHARE * np.maximum(scale, may_be_listed * LEAST_LISTED_VARIANCE * sill) + of_variance
    yield from beyond("a variance is too small", variance - answer["variance"], allowed)
    yield from check_warned_sites(answer["variance"] - variance, scale, allowed, of_variance, answer)


class Map(Question):
    def __init__(self, rng, problem, count=None):
        super().__init__(problem)
        self.new = problem.new_sites(rng, count or pick(rng, 1, 20, 20, 300, 300, 4500))
        self.expected = self.solution.predict(self.new)
        self.options = {"verb": "predict", "draws": 0, "level": pick(rng, 0.5, 0.99), "limit": float(problem.data["value"].median())}

    def check(self, answer):
        mean, variance = answer["mean"], answer["variance"]
        may_be_listed = not self.options["draws"] and len(mean) <= LISTED_SITES
        yield from check_sites(answer, self.expected, self.solution.parameters["variance"], may_be_listed)
        if "upper" in answer:
            squares = dense.scales(self.new, self.problem.parameters, self.problem.data) ** 2
            nugget = self.problem.parameters["nugget"] * squares * ("kind" not in self.problem.data)
            half = stats.norm.isf((1 - self.options["level"]) / 2) * np.sqrt(variance + nugget)
            yield from beyond("an interval is off", abs(answer["upper"] - mean - half), 1e-8 * half + 1e-14 * abs(mean))
        # Where the variance is zero, a rounding of the mean decides the chance.
        is_clear = variance > LEAST_VARIANCE * self.solution.parameters["variance"]
        chance = stats.norm.sf(self.options["limit"], mean[is_clear], np.sqrt(variance[is_clear]))
        yield from beyond("a chance of exceeding is off", abs(answer["exceedance"][is_clear] - chance), 1e-7)

    def compare(self, one, other):
        for part in "mean", "variance":
            allowed = one[f"{part}_bound"] + other[f"{part}_bound"] + 1e-15 * abs(one[part])
            yield from beyond(f"a {part} changed", abs(one[part] - other[part]), allowed)
