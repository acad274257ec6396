"""`cholla fit` against the maximum that SciPy finds with a dense likelihood."""

import json
from contextlib import ExitStack

import numpy as np
import pandas as pd
import pytest
import reference
from cluster import Cluster, cholla, history, metric, printed, wait_until
from scipy.linalg import solve_triangular
from scipy.optimize import minimize
from scipy.spatial.distance import pdist, squareform

SITES = 5000
KNOTS = 200_000


def dense(points, values, parameters):
    return reference.loglik(points, False, values, parameters)


def on_sphere(lon_lat):
    lon, lat = np.radians(lon_lat).T
    unit = np.column_stack([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)])
    return reference.EARTH_RADIUS_KM * unit


class DenseProfile:
    """The log-likelihood at its best variance, by log range, log smoothness and log(nugget / variance).

    A Bessel call for each entry would take most of the time, so the search reads the correlation from a fine
    table. The point that it ends on is evaluated without the table.
    """

    def __init__(self, points, values):
        self.points, self.values = points, values
        distances = pdist(points)
        self.repeats = np.flatnonzero(distances == 0)
        distances[self.repeats] = self.diameter = distances.max()
        logs = np.log(distances)
        self.knots = np.linspace(logs.min(), logs.max() + 1e-9, KNOTS)
        self.fraction, cell = np.modf((logs - self.knots[0]) / (self.knots[-1] - self.knots[0]) * (KNOTS - 1))
        self.cell = cell.astype(np.intp)

    def peak(self, x):
        """Returns the log-likelihood and the variance that gives it."""
        length, smoothness, ratio = np.exp(x)
        table = reference.correlation(np.exp(self.knots) / length, smoothness)
        table[table < 1e-30] = 0
        entries = table[self.cell] + self.fraction * np.diff(table)[self.cell]
        entries[self.repeats] = 1
        matrix = squareform(entries)
        np.fill_diagonal(matrix, 1 + ratio)
        if (lower := reference.factor(matrix)) is None:
            return -np.inf, np.nan
        white = solve_triangular(lower, self.values, lower=True, check_finite=False)
        n = len(white)
        variance = white @ white / n
        return -n / 2 * (np.log(2 * np.pi * variance) + 1) - np.log(lower.diagonal()).sum(), variance

    def maximum(self, start):
        bounds = np.log([(1e-6 * self.diameter, 100 * self.diameter), (0.05, 10), (1e-8, 1e3)])
        options = {"initial_tr_radius": 0.3, "final_tr_radius": 1e-3, "maxfev": 400}
        x = minimize(lambda x: -self.peak(x)[0], np.log(start), method="COBYQA", bounds=bounds, options=options).x
        (length, smoothness, ratio), variance = np.exp(x), self.peak(x)[1]
        parameters = {"variance": variance, "range": length, "smoothness": smoothness, "nugget": ratio * variance}
        return dense(self.points, self.values, parameters)


def fit(*arguments):
    """With a zero mean, as the references here have."""
    return printed("fit", *arguments, "--no-intercept", timeout=1800)


def simulate(path, sites, *flags):
    assert cholla("simulate", "--sites", sites, "--seed", 1, "--output", path, *flags).returncode == 0
    table = np.loadtxt(path, delimiter=",", skiprows=1)
    return table[:, :2], table[:, 2]


def check(name, result, points, values, maximum):
    print(f"{name}: SciPy {maximum:.5f}, Cholla {result['loglik']:.5f} in {result['evaluations']} evaluations")
    assert result["converged"] and result["evaluations"] <= 15
    assert result["loglik"] == pytest.approx(dense(points, values, result["parameters"]), rel=1e-8)
    assert result["loglik"] > maximum - 0.01


def test_simulated_data_reach_scipys_maximum(tmp_path):
    points, values = simulate(tmp_path / "data.csv", SITES, "--case", "cities")
    result = fit(tmp_path / "data.csv", "--nodes", 2)
    check("cities", result, points, values, DenseProfile(points, values).maximum([0.05, 0.8, 0.1]))


