"""A fit of a few parameters, with a likelihood-ratio test."""

import re
from dataclasses import replace

import numpy as np
import reference
from scipy import optimize, stats

from .. import dense
from ..problem import pick
from .question import Question, beyond

# A search ends when it expects to gain less than 0.002. A step of STEP in one parameter may gain this much.
GAIN, STEP = 0.02, 0.03
# The nugget is also raised by this share of the variance, since a share of a nugget that is next to zero changes nothing.
NUGGET_STEP = 1e-4
# No warning excuses a fit. These only say which null distribution a test has taken.
NULL_AT_BOUND, CHANCE_PEAKS = r"hypothesis the (\w+) ends on a bound", "the likelihood has peaks of chance"
DOUBTFUL_FIELD, ABSORBED = "hardly tell a field from none", "the mean absorbs part of the field"
# The first is true of a field that is worth less than this, and the second where the restricted statistic is this much smaller.
DOUBTFUL_WORTH, HARMLESS = 6, 1


def warned(answer, pattern):
    return re.findall(pattern, "\n".join(answer["warnings"]))


def wide_spacing(problem):
    """Nine rows in ten have another site within this distance."""
    sites = problem.data[problem.surface.axes].to_numpy()
    distances = reference.distances(sites, sites, problem.surface.geographic)
    return np.quantile(distances.min(axis=1, where=distances > 0, initial=np.inf), 0.9)


