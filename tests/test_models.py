"""Known noise, replicates, nested, anisotropic and space-time models, alone and combined, against `dense_models`.

    pytest tests/test_models.py -s --model-cases 1600 --case-seed 7
"""

import io
import itertools
import json
import secrets
from concurrent.futures import ThreadPoolExecutor

import exact
import numpy as np
import pandas as pd
import pytest
from cluster import cholla, printed, refusal
from dense_gradient import inverse
from dense_models import Dense, matrix
from sklearn.gaussian_process import GaussianProcessRegressor, kernels

EXTENSIONS = ("nested", "anisotropic", "spacetime")
FEATURES = ("noise", "replicate", *EXTENSIONS)
MODELS = [*itertools.combinations(FEATURES, 1), *itertools.combinations(FEATURES, 2), FEATURES]
LAYOUTS = ("plane", "projected", "region", "globe", "space")
# Of the reference: in the log-likelihood, in a prediction over the field's deviation, and in standard errors.
OWN_ERRORS = 1e-13, 1e-13, 1e-5


def sites(rng, layout, n):
    """And about how wide they lie. Half of the time they are stations, with several rows each."""
    unit = rng.random((n, 3))
    if rng.random() < 0.5:
        unit = unit[rng.integers(n // 4, size=n)]
    x, y, z = unit.T
    columns, width = {
        "plane": ({"x": x, "y": y}, 1),
        "projected": ({"x": 5e5 + 2e3 * x, "y": 5.4e6 + 1e3 * y}, 2e3),
        "region": ({"lon": 174 + 12 * x, "lat": -52 + 9 * y}, 1e3),
        "globe": ({"lon": 360 * x - 180, "lat": np.degrees(np.arcsin(1.8 * y - 0.8))}, 2e4),
        "space": ({"x": x, "y": y, "z": z / 2}, 1),
    }[layout]
    return pd.DataFrame(columns), width


def draw(rng, features, layout, n):
    """Data from a model with these features, its parameters, and the fields of a request for it."""
    (table, width), size = sites(rng, layout, n), 10 ** rng.uniform(-3, 3)

    def within(least, most):
        return float(least * (most / least) ** rng.random())

    p = {"variance": size, "range": width * within(0.02, 0.3), "smoothness": within(0.3, 2.5), "nugget": size * within(1e-3, 0.5)}
    fields = {"covariance": ",".join(name for name in EXTENSIONS if name in features) or None}
    if "nested" in features:
        p |= {"variance2": size * within(0.1, 10), "range2": p["range"] * within(2, 20), "smoothness2": within(0.3, 2.5)}
    if "anisotropic" in features:
        p |= {"ratio": within(0.05, 0.9), "angle": rng.uniform(-180, 180)}
    if "spacetime" in features:
        table["time"] = 1.7e9 + 86400 * (rng.integers(12, size=n) if rng.random() < 0.5 else 12 * rng.random(n))
        p["time_range"] = 86400 * within(0.5, 20)
    if "noise" in features:
        table["noise"], fields["noise"] = size * 10 ** rng.uniform(-3, 1, n), "noise"
        p["nugget"] *= rng.random() < 0.7
    if "replicate" in features:
        table["day"], fields["replicate"] = 7.5 * rng.integers(rng.integers(2, 6), size=n), "day"
    return table, p, fields


def observe(rng, table, parameters):
    return table.assign(value=np.linalg.cholesky(matrix(table, parameters).astype(float)) @ rng.standard_normal(len(table)))


def compare(cluster, seed, index):
    """Each error of one case, over its bound."""
    rng, features = np.random.default_rng([seed, index]), MODELS[index % len(MODELS)]
    layout, n = LAYOUTS[index % len(LAYOUTS)], int(rng.integers(150, 450))
    table, parameters, fields = draw(rng, features, layout, n + 10)
    table, new = observe(rng, table[:n], parameters), pd.concat([table[n:], table[:2]])
    dense, fit, shares = Dense(table, parameters, new), cluster.new_fit(cluster.upload(table.to_csv(index=False))), {}
    gradient, information = dense.score()

    def evaluate(name, **options):
        answer = cluster.evaluate(fit, parameters, nodes=1 + index % 3, **fields, **options)
        assert answer["state"] == "saved", (seed, index, features, layout, options, answer["error"])
        shares[name] = abs(answer["loglik"] / dense.loglik - 1) / (answer["error_bound"] + OWN_ERRORS[0])
        return answer

    for name, options in {"cholesky": {"tile": 64}, "multiscale": {"method": "multiscale", "product": "far_field"}}.items():
        evaluate(name, **options)
        answer = evaluate(f"{name} with gradient", gradient=True, **options)
        error = np.array([answer["gradient"][name] for name in parameters]) - gradient
        bound = min(answer.get("gradient_error_bound") or np.inf, 0.01) + OWN_ERRORS[2]
        shares[f"{name} gradient"] = np.sqrt(error @ inverse(information) @ error) / bound
        found, sill = evaluate(f"{name} with kriging", predict=new.to_dict("list"), **options)["prediction"], dense.sigma.max()
        for part, expected, unit in ("mean", dense.means, sill**0.5), ("variance", dense.variances, sill):
            shares[f"{name} kriged {part}"] = abs(found[part] - expected).max() / (found[f"{part}_error_bound"] + OWN_ERRORS[1] * unit)
    assert all(share <= 1 for share in shares.values()), (seed, index, features, layout, shares)
    return shares


def test_every_model_and_pair_is_within_its_bounds(cluster, pytestconfig):
    seed, count = pytestconfig.getoption("--case-seed"), pytestconfig.getoption("--model-cases")
    seed = secrets.randbelow(10**6) if seed == "fresh" else int(seed)
    with ThreadPoolExecutor(4) as pool:
        shares = pd.DataFrame(pool.map(lambda index: compare(cluster, seed, index), range(count)))
    print(f"seed {seed}, {count} cases; the largest error over its bound:\n{shares.max().astype(float)}")


@pytest.mark.parametrize("smoothness", [0.5, 1.5])
def test_sites_that_differ_by_a_rounding_do_not_spoil_the_bound(cluster, smoothness):
    rng = np.random.default_rng(1)
    table = pd.DataFrame({"lon": rng.uniform(-3, 3, 400), "lat": rng.uniform(48, 52, 400), "day": np.arange(400) // 100})
    table.loc[:1, ["lon", "lat"]] = [[0.3, 50], [0.1 + 0.2, 50]]
    parameters = {"variance": 1, "range": 100, "smoothness": smoothness, "nugget": 0.01, "ratio": 0.3, "angle": 20}
    table = observe(rng, table, parameters)
    answer = cluster.evaluate(cluster.new_fit(cluster.upload(table.to_csv(index=False))), parameters, covariance="anisotropic", replicate="day")
    assert abs(answer["loglik"] / Dense(table, parameters).loglik - 1) <= answer["error_bound"] + OWN_ERRORS[0]


def test_sites_by_a_pole_that_the_model_cannot_tell_apart_are_refused(cluster):
    table = pd.DataFrame({"lon": [1e-80, np.nextafter(1e-80, 1)], "lat": np.nextafter(90, 0), "value": [1, -1]})
    fit, parameters = cluster.new_fit(cluster.upload(table.to_csv(index=False))), {"variance": 1, "smoothness": 0.001, "nugget": 0.1}
    assert cluster.evaluate(fit, parameters | {"range": 1e30})["state"] == "saved"
    assert cluster.evaluate(fit, parameters | {"range": 1e50})["error"]["code"] == "invalid_input"


@pytest.mark.parametrize("layout", ["projected", "region"])
@pytest.mark.parametrize("features", [("noise", "anisotropic"), ("replicate", "nested"), ("spacetime",)], ids=",".join)
def test_the_far_field_agrees_with_the_whole_factor(cluster, layout, features):
    """At this size most pairs of cells are interpolated, for the matrix and for each of its derivatives."""
    rng = np.random.default_rng(2)
    table, parameters, fields = draw(rng, features, layout, 5000)
    noise = parameters["nugget"] + table.get("noise", 0)
    table["value"] = np.sqrt(noise) * rng.standard_normal(len(table))
    fit = cluster.new_fit(cluster.upload(table.to_csv(index=False)))
    whole = cluster.evaluate(fit, parameters, gradient=True, precision="double", **fields)
    fast = cluster.evaluate(fit, parameters, gradient=True, method="multiscale", product="far_field", **fields)
    assert fast["report"]["method"] == "multiscale", fast["report"]["retries"]
    assert fast["loglik"] == pytest.approx(whole["loglik"], rel=fast["error_bound"] + whole["error_bound"])
    error = np.array([fast["gradient"][name] - whole["gradient"][name] for name in parameters])
    information = np.array([[whole["information"][a][b] for b in parameters] for a in parameters])
    size = np.sqrt(error @ inverse(information) @ error)
    print(features, layout, fast["report"]["product"], f"gradient off by {size:.1e}, bound {fast['gradient_error_bound']:.1e}")
    assert size <= fast["gradient_error_bound"] + whole["gradient_error_bound"] and size < 0.05


@pytest.mark.parametrize("noise", [2.0**-20, 2.0**-30, 2.0**-40])
def test_ill_conditioned_models_are_within_their_bounds(cluster, noise):
    """These need double-double. This model is a plain one in disguise, so the 30-digit reference applies."""
    rng = np.random.default_rng(8)
    table = pd.DataFrame(rng.random((500, 3)), columns=["x", "y", "time"]).assign(noise=noise)
    parameters = {"variance": 1, "range": 4, "smoothness": 3.5, "nugget": noise, "variance2": 0.5, "range2": 4, "smoothness2": 3.5}
    parameters |= {"ratio": 0.5, "angle": 90, "time_range": 16}
    table = observe(rng, table, parameters)
    fit = cluster.new_fit(cluster.upload(table.to_csv(index=False)))
    plain = {"variance": 1.5, "range": 4, "smoothness": 3.5, "nugget": 2 * noise}
    solution = exact.Solution(table[["x", "y", "time"]].to_numpy() * [2, 1, 0.25], False, table.value.to_numpy(), plain)
    answer = cluster.evaluate(fit, parameters, covariance=",".join(EXTENSIONS), noise="noise")
    print(f"error {solution.error(answer):.1e}, bound {answer['error_bound']:.1e}", answer["report"].get("retries"))
    assert solution.error(answer) <= answer["error_bound"]


def test_scikit_learn_agrees(cluster):
    rng = np.random.default_rng(6)
    table, parameters, fields = draw(rng, ("noise", "nested", "anisotropic"), "plane", 300)
    parameters |= {"angle": 0, "smoothness": 0.5, "smoothness2": 1.5}
    table = observe(rng, table, parameters)

    def field(k):
        along = parameters[f"range{k}"] * np.sqrt(2 * parameters[f"smoothness{k}"])
        return parameters[f"variance{k}"] * kernels.Matern([along, along * parameters["ratio"]], nu=parameters[f"smoothness{k}"])

    process = GaussianProcessRegressor(field("") + field("2"), alpha=table.noise.to_numpy() + parameters["nugget"], optimizer=None)
    expected = process.fit(table[["x", "y"]].to_numpy(), table.value).log_marginal_likelihood_value_
    answer = cluster.evaluate(cluster.new_fit(cluster.upload(table.to_csv(index=False))), parameters, **fields)
    assert answer["loglik"] == pytest.approx(expected, rel=1e-8)


def flags(parameters):
    return ["--with", ",".join(f"{name}={value!r}" for name, value in parameters.items())]


TRUTH = {"variance": 2.0, "range": 0.08, "smoothness": 1.0, "nugget": 0.1}
FURTHER = {
    "nested": {"range": 0.015, "variance2": 3.0, "range2": 0.15, "smoothness2": 1.5},
    "anisotropic": {"ratio": 0.3, "angle": 120.0},
    "spacetime": {"time_range": 0.3},
}


@pytest.mark.parametrize("features", [*MODELS[: len(FEATURES)], ("noise", "replicate", "anisotropic", "spacetime")], ids=",".join)
def test_a_fit_recovers_what_was_simulated(tmp_path, features):
    rng, n, data = np.random.default_rng(3), 2500, tmp_path / "data.csv"
    table = pd.DataFrame({"x": rng.random(n), "y": rng.random(n), "when": rng.random(n), "value": 0.0})
    table = table.assign(sd=rng.uniform(0, 0.6, n), day=rng.choice(["Mon", "Tue", "Wed"], n))
    truth = TRUTH | {name: value for feature in features for name, value in FURTHER.get(feature, {}).items()}
    columns = {"noise": ["--noise-sd", "sd"], "replicate": ["--replicate", "day"], "spacetime": ["--time", "when"]}
    model = ["--covariance", ",".join(name for name in features if name in FURTHER) or "matern"]
    model += [flag for feature in features for flag in columns.get(feature, [])]
    table.to_csv(data, index=False)
    drawn = cholla("simulate", "--like", data, "--seed", 1, *model, *flags(truth))
    table.assign(value=pd.read_csv(io.StringIO(drawn.stdout)).draw1).to_csv(data, index=False)

    fit = printed("fit", data, *model, "--fix", "smoothness2=1.5") if "nested" in features else printed("fit", data, *model)
    found = fit["uncertainty"]
    misses = {name: (estimate - truth[name]) / error for name, estimate, error in zip(found["names"], found["estimates"], found["standard_errors"])}
    print(features, fit["evaluations"], "evaluations; misses in standard errors:", misses)
    assert fit["converged"] and len(misses) >= len(truth) - 1 and max(map(abs, misses.values())) < 3.5

    (tmp_path / "fit.json").write_text(json.dumps(fit))
    assert printed("loglik", data, "--fit", tmp_path / "fit.json")["loglik"] == pytest.approx(fit["loglik"], rel=2e-8)
    table[:20].to_csv(tmp_path / "new.csv", index=False)
    printed("predict", data, "--fit", tmp_path / "fit.json", "--at", tmp_path / "new.csv", "--output", tmp_path / "map.csv")
    assert np.corrcoef(pd.read_csv(tmp_path / "map.csv")["mean"], pd.read_csv(data).value[:20])[0, 1] > 0.9


def test_mistakes_are_named(cluster):
    fit = cluster.new_fit(cluster.upload("x,y,value,v,day\n0,0,1,0.5,1\n0,0,2,-1,2\n1,0,3,1,1\n"))
    oblong = TRUTH | {"ratio": 1.5, "angle": 0}
    assert "at most 1" in str(refusal(cluster.submit, fit, oblong, covariance="anisotropic"))
    assert "nested, anisotropic, spacetime" in str(refusal(cluster.submit, fit, TRUTH, covariance="nested,round"))
    for words, parameters, fields in [
        ("row 2, column `v`", TRUTH, {"noise": "v"}),
        ("no column is named `time`", TRUTH | {"time_range": 1}, {"covariance": "spacetime"}),
        ("not a replicate that the data has", TRUTH, {"replicate": "day", "predict": {"x": [0], "y": [1], "day": [3]}}),
    ]:
        error = cluster.evaluate(fit, parameters, **fields)["error"]
        assert error["code"] == "invalid_input" and words in error["message"]
    # One site twice is no repeat, if it is in two replicates.
    assert cluster.evaluate(fit, TRUTH | {"nugget": 0}, replicate="day")["state"] == "saved"