def near_zero(path, target, *flags):
    """Writes data in such units that the fit with these flags ends at the target."""
    points, values = simulate(path, 300)
    values = values * np.exp((fit(path, *flags)["loglik"] - target) / len(values))
    pd.DataFrame({"x": points[:, 0], "y": points[:, 1], "value": values}).to_csv(path, index=False)
    return points, values


def test_a_loglik_near_zero_keeps_the_promise_under_a_hypothesis_too(tmp_path):
    points, values = near_zero(tmp_path / "data.csv", 0.01)
    result = fit(tmp_path / "data.csv", "--test", "smoothness=0.6", "--method", "multiscale")
    assert result["error_bound"] <= 1e-8 and result["aic"] == pytest.approx(8 - 2 * result["loglik"], rel=1e-12)
    for found in result, result["test"]:
        assert found["loglik"] == pytest.approx(dense(points, values, found["parameters"]), rel=1e-8)


def test_a_loglik_that_cannot_be_vouched_for_is_left_out(tmp_path):
    path, flags = tmp_path / "data.csv", ["--fix", "range=0.1,smoothness=0.5,nugget=0", "--precision", "double"]
    near_zero(path, 0, *flags)
    result = fit(path, *flags)
    assert result["converged"] and not {"loglik", "aic", "error_bound"} & set(result)
    assert "the log-likelihood is not given" in "".join(result["warnings"])
    shown = cholla("fit", path, "--no-intercept", *flags)
    assert shown.returncode == 0 and "variance" in shown.stdout and "log-likelihood" not in shown.stdout


def test_a_running_fit_shows_only_logliks_that_keep_the_promise(tmp_path):
    points, values = near_zero(tmp_path / "data.csv", 0.01)
    with Cluster(1, tmp_path / "cluster") as cluster:
        dataset, shown, seen = cluster.upload((tmp_path / "data.csv").read_text()), {"state": "running", "ended": 0}, []
        running = cluster.new_fit(dataset, optimize={"method": "multiscale", "test": {"smoothness": 0.6}})
        while shown["state"] == "running":
            shown = cluster.request("GET", f"/v1/fits/{running}?wait=20&ended={shown['ended']}")
            seen += [shown] * ("loglik" in shown)
    assert seen
    for shown in seen:
        assert shown["loglik"] == pytest.approx(dense(points, values, shown["parameters"]), rel=1e-8)


def test_real_data_reach_scipys_maximum(real_data, tmp_path):
    for path in real_data:
        # A repeated row makes the likelihood unbounded, and the model's mean is zero.
        table = pd.read_csv(path).drop_duplicates(["lon", "lat", "value"]).sample(SITES, random_state=1)
        table["value"] -= table["value"].mean()
        table.to_csv(tmp_path / "data.csv", index=False)
        result = fit(tmp_path / "data.csv")
        points, values = on_sphere(table[["lon", "lat"]].to_numpy()), table["value"].to_numpy()
        profile, found = DenseProfile(points, values), result["parameters"]
        ratio = np.clip(found["nugget"] / found["variance"], 1e-8, 1e3)
        starts = [[profile.diameter / 10, 0.5, 0.1], [found["range"], found["smoothness"], ratio]]
        check(path.name, result, points, values, max(map(profile.maximum, starts)))


def test_fixed_parameters_stay_fixed(tmp_path):
    points, values = simulate(tmp_path / "data.csv", 600)
    result = fit(tmp_path / "data.csv", "--fix", "smoothness=0.5,nugget=0.05")
    assert (result["parameters"]["smoothness"], result["parameters"]["nugget"]) == (0.5, 0.05)
    for name in "variance", "range":
        for factor in 0.98, 1.02:
            beside = result["parameters"] | {name: factor * result["parameters"][name]}
            assert dense(points, values, beside) < result["loglik"]


def test_an_estimate_on_a_bound_is_flagged(tmp_path):
    points, _ = simulate(tmp_path / "data.csv", 400)
    noiseless = pd.DataFrame({"x": points[:, 0], "y": points[:, 1], "value": np.sin(3 * points).sum(axis=1)})
    noiseless.to_csv(tmp_path / "data.csv", index=False)
    warnings = fit(tmp_path / "data.csv")["warnings"]
    assert any("bound" in warning or "refused" in warning for warning in warnings)


