"""Conditional draws on awkward layouts, held against dense solutions site by site, pair by pair and over regions."""

import numpy as np
import pandas as pd
import pytest
from cluster import as_flags, printed
from scipy import linalg, stats
from scipy.spatial.distance import cdist

ROWS, PLACES, DRAWS = 4000, 200, 3000
# Right draws fail one comparison with less than this chance, and there are about 200,000.
CHANCE = 1e-11
SMOOTH = {"variance": 2, "range": 0.08, "smoothness": 2.5, "nugget": 0.05}


def matern(distance, variance, reach, smoothness):
    r = distance / reach
    return variance * np.exp(-r) * {0.5: 1, 1.5: 1 + r, 2.5: 1 + r + r * r / 3}[smoothness]


def anywhere(rng, *axes):
    return pd.DataFrame(rng.random((PLACES, len(axes))), columns=axes)


def lines(rng, count=4):
    return pd.DataFrame({"x": rng.random(ROWS), "y": (np.arange(ROWS) % count + 0.5) / count})


def survey_lines(rng):
    return lines(rng), anywhere(rng, "x", "y"), SMOOTH, []


def clusters_with_a_tiny_nugget(rng):
    centres, sizes = rng.random((10, 2)), 10 ** rng.uniform(-3, -1.5, (10, 1))
    which = np.arange(ROWS) % 10
    data = pd.DataFrame(centres[which] + sizes[which] * rng.normal(size=(ROWS, 2)), columns=["x", "y"])
    return data, anywhere(rng, "x", "y"), SMOOTH | {"smoothness": 1.5, "nugget": 1e-4}, []


def wells_and_two_fields(rng):
    data = pd.DataFrame(rng.random((12, 2))[np.arange(ROWS) % 12], columns=["x", "y"]).assign(z=rng.random(ROWS))
    flags = ["--covariance", "nested", "--with", "variance2=0.02,range2=0.05,smoothness2=0.5"]
    return data, anywhere(rng, "x", "y", "z"), SMOOTH | {"range": 0.15}, flags


def tracks_on_the_sphere_in_time(rng):
    time = rng.random(ROWS)
    data = pd.DataFrame({"lon": 20 * np.sin(9 * time), "lat": 50 + 10 * np.sin(13 * time), "time": time})
    new = anywhere(rng, "lon", "lat", "time") * [40, 20, 1] + [-20, 40, 0]
    return data, new, SMOOTH | {"range": 400}, ["--covariance", "spacetime", "--with", "time_range=2"]


def replicates_and_repeated_stations(rng):
    data = lines(rng, 3).assign(year=np.arange(ROWS) % 2)
    data = pd.concat([data[:3600], data[:200], data[:200]])
    new = pd.concat([anywhere(rng, "x", "y").assign(year=np.arange(PLACES) % 2)[10:], data[:10]])
    return data, new, SMOOTH, ["--replicate", "year"]


def field(table, parameters, flags):
    """The covariance of the field between all rows."""
    points = table.filter(["x", "y", "z"]).to_numpy()
    if "lon" in table:
        lon, lat = np.radians(table["lon"]), np.radians(table["lat"])
        chords = 6371 * np.c_[np.cos(lon) * np.cos(lat), np.sin(lon) * np.cos(lat), np.sin(lat)]
        points = np.c_[chords, table["time"] * parameters["range"] / 2]
    distance = cdist(points, points)
    matrix = matern(distance, *(parameters[name] for name in ("variance", "range", "smoothness")))
    if "nested" in flags:
        matrix += matern(distance, 0.02, 0.05, 0.5)
    return matrix * np.equal.outer(*[table["year"].to_numpy()] * 2) if "year" in table else matrix


