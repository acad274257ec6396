"""Joint draws. A weighted sum of a draw's errors is normal, with a variance that the dense solution gives."""

import numpy as np
from scipy import stats

from ..problem import pick
from .kriging import LEAST_VARIANCE, Map
from .question import beyond

# The chance that right draws fail one comparison. An hour has under 1e7 comparisons, so under 1e-6 false alarms.
FALSE_ALARM = 1e-13
# What the variance of a sum may truly be off by.
SLACK = 0.02
REGIONS = 8


class Draws(Map):
    LARGE_SHARE = 0.4

    def __init__(self, rng, problem):
        super().__init__(rng, problem, pick(rng, 40, 150, 400))
        self.options["draws"], count = pick(rng, 1000, 2000), len(self.new)
        strips = self.new[problem.surface.axes[0]].rank(method="first").to_numpy(int) - 1
        self.new = self.new.assign(region=strips * REGIONS // count, weight=rng.uniform(0.5, 2, count))
        self.covariance = self.solution.conditional_covariance(self.new)
        regions = np.equal.outer(range(REGIONS), self.new.region.to_numpy()) * self.new.weight.to_numpy()
        sites, partners = np.eye(count), np.argmax(self.covariance - np.diag(np.full(count, np.inf)), axis=1)
        # The weights of each sum are a row. A site's partner is the one whose error is most like its own.
        self.sums = {"site": sites, "difference of two sites": sites - sites[partners], "region": regions / regions.sum(axis=1, keepdims=True)}

    def variances(self, weights):
        """The least and the most that each sum's may be."""
        exact = ((weights @ self.covariance) * weights).sum(axis=1)
        slack = SLACK * abs(exact) + LEAST_VARIANCE * SLACK * self.solution.parameters["variance"] + abs(weights) @ self.expected[3]
        return exact - slack, exact + slack

    def check_spread(self, what, mean_squares, weights):
        count, (least, most) = self.options["draws"], self.variances(weights)
        yield from beyond(f"{what} varies too much", mean_squares / most, stats.chi2.isf(FALSE_ALARM, count) / count)
        yield from beyond(f"{what} varies too little", least / np.maximum(mean_squares, 1e-300), count / stats.chi2.ppf(FALSE_ALARM, count))

    def check(self, answer):
        yield from super().check(answer)
        regions, errors = self.sums["region"], answer["draws"] - answer["mean"][:, None]
        allowed = answer["mean_bound"] + regions @ self.expected[2]
        yield from beyond("a region's mean is off", abs(answer["region_means"] - regions @ self.expected[0]), allowed)
        if any("Do not rely on the draws" in warning for warning in answer["warnings"]):
            return
        for name, weights in self.sums.items():
            sums = weights @ errors
            yield from self.check_spread(f"a drawn {name}", np.mean(sums**2, axis=1), weights)
            z = sums.mean(axis=1) / np.sqrt(self.variances(weights)[1] / self.options["draws"])
            yield from beyond(f"a drawn {name} is not centred", abs(z), stats.norm.isf(FALSE_ALARM))
        yield from self.check_spread("by its standard error, a region", answer["region_errors"] ** 2, regions)
