"""Smooth panels with next to no noise, which need double-double, against dense algebra to 45 digits."""

import decimal
from decimal import Decimal

import maps
import numpy as np
import pandas as pd
import pytest

exactly = np.vectorize(lambda number: Decimal(float(number)), otypes=[object])


@pytest.fixture(autouse=True)
def many_digits():
    with decimal.localcontext(prec=45):
        yield


def between(a, b, point):
    """The smoothness is 2.5, and any angle 90 degrees."""
    p = {name: Decimal(float(value)) for name, value in point.items()}
    x, y, lag = (abs(np.subtract.outer(exactly(a[name]), exactly(b[name]))) for name in ("x", "y", "time"))
    r = np.sqrt((x / p.get("ratio", 1)) ** 2 + y**2) / p["range"]
    total = (
        (1 + r + r**2 / 3) * np.exp(-r) * (p["variance"] * np.exp(-lag / p["time_range"]) + p.get("static_variance", 0))
    )
    if "drift_range" in p:
        total += np.where(r == 0, p["effect_variance"] + p["drift_variance"] * np.exp(-lag / p["drift_range"]), 0)
    if "scale2" in p:
        across = p["scale2"] * p["correlation"]
        total *= np.array([[1, across], [across, p["scale2"] ** 2]])[np.ix_(a.kind - 1, b.kind - 1)]
    return np.where(np.equal.outer(a.day.to_numpy(), b.day.to_numpy()), total, Decimal(0))


def whitener(rows, point):
    """The inverse of the Cholesky factor."""
    noise = exactly(np.where(rows.kind == 2, point.get("nugget2", 0), point["nugget"])) + exactly(rows.noise)
    both = np.hstack([between(rows, rows, point) + np.diag(noise), exactly(np.eye(len(rows)))])
    for k in range(len(rows)):
        band = slice(k, len(rows) + k + 1)
        both[k, band] -= both[:k, k] @ both[:k, band] if k else 0
        both[k, band] /= both[k, k].sqrt()
    return both[:, len(rows) :]


def loglik(inverse, rows):
    white = inverse @ exactly(rows.value)
    return (
        sum(pivot.ln() for pivot in inverse.diagonal()) - white @ white / 2 - Decimal(len(rows) * np.log(2 * np.pi) / 2)
    )