@pytest.mark.parametrize(
    "case", [survey_lines, clusters_with_a_tiny_nugget, wells_and_two_fields, tracks_on_the_sphere_in_time, replicates_and_repeated_stations]
)
def test_every_site_pair_and_region_has_its_variance(tmp_path, case):
    rng = np.random.default_rng(0)
    data, new, parameters, flags = case(rng)
    joint = field(pd.concat([data, new]), parameters, flags)
    factor = linalg.cholesky(joint[:ROWS, :ROWS] + parameters["nugget"] * np.eye(ROWS), lower=True)
    white, between = rng.normal(size=ROWS), linalg.solve_triangular(factor, joint[:ROWS, ROWS:], lower=True)
    exact = joint[ROWS:, ROWS:] - between.T @ between
    data.assign(value=factor @ white).to_csv(tmp_path / "data.csv", index=False)
    new.to_csv(tmp_path / "new.csv", index=False)

    command = ["predict", tmp_path / "data.csv", "--at", tmp_path / "new.csv", "--no-intercept", *as_flags(parameters), *flags]
    found = printed(*command, "--draws", DRAWS, "--seed", 1, "--threads", 2, "--out", tmp_path / "out.csv")
    errors = pd.read_csv(tmp_path / "out.csv").filter(like="draw").to_numpy() - (between.T @ white)[:, None]
    drawn = errors @ errors.T / DRAWS

    # A region is the 5, 25 or 100 sites that are nearest to some site.
    ranks = cdist(*[new.iloc[:, :2]] * 2).argsort().argsort()
    regions = np.vstack([ranks < size for size in (5, 25, 100)]).astype(float)
    scale, pairs = np.outer(*[np.diag(exact) ** -0.5] * 2), np.triu_indices(PLACES, 1)

    def variances(matrix):
        standard = matrix * scale
        both = np.add.outer(*[np.diag(standard)] * 2)
        sums, differences = (both + 2 * standard)[pairs], (both - 2 * standard)[pairs]
        return {"sites": np.diag(matrix), "sums": sums, "differences": differences, "regions": (regions @ matrix * regions).sum(1)}

    low, high = stats.chi2.ppf(CHANCE, DRAWS) / DRAWS, stats.chi2.isf(CHANCE, DRAWS) / DRAWS
    for (name, ours), right in zip(variances(drawn).items(), variances(exact).values()):
        assert low < (ours / right).min() and (ours / right).max() < high, name
    assert "warnings" not in found


def test_copies_of_a_site_have_the_same_draws(tmp_path):
    """Halving the new sites parts some copies. A site with another covariate is no copy."""
    rng = np.random.default_rng(0)
    data = pd.DataFrame(rng.random((ROWS, 4)), columns=["x", "y", "height", "value"])
    places = pd.DataFrame(rng.random((200, 3)), columns=["x", "y", "height"])
    places = pd.concat([places, places[:1].assign(height=5)])
    data.to_csv(tmp_path / "data.csv", index=False)
    pd.concat([places] * 3).to_csv(tmp_path / "new.csv", index=False)

    command = ["predict", tmp_path / "data.csv", "--at", tmp_path / "new.csv", "--covariates", "height", *as_flags(SMOOTH)]
    printed(*command, "--draws", 10, "--seed", 1, "--threads", 2, "--out", tmp_path / "out.csv")
    draws = pd.read_csv(tmp_path / "out.csv").filter(like="draw").to_numpy().reshape(3, len(places), 10)
    assert (draws == draws[0]).all()
    assert len(np.unique(draws[0], axis=0)) == len(places)


def test_close_sites_differ_as_they_should_across_the_borders_of_groups(tmp_path):
    """Each group of new sites has its own regression. The steps along this line were up to ten times too large at their borders."""
    rng, parameters = np.random.default_rng(1), SMOOTH | {"range": 0.1, "nugget": 2}
    data, along = pd.DataFrame(rng.random((5000, 3)), columns=["x", "y", "value"]), np.linspace(0, 1, 6000)
    new = pd.DataFrame({"x": along, "y": 0.2 + along / 2})
    data.to_csv(tmp_path / "data.csv", index=False)
    new.to_csv(tmp_path / "new.csv", index=False)
    command = ["predict", tmp_path / "data.csv", "--at", tmp_path / "new.csv", "--no-intercept", *as_flags(parameters)]
    printed(*command, "--draws", 300, "--seed", 1, "--threads", 2, "--out", tmp_path / "out.csv")
    steps = np.diff(pd.read_csv(tmp_path / "out.csv").filter(like="draw").to_numpy(), axis=0).var(axis=1)

    def between(a, b):
        return matern(cdist(a[["x", "y"]], b[["x", "y"]]), 2, 0.1, 2.5)

    factor = linalg.cholesky(between(data, data) + 2 * np.eye(len(data)), lower=True)
    explained = (linalg.solve_triangular(factor, np.diff(between(data, new), axis=1), lower=True) ** 2).sum(axis=0)
    ratios = 299 * steps / (2 * (2 - between(new[:1], new[1:2]).item()) - explained)
    assert stats.chi2.ppf(CHANCE, 299) < ratios.min() and ratios.max() < stats.chi2.isf(CHANCE, 299)
