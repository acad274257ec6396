"""The log-likelihood and its gradient."""

import numpy as np

from .question import Question, beyond

# In standard errors: the most that a gradient may be off whatever its bound, and the error of the reference's differences.
GRADIENT_LIMIT, GRADIENT_OWN_ERROR = 0.01, 1e-5


class Likelihood(Question):
    options = {"verb": "evaluate", "gradient": False}

    def __init__(self, rng, problem):
        super().__init__(problem)
        self.loglik, self.own_error = self.solution.loglik()

    def check(self, answer):
        yield from beyond("the log-likelihood is off", abs(answer["loglik"] - self.loglik), answer["loglik_bound"] + self.own_error)

    def compare(self, one, other):
        # Undoing a change of units rounds a sum of about this size.
        rounding = 1e-14 * len(self.problem.data)
        yield from beyond("the log-likelihood changed", abs(one["loglik"] - other["loglik"]), one["loglik_bound"] + other["loglik_bound"] + rounding)


class Gradient(Likelihood):
    LARGE_SHARE, MOST_ROWS = 0, 250
    options = {"verb": "evaluate", "gradient": True}

    def __init__(self, rng, problem):
        super().__init__(rng, problem)
        self.gradient, information = self.solution.score()
        # The data say next to nothing about some parameters, such as the range of sites that are all far apart. We cap each
        # standard error at 10,000 times the parameter's size, since the reference cannot resolve a flatter likelihood.
        sizes = np.array([{"angle": 90, "nugget": problem.parameters["variance"]}.get(name, value) for name, value in problem.parameters.items()])
        information += np.diag((1e-4 / sizes) ** 2)
        self.lengths = np.sqrt(information.diagonal())
        self.correlations = information / np.outer(self.lengths, self.lengths)

    def slopes(self, answer):
        return np.array([answer["gradient"][name] for name in self.problem.parameters])

    def standard_errors(self, gap):
        return np.sqrt(gap / self.lengths @ np.linalg.solve(self.correlations, gap / self.lengths))

    def allowed(self, answer):
        return min(answer.get("gradient_bound") or np.inf, GRADIENT_LIMIT) + GRADIENT_OWN_ERROR

    def check(self, answer):
        yield from super().check(answer)
        yield from beyond("the gradient is off", self.standard_errors(self.slopes(answer) - self.gradient), self.allowed(answer))

    def compare(self, one, other):
        yield from super().compare(one, other)
        yield from beyond("the gradient changed", self.standard_errors(self.slopes(one) - self.slopes(other)), self.allowed(one) + self.allowed(other))