def drawn(seed):
    """Rows with gaps, new rows, parameters, and the fields of a request."""
    rng = np.random.default_rng(seed)
    is_network, has_days, is_stretched, has_two, has_noise = rng.random(5) < 0.4
    faint = 10 ** rng.uniform(-15, -7)
    sites = pd.DataFrame(rng.random((rng.integers(5, 20), 2)), columns=["x", "y"])
    times = pd.DataFrame({"time": 1e3 * rng.random() + rng.exponential(size=120 // len(sites)).cumsum()})
    rows = sites.merge(times, how="cross").sample(frac=1, random_state=rng)
    rows = rows.assign(
        day=rng.integers(1 + has_days, size=len(rows)), kind=1 + rng.integers(1 + has_two, size=len(rows))
    )
    rows["noise"] = faint * rng.random(len(rows)) * (has_noise and not has_two)
    point = {
        "variance": 3,
        "range": 10 ** rng.uniform(0.5, 2),
        "smoothness": 2.5,
        "time_range": 10 ** rng.uniform(1, 3),
    }
    point["nugget"], fields = faint * (rng.random() < 0.8), {"covariance": "network" if is_network else "separable"}
    if is_network:
        point |= {"static_variance": 0.7, "effect_variance": faint, "drift_variance": 10 * faint, "drift_range": 7}
    if is_stretched:
        point, fields["covariance"] = point | {"ratio": 0.3, "angle": 90}, fields["covariance"] + ",anisotropic"
    if has_two:
        point |= {"scale2": 0.3, "correlation": -0.7, "nugget2": faint / 10}
        fields |= {"covariance": fields["covariance"] + ",bivariate", "nugget_by": "kind"}
    fields |= {"replicate": "day"} if has_days else {}
    fields |= {"noise": "noise"} if rows.noise.any() else {}
    rows["value"] = np.sin((rows.x + 2 * rows.y) / point["range"]) * np.cos(rows.time / point["time_range"]) / rows.kind
    rows["value"] += np.sqrt(point["nugget"]) * rng.standard_normal(len(rows))
    return rows[12:], rows[:12].assign(x=lambda it: it.x + [0, 0.1] * 6), point, fields


def opened(cluster, rows):
    return cluster.new_fit(cluster.upload(rows.to_csv(index=False)))


def compare_loglik(cluster, seed):
    """Gives the number of attempts before the one that passed."""
    rows, _, point, fields = drawn(seed)
    answer = cluster.evaluate(opened(cluster, rows), point, **fields)
    assert answer["state"] == "saved", (seed, answer["error"])
    assert abs(answer["loglik"] / float(loglik(whitener(rows, point), rows)) - 1) <= answer["error_bound"], seed
    return len(answer["report"]["retries"])


def compare_queries(cluster, seed):
    """Gives those that were answered. The others must be refused as `inaccurate`."""
    rows, new, point, fields = drawn(seed)
    fit, inverse, values, answered = opened(cluster, rows), whitener(rows, point), exactly(rows.value), []
    white, crossed, precisions = inverse @ values, inverse @ between(rows, new, point), (inverse**2).sum(axis=0)
    for name, places, means, variances in [
        ("map", new, white @ crossed, between(new, new, point).diagonal() - (crossed**2).sum(axis=0)),
        ("left out", None, values - white @ inverse / precisions, 1 / precisions),
    ]:
        answer, found = maps.run(cluster, fit, point, places, **fields)
        if found is None:
            assert answer["error"]["code"] == "inaccurate", (seed, answer["error"])
            continue
        answered.append(name)
        for column, truth in ("mean", means), ("variance", variances):
            assert abs(exactly(found[column]) - truth).max() <= answer["prediction"][f"{column}_error_bound"], (
                seed,
                name,
            )
    return answered


def excess_of_variances(cluster, seed, **options):
    """By how much a map's are too large at most, as a share of the field's."""
    rows, new, point, fields = drawn(seed)
    crossed = whitener(rows, point) @ between(rows, new, point)
    answer, found = maps.run(cluster, opened(cluster, rows), point, new, **fields, **options)
    assert found is not None, (seed, answer["error"])
    excess = exactly(found["variance"]) - between(new, new, point).diagonal() + (crossed**2).sum(axis=0)
    assert excess.min() >= 0, seed
    return float(excess.max()) / point["variance"]


def test_the_likelihood_is_answered_within_its_bound(cluster):
    assert {compare_loglik(cluster, seed) for seed in range(24)} >= {1, 2}


def test_maps_and_rows_that_are_left_out_are_within_their_bounds(cluster):
    answered = [name for seed in range(24) for name in compare_queries(cluster, seed)]
    assert min(answered.count("map"), answered.count("left out")) >= 8


def test_a_small_map_is_answered_with_variances_that_are_close(cluster):
    assert max(excess_of_variances(cluster, seed) for seed in range(10)) < 3e-7


def test_draws_leave_the_variances_as_close(cluster):
    assert max(excess_of_variances(cluster, seed, draws=2) for seed in range(10)) < 3e-7


def test_a_large_map_has_variances_that_are_close(cluster):
    """The field has no memory here, so the stations of one time give the exact answer."""
    rng = np.random.default_rng(0)
    point = {"variance": 3, "range": 30, "smoothness": 2.5, "time_range": 1e-3, "nugget": 3e-8}
    first, new = (pd.DataFrame(rng.random((count, 2)), columns=["x", "y"]) for count in (60, 4000))
    first, new = (it.assign(time=0, day=0, kind=1, noise=0, value=np.sin(it.x / 30)) for it in (first, new))
    rows = pd.concat([first.assign(time=time) for time in range(700)])
    answer, found = maps.run(cluster, opened(cluster, rows), point, new, covariance="separable")
    assert found is not None, answer["error"]
    crossed = whitener(first, point) @ between(first, new[:50], point)
    excess = exactly(found["variance"][:50]) - 3 + (crossed**2).sum(axis=0)
    assert 0 <= excess.min() <= excess.max() < 1e-7
