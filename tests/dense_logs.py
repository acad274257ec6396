"""A model of logarithms by dense algebra. Its table is one of `dense_models`, and its mean has the given `terms`.

Any random effects are those of the column `station`. Any slopes are as for `dense_effects`.
"""

import dense_knots
import dense_models
import numpy as np
from scipy import stats
from scipy.linalg import cho_factor, cho_solve


def columns_of(table, terms):
    return table.assign(intercept=1.0)[terms].to_numpy(float)


def same_station(a, b):
    return np.equal.outer(a.station.to_numpy(), b.station.to_numpy()).astype(float) if "station" in b else 0


class DenseLogs:
    def __init__(self, data, parameters, terms, reml=False):
        self.data, self.terms, self.reml = data, terms, reml
        self.covariance = {name: value for name, value in parameters.items() if name != "shift"}
        self.effects = self.covariance.pop("effect_variance", 0.0)
        self.slopes = {name: self.covariance.pop(name) for name in dense_knots.SLOPES if name in parameters}
        self.step = data.step.iloc[0] if self.slopes else None
        self.shift = parameters.get("shift", 0.0)
        self.sigma, self.design = dense_models.matrix(data, self.covariance), columns_of(data, terms)
        self.sigma += self.effects * same_station(data, data) + dense_knots.between(data, data, self.slopes, self.step)
        self.logs = np.log(data.value.to_numpy(dense_models.LONG) + self.shift)
        self.inverse = cho_solve(cho_factor(self.sigma.astype(float)), np.eye(len(data)))
        self.weighted = self.inverse @ self.design
        self.of_coefficients = np.linalg.inv(self.design.T @ self.weighted)
        self.projected = self.inverse - self.weighted @ self.of_coefficients @ self.weighted.T
        self.coefficients = self.of_coefficients @ self.weighted.T @ self.logs.astype(float)
        self.solution = self.inverse @ (self.logs - self.design @ self.coefficients).astype(float)

    def loglik(self):
        """In long double, with the Jacobian."""
        logdet, white = dense_models.eliminate(self.sigma, np.column_stack([self.design, self.logs]))
        lengths, count = squared_lengths(white), len(self.data) - self.reml * len(self.terms)
        if self.reml:
            logdet += np.log(lengths[:-1] / squared_lengths(self.design.astype(dense_models.LONG))).sum()
        return -(count * np.log(2 * dense_models.PI) + logdet + lengths[-1]) / 2 - self.logs.sum()

    def score(self):
        """The gradient and the information, with the shift last. The shift's row is that of Lemma 31."""
        x, t = self.solution, np.exp(-self.logs.astype(float))
        derivatives = list(dense_models.derivatives(self.data, self.covariance))
        derivatives += [dense_knots.between(self.data, self.data, {name: 1}, self.step) for name in self.slopes]
        derivatives += [same_station(self.data, self.data)] * bool(self.effects)
        products = [(self.projected if self.reml else self.inverse) @ it for it in derivatives]
        traces = np.array([np.trace(it) for it in products])
        gradient = [*(np.array([x @ it @ x for it in derivatives]) - traces) / 2, -t @ x - t.sum()]
        count, quadratic = len(x) - self.reml * len(self.terms), float(x @ self.sigma @ x)
        b = -(t @ x) / quadratic
        solved = self.projected @ t + b * x
        shared = -count / quadratic * np.array([solved @ it @ x for it in derivatives])
        own = count / quadratic * float(solved @ self.sigma @ solved) + len(t) * t.var()
        others = np.array([[np.vdot(a, b.T) for a in products] for b in products]) / 2
        shared = b * traces + shared * min(1, own / 2 / (shared @ np.linalg.solve(others, shared))) ** 0.5
        return np.array(gradient), np.block([[others, shared[:, None]], [shared, own + 2 * count * b**2]])

    def field(self, new):
        """The mean of the field's logarithm at new sites, and its covariance matrix, given the data."""
        across = dense_models.between(new, self.data, self.covariance).astype(float)
        among = dense_models.between(new, new, self.covariance, self.data).astype(float)
        across += self.effects * same_station(new, self.data)
        across += dense_knots.between(new, self.data, self.slopes, self.step)
        among += self.effects * same_station(new, new) + dense_knots.between(new, new, self.slopes, self.step)
        terms = columns_of(new, self.terms)
        unexplained = terms - across @ self.weighted
        covariance = among - across @ self.inverse @ across.T + unexplained @ self.of_coefficients @ unexplained.T
        return terms @ self.coefficients + across @ self.solution, covariance

    def left_out(self):
        """The mean and the variance of each row's logarithm, given the others."""
        variance = 1 / self.projected.diagonal()
        return self.logs.astype(float) - variance * self.solution, variance

    def moments(self, mean, variance):
        """Those of the value, from those of its logarithm."""
        return np.exp(mean + variance / 2) - self.shift, np.expm1(variance) * np.exp(2 * mean + variance)


def scores_of(values, law, level=0.95):
    """A validation's scores from their definitions, for a SciPy distribution of each value."""
    shares = (np.arange(20_000)[:, None] + 0.5) / 20_000
    errors, (lower, upper) = values - law.ppf(shares), law.interval(level)
    outside = np.maximum(lower - values, values - upper).clip(0)
    return {
        "rmse": np.mean((values - law.mean()) ** 2) ** 0.5,
        "mae": np.mean(abs(values - law.mean())),
        "crps": 2 * np.mean(errors * (shares - (errors < 0))),
        "interval_score": np.mean(upper - lower + 2 / (1 - level) * outside),
        "coverage": np.mean(outside == 0),
        "mean_squared_z": np.mean(stats.norm.ppf(law.cdf(values)) ** 2),
    }


def squared_lengths(columns):
    """Of what the earlier columns leave of each."""
    columns, lengths = columns.copy(), []
    for nth in range(columns.shape[1]):
        column, later = columns[:, nth], columns[:, nth + 1 :]
        lengths.append(column @ column)
        later -= np.outer(column, column @ later / lengths[-1])
    return np.array(lengths)