def test_a_maximum_near_zero_is_reached(tmp_path):
    points, values = simulate(tmp_path / "data.csv", 600)
    values = values * np.exp(fit(tmp_path / "data.csv")["loglik"] / len(values))
    pd.DataFrame({"x": points[:, 0], "y": points[:, 1], "value": values}).to_csv(tmp_path / "zero.csv", index=False)
    result = fit(tmp_path / "zero.csv")
    assert result["converged"] and abs(result["loglik"]) < 0.01


def test_a_takeover_on_another_cpu_repeats_no_evaluation(tmp_path):
    """The warm start rounds differently there, so the new driver must take the first model from the ledger."""
    simulate(tmp_path / "data.csv", 1500)
    with Cluster(1, tmp_path / "cluster") as cluster:
        search = {"tile": 32, "intervals": ["variance", "range", "smoothness"], "level": 0.9999}
        fit = cluster.new_fit(cluster.upload((tmp_path / "data.csv").read_text()), optimize=search)
        assert cluster.request("GET", f"/v1/fits/{fit}?wait=60&ended=0")["state"] == "running"
        cluster.kill(0)
        cluster.nodes[0]["command"][:0] = ["env", "CHOLLA_KERNELS=portable"]
        cluster.start(0)
        cluster.await_ready(0)
        assert cluster.request("GET", f"/v1/fits/{fit}?wait=80")["converged"]
        points = np.log([list(evaluation["parameters"].values()) for evaluation in history(cluster, fit)])
        assert pdist(points).min() > 1e-5


def test_a_gang_finds_the_same_start_as_one_node_whatever_becomes_of_the_helpers(tmp_path):
    simulate(tmp_path / "data.csv", 40_000)

    def start(cluster, meanwhile=lambda: None):
        fit = cluster.new_fit(cluster.upload((tmp_path / "data.csv").read_text()), optimize={"mean": {}})
        meanwhile()
        first = wait_until(lambda: history(cluster, fit), "the first evaluation")[0]
        cluster.request("POST", f"/v1/fits/{fit}/cancel")
        return first["parameters"]

    with Cluster(1, tmp_path / "one") as cluster:
        alone = start(cluster)
    with Cluster(5, tmp_path / "five") as cluster, ExitStack() as afterwards:

        def helpers():
            return [node for node in range(1, 5) if metric(cluster, "errands_total", node)]

        def lose_two_helpers():
            wait_until(lambda: len(helpers()) > 1, "two nodes to help")
            killed, paused, *_ = helpers()
            cluster.kill(killed)
            cluster.pause(paused)
            afterwards.callback(cluster.resume, paused)

        wait_until(lambda: metric(cluster, "cluster_can_lose_nodes") >= 2, "five voters")
        assert start(cluster, lose_two_helpers) == alone


def test_a_large_fit_and_its_prediction_are_multiscale(cluster, tmp_path):
    data, saved = tmp_path / "data.csv", tmp_path / "fit.json"
    simulate(data, 6000)

    def methods(*arguments):
        done = cholla(*arguments, "--server", cluster.urls[0], "--json", env={"CHOLLA_TOKEN": cluster.token})
        assert done.returncode == 0, done.stderr
        saved.write_text(done.stdout)
        last = cluster.request("GET", "/v1/fits")["fits"][-1]["id"]
        return {row.split(",")[-2] for row in cluster.request("GET", f"/v1/fits/{last}/history").splitlines()[1:]}

    assert methods("fit", data, "--max-evaluations", 2, "--method", "cholesky") == {"cholesky"}
    assert methods("fit", data, "--max-evaluations", 2) == {"multiscale"}
    assert methods("predict", data, "--fit", saved, "--grid", 3) == {"multiscale"}
    for flags, method in ((), "multiscale"), (("--method", "cholesky"), "cholesky"):
        assert json.loads(cholla("plan", data, "--nodes", 2, *flags, "--json").stdout)["method"] == method
