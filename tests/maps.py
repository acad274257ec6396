"""Maps and leave-one-out against a dense solution, on drawn cases with a gap. As a script, a survey of many."""

import argparse
import io
import tempfile
from pathlib import Path

import cases
import numpy as np
import pandas as pd
import reference
from cluster import Cluster
from scipy.linalg import solve_triangular


class Kriging:
    """In double. So it has an error of its own, which grows with the kriging weights."""

    def __init__(self, table, parameters, mean=None):
        self.parameters, self.mean, self.values = parameters, mean, table["value"].to_numpy()
        self.axes = [name for name in ("x", "y", "z", "lon", "lat") if name in table]
        self.points = self.locate(table)
        self.lower = reference.factor(self.matrix())
        if self.lower is None:
            raise np.linalg.LinAlgError("the matrix is singular in double")
        self.basis, self.triangle = np.linalg.qr(self.whiten(self.terms(table)))
        white = self.whiten(self.values)
        self.along = self.basis.T @ white
        self.residual = white - self.basis @ self.along
        self.entry_error = 2e-14 * (parameters["variance"] + parameters["nugget"])
        self.solution = self.whiten(self.residual, "T")

    def locate(self, table):
        return table[self.axes].to_numpy()

    def matrix(self):
        return reference.lower_covariance(self.points, self.axes[0] == "lon", self.parameters)

    def whiten(self, columns, trans="N"):
        return solve_triangular(self.lower, columns, lower=True, trans=trans, check_finite=False)

    def terms(self, table):
        if self.mean is None:
            return np.zeros((len(table), 0))
        return np.column_stack([np.ones(len(table)), *(table[name] for name in self.mean.get("covariates", []))])

    def covariance(self, a, b):
        scaled = reference.distances(a, b, self.axes[0] == "lon") / self.parameters["range"]
        return self.parameters["variance"] * reference.correlation(scaled, self.parameters["smoothness"])

    def parts(self, new):
        """The whitened covariances with the data, and the whitened gaps in the terms of the mean."""
        white = self.whiten(self.covariance(self.points, self.locate(new)))
        return white, np.linalg.solve(self.triangle.T, self.terms(new).T) - self.basis.T @ white

    def predict(self, new):
        """Means, variances, and what rounding may have done to each."""
        white, gaps = self.parts(new)
        mean = white.T @ self.residual + (gaps + self.basis.T @ white).T @ self.along
        weights = 1 + np.linalg.norm(self.whiten(white + self.basis @ gaps, "T"), axis=0)
        variance = self.parameters["variance"] - (white**2).sum(0) + (gaps**2).sum(0)
        return mean, variance, *self.own_errors(weights)

    def conditional_covariance(self, new):
        (white, gaps), points = self.parts(new), self.locate(new)
        return self.covariance(points, points) - white.T @ white + gaps.T @ gaps

    def leave_one_out(self):
        inverse = self.whiten(np.eye(len(self.values)))
        inverse -= self.basis @ (self.basis.T @ inverse)
        variance = 1 / (inverse**2).sum(0)
        weights = np.linalg.norm(self.whiten(inverse, "T"), axis=0) * variance
        return self.values - self.solution * variance, variance, *self.own_errors(weights)

    def own_errors(self, weights):
        of_mean = self.entry_error * np.linalg.norm(self.solution) + 1e-14 * np.abs(self.values).max()
        return of_mean * weights, self.entry_error * weights**2


def run(cluster, fit, parameters, new=None, **fields):
    """At the rows of `new`, or else leaving each site out. Returns the evaluation, and its file as a table."""
    places = {"leave_one_out": True} if new is None else {"predict_at": cluster.upload(new.assign(value=0).to_csv(index=False))}
    evaluation = cluster.evaluate(fit, parameters, **places, **fields)
    return evaluation, rows(cluster, evaluation) if evaluation["state"] == "saved" else None


def rows(cluster, evaluation, node=0):
    text = cluster.request("GET", f"/v1/datasets/{evaluation['prediction']['file']}/content", node=node)
    return pd.read_csv(io.StringIO(text))