class RatioTest(Question):
    LARGE_SHARE, MOST_ROWS = 0, 300

    def __init__(self, rng, problem):
        super().__init__(problem)
        truth = problem.parameters
        hypotheses = [{name: truth[name]} for name in ("range", "smoothness", "time_range") if name in truth]
        hypotheses += [{"range": truth["range"], "smoothness": truth["smoothness"]}]
        hypotheses += [{"ratio": 1.0}] * 3 * ("ratio" in truth) + [{"nugget": 0.0}] * 2 * ("noise" in problem.data)
        hypotheses += [{"variance2": 0.0}] * 2 * ("variance2" in truth)
        hypotheses += [{"effect_variance": 0.0}] * 2 * ("effect_variance" in truth)
        hypotheses += [{"slope_variance": 0.0}] * 4 * ("slope_variance" in truth)
        hypotheses += [{"nugget2": truth["nugget2"]}] * 4 if "nugget2" in truth else []
        hypotheses += [{"scale_upland": truth["scale_upland"]}] * 4 if "scale_upland" in truth else []
        self.hypothesis = pick(rng, *hypotheses)
        self.free = {"variance", *self.hypothesis, *(name for name in ("range", "nugget") if rng.random() < 0.5)}
        self.free |= {"angle"} if "ratio" in self.free and rng.random() < 0.7 else set()
        self.fixed = {name: value for name, value in truth.items() if name not in self.free}
        self.options = {"verb": "fit", "fixed": self.fixed, "test": self.hypothesis, "by_saved_fit": False}

    def may_refuse(self, words):
        """A range that is far below the spacing of the sites cannot be tested, as docs/models.md says."""
        return "far below the spacing" in words and self.hypothesis.get("range", np.inf) <= wide_spacing(self.problem) / 10

    def p_value(self, statistic):
        if "ratio" in self.hypothesis and "angle" in self.free:
            # The ratio and the angle are polar coordinates of a plane, and isotropy is a point inside it.
            return stats.chi2.sf(statistic, 2)
        is_on_bound = bool({"ratio", "nugget", "variance2", "effect_variance", "slope_variance"} & set(self.hypothesis))
        return stats.chi2.sf(statistic, len(self.hypothesis)) / (2 if is_on_bound and statistic > 0 else 1)

    def check_p_value(self, answer):
        """A conservative one may have a further degree of freedom for a free angle, for each parameter that is driven on to a bound, and
        for a doubtful field. It may be that of the restricted likelihood's ratio."""
        least, null, others = self.p_value(answer["statistic"]), answer["null_parameters"], self.free - set(self.hypothesis)
        lost = {"angle", *warned(answer, NULL_AT_BOUND), *["nugget"] * (null["nugget"] < 2e-8 * (null["variance"] + null.get("variance2", 0)))}
        degrees, statistic = len(self.hypothesis) + len(lost & others) + bool(warned(answer, DOUBTFUL_FIELD)), answer["statistic"]
        peak, under = (dense.Solution(replace(self.problem, reml=True), answer[it]).loglik()[0] for it in ("parameters", "null_parameters"))
        restricted = 2 * (peak - under)
        if warned(answer, ABSORBED):
            yield from beyond("the mean absorbs too little to matter", HARMLESS - (statistic - restricted), 1e-3)
        is_absorbed = statistic - restricted > HARMLESS + 1e-3 and stats.chi2.sf(statistic, degrees) < 0.5
        # Only the larger of two corrections is made, and it alone is named.
        if is_absorbed and not warned(answer, ABSORBED) and not ("ratio" in self.hypothesis and warned(answer, CHANCE_PEAKS)):
            yield "the mean absorbs part of the field, and no warning says so"
        if warned(answer, ABSORBED) or is_absorbed:
            statistic, least = restricted - 1e-4, self.p_value(restricted + 1e-4)
        if warned(answer, DOUBTFUL_FIELD):
            worth = min(self.worth(answer["parameters"], name) for name in self.free & {"variance", "variance2"})
            yield from beyond("a doubtful field is worth", worth, DOUBTFUL_WORTH + GAIN)
        most = stats.chi2.sf(statistic, degrees) if answer["conservative"] else least
        if answer["conservative"] and "ratio" in self.hypothesis and warned(answer, CHANCE_PEAKS):
            most = min(1e4 * most, 1)
        yield from beyond("the p-value is off", max(least - answer["p_value"], answer["p_value"] - most), 1e-6)

    def loglik(self, parameters):
        return dense.Solution(self.problem, parameters).loglik()

    def worth(self, peak, variance):
        """How far the log-likelihood falls without that field, when the other free variances may take its place."""
        others, without = sorted(self.free & {"variance", "variance2", "nugget", "nugget2", "effect_variance"} - {variance}), peak | {variance: 1e-8 * peak[variance]}

        def loss(logs):
            return -self.loglik(without | {name: (peak[name] + peak[variance]) * np.exp(it) for name, it in zip(others, logs)})[0]

        # From one start alone, the first step may land on the plain where a variance has vanished.
        start = min((np.full(len(others), it) for it in np.arange(-6.0, 2)), key=loss)
        least = optimize.minimize(loss, start, method="L-BFGS-B", bounds=[(-15, 15)] * len(others)).fun if others else loss([])
        return self.loglik(peak)[0] + least

    def check_peak(self, what, parameters, free, loglik):
        steps = [(name, sign) for name in sorted(free) for sign in (-1, 1)]
        moves = [(name, sign * STEP * (30 if name == "angle" else parameters[name])) for name, sign in steps]
        for name, move in moves + [("nugget", NUGGET_STEP * parameters["variance"])] * ("nugget" in free):
            if (moved := parameters[name] + move) <= {"ratio": 1, "smoothness": 10}.get(name, moved):
                yield from beyond(f"a step in {name} from {what} gains", self.loglik(parameters | {name: moved})[0] - loglik, GAIN)

    def check_held(self, parameters, held):
        for name, value in held.items():
            gap = (parameters[name] - value + 90) % 180 - 90 if name == "angle" else parameters[name] - value
            # A field's variance must be positive, so a tiny one stands for zero.
            allowed = {"angle": 1e-10, "variance2": 1e-12 * value or 1e-6 * self.problem.data["value"].var()}.get(name, 1e-12 * abs(value))
            yield from beyond(f"{name} was not held", abs(gap), allowed)

    def check(self, answer):
        loglik, own_error = self.loglik(answer["parameters"])
        # The promise is relative to the log-likelihood in the user's units, which is at most about 30 for each row.
        allowed = 1e-8 * 30 * len(self.problem.data) + own_error
        yield from beyond("the fit's log-likelihood is off", abs(answer["loglik"] - loglik), allowed)
        yield from self.check_held(answer["parameters"], self.fixed)
        if not answer["converged"]:
            yield "it has not converged"
            return
        yield from self.check_peak("the fit", answer["parameters"], self.free, loglik)
        if "statistic" not in answer:
            yield "there is no test"
            return
        null, null_error = self.loglik(answer["null_parameters"])
        yield from self.check_held(answer["null_parameters"], self.fixed | self.hypothesis)
        yield from beyond("the statistic is off", abs(answer["statistic"] - max(2 * (loglik - null), 0)), 4 * allowed + 2 * null_error)
        yield from beyond("the hypothesis fits better than the fit", null - loglik, GAIN)
        yield from self.check_peak("the hypothesis", answer["null_parameters"], self.free - set(self.hypothesis), null)
        yield from self.check_p_value(answer)

    def compare(self, one, other):
        yield from beyond("the maximum changed", abs(one["loglik"] - other["loglik"]), 5 * GAIN)
        if "statistic" in one and "statistic" in other:
            yield from beyond("the statistic changed", abs(one["statistic"] - other["statistic"]), 10 * GAIN)