def errors(evaluation, found, expected):
    """The first three must be at most 1."""
    (mean, variance, of_mean, of_variance), bounds = expected, evaluation["prediction"]
    off, excess = np.abs(found["mean"] - mean).to_numpy(), (found["variance"] - variance).to_numpy()
    floor = variance + 1e3 * of_variance
    return {
        "mean/bound": (off / (bounds["mean_error_bound"] + of_mean)).max(),
        "excess/bound": (excess / (bounds["variance_error_bound"] + of_variance)).max(),
        "shortfall/rounding": (-excess / of_variance).max(),
        "mean/sd": (off / np.sqrt(floor)).max(),
        "excess/variance": (excess / floor).max(),
        "mean bound/largest sd": bounds["mean_error_bound"] / np.sqrt(floor.max()),
        "variance bound/largest": bounds["variance_error_bound"] / floor.max(),
    }


def is_within_bounds(measured):
    return all(share <= 1 for share in list(measured.values())[:3])


def with_a_gap(case, rng, repeats):
    """The data less a round gap; and new sites in the gap, at the data's sites, and between them.

    The new sites come `repeats` times, a little apart, so that the map is too large for all the data to be predictors.
    """
    table = pd.DataFrame(np.column_stack([case.coordinates, case.values]), columns=[*case.axes, "value"])
    centre = case.coordinates[[rng.integers(len(table))]]
    order = np.argsort(reference.distances(case.coordinates, centre, case.sites[1])[:, 0])
    gap, kept = np.split(order, [int(rng.uniform(0.05, 0.3) * len(table))])
    starts = case.coordinates[np.concatenate([rng.choice(gap, 300), rng.choice(kept, 300)])].repeat(repeats, axis=0)
    shares = np.where(rng.random((len(starts), 1)) < 0.1, 0, rng.random((len(starts), 1)) ** 3 / 4)
    new = starts + shares * (case.coordinates[rng.integers(len(table), size=len(starts))] - starts)
    return table.iloc[np.sort(kept)], pd.DataFrame(new, columns=case.axes)


def survey(cluster, seed, index):
    """Yields a line and the errors for one case's map, and for its leave-one-out."""
    case, rng = cases.make("varied", seed, index, large=True), np.random.default_rng([seed, index])
    (table, new), mean = with_a_gap(case, rng, 30), [None, {}, {"covariates": [case.axes[1]]}][index % 3]
    fields = {"method": ["multiscale", "multiscale", "cholesky"][index // 3 % 3]} | ({} if mean is None else {"mean": mean})
    fit, some = cluster.new_fit(cluster.upload(table.to_csv(index=False))), rng.choice(len(new), 500, replace=False)
    try:
        dense = Kriging(table, case.parameters, mean)
    except np.linalg.LinAlgError:
        return
    for places in new, None:
        evaluation, found = run(cluster, fit, case.parameters, places, **fields)
        name = f"{'left out' if places is None else 'map'} of {case}"
        if found is None:
            yield f"{name}: {evaluation['error']['message']}", None
            continue
        expected = dense.leave_one_out() if places is None else dense.predict(new.iloc[some])
        measured = errors(evaluation, found if places is None else found.iloc[some], expected)
        yield f"{name}, {evaluation['report']['method']}, {evaluation['report']['task_seconds']:.1f} s", measured


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--cases", type=int, default=20)
    parser.add_argument("--threads", type=int, default=2)
    options, results = parser.parse_args(), []
    with tempfile.TemporaryDirectory() as folder, Cluster(2, Path(folder), options.threads) as cluster:
        for index in range(options.first, options.cases):
            for line, measured in survey(cluster, options.seed, index):
                figures = " ".join(f"{share:8.1e}" for share in (measured or {}).values())
                print("REFUSED" if measured is None else "ok" if is_within_bounds(measured) else "WRONG", figures, line, flush=True)
                results += [measured] * bool(measured)
    print(pd.DataFrame(results).describe(percentiles=[0.5, 0.9]).T.to_string())
    raise SystemExit(not all(map(is_within_bounds, results)))


if __name__ == "__main__":
    main()
