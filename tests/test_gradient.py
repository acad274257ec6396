"""The gradient and the information, by both methods, against those from the whole inverse.

    pytest tests/test_gradient.py -s --gradient-cases 300 --case-seed 7
"""

import secrets
from concurrent.futures import ThreadPoolExecutor

import cases
import dense_models
import numpy as np
import pandas as pd
import pytest
import test_models
from cluster import as_flags, printed, refusal
from dense_gradient import NAMES, centred_matrices, inverse, matrices, probes_deviations, sums_of, whiten

# What the reference's own derivatives may be off by, in standard errors.
REFERENCE_ERROR = 1e-5
# A gradient is good to this many standard errors. Far from the maximum, where it is long, it is good to this share of itself.
GRADIENT_ERROR, GRADIENT_SHARE = 0.01, 1e-4
# A standard error may be off by this many of the deviations that its probes have.
DEVIATIONS = 4
# With the same probes, the two products may differ by this share of a standard error.
BETWEEN_PRODUCTS = 0.02
POINT = {"variance": 1.5, "range": 0.2, "smoothness": 0.8, "nugget": 0.1}


def plain(seed, index, rng):
    """A case's name, its file, its parameters, further fields, its matrix with the derivatives, its values and a coordinate."""
    case = cases.make("varied", seed, index)
    dense = lambda: matrices(*case.sites, case.parameters)
    return str(case), case.csv(), case.parameters, {"tile": case.tile}, dense, case.values, (case.axes[0], case.coordinates[:, 0])


def rich(seed, index, rng):
    """The same for the other covariances. In some a field is weak, or its range is far beyond the sites."""
    features = [(), *test_models.MODELS][rng.integers(1 + len(test_models.MODELS))]
    layout = test_models.LAYOUTS[index % len(test_models.LAYOUTS)]
    table, parameters, fields = test_models.draw(rng, features, layout, int(rng.integers(400, 700)))
    field = "2" * ("nested" in features)
    if rng.random() < 0.4:
        name, factor = [("variance", 10 ** -rng.uniform(2, 6)), ("range", 10 ** rng.uniform(1, 3))][rng.integers(2)]
        parameters[name + field] *= factor
    table = test_models.observe(rng, table, parameters)
    dense = lambda: (dense_models.matrix(table, parameters).astype(float), list(dense_models.derivatives(table, parameters)))
    name, axis = f"{seed}/{index}: {layout}, {features}, {len(table)} rows, {parameters}", table.columns[0]
    return name, table.to_csv(index=False), parameters, fields, dense, table.value.to_numpy(), (axis, table[axis].to_numpy())


def standard_errors(answer, names):
    return np.sqrt(inverse(np.array([[answer["information"][a][b] for b in names] for a in names])).diagonal())


def compare(cluster, make, seed, index, way=None):
    """The gradient's error, bound and length in standard errors, and how far those are off at worst."""
    way = way if way is not None else index // 8 % 4 if make is plain else index % 4
    rng = np.random.default_rng([seed, index, 2])
    case, csv, parameters, fields, dense, values, (axis, along) = make(seed, index, rng)
    n, mean, design = len(values), None, None
    if n < 100:
        return None
    if rng.random() < 2 / 3:
        mean = {"covariates": [axis] * (rng.random() < 0.5), "reml": bool(rng.random() < 0.5)}
        design = np.column_stack([np.ones(n)] + [along - along.mean()] * len(mean["covariates"]))
    fit = cluster.new_fit(cluster.upload(csv))
    fields |= {"method": "multiscale" if way else "cholesky", "nodes": 1 + index % 3, "mean": mean, "gradient": True}
    answer = cluster.evaluate(fit, parameters, **fields, product="far_field" if way >= 2 else None)
    if answer["state"] != "saved":
        # The last resort, double-double, gives a gradient only for few rows.
        assert answer["error"]["code"] in ("inaccurate", "not_positive_definite"), f"{case}: {answer['error']}"
        print("refused", case)
        return None
    whitened, white = whiten(*dense(), values, design, mean and mean["reml"])
    forms, traces, information = sums_of(whitened, white)
    gradient, lengths = (forms - traces) / 2, np.sqrt(information.diagonal())
    if not lengths.all() or np.linalg.cond(information / np.outer(lengths, lengths)) > 1e12:
        print("no standard errors exist", case)
        return None
    assert "gradient_error_bound" in answer, case
    error = np.array([answer["gradient"][name] for name in parameters]) - gradient
    found = {
        "method": answer["report"]["method"],
        "error": np.sqrt(error @ inverse(information) @ error),
        "bound": answer["gradient_error_bound"],
        "length": np.sqrt(gradient @ inverse(information) @ gradient),
        "has_information": "information" in answer,
        "withheld": "information_withheld" in answer,
        "between": 0.0,
    }
    if found["withheld"]:
        assert "cannot estimate it well enough" in answer["information_withheld"], case
    else:
        ratios = standard_errors(answer, parameters) / np.sqrt(inverse(information).diagonal())
        found["off"] = abs(ratios - 1).max()
        found["deviations"] = max(abs(np.log(ratios)) / probes_deviations(whitened, information))
    if answer["report"]["product"] == "far_field" and not found["withheld"]:
        twin = cluster.evaluate(fit, parameters, **fields, product="every_entry")
        found["withheld"] = "information_withheld" in twin
        if "information" in twin and twin["report"]["attempts"] == answer["report"]["attempts"] == 1:
            found["between"] = abs(standard_errors(answer, parameters) / standard_errors(twin, parameters) - 1).max()
    figures = " ".join(f"{name} {value:.2g}" for name, value in list(found.items())[1:])
    print(f"{figures} {found['method']} {answer['report']['product']} {mean} {case}")
    return found


@pytest.mark.parametrize("make", [plain, rich])
def test_gradients_are_within_their_bounds(cluster, pytestconfig, make):
    seed, count = pytestconfig.getoption("--case-seed"), pytestconfig.getoption("--gradient-cases")
    seed, count = secrets.randbelow(10**6) if seed == "fresh" else int(seed), count if make is plain else count // 2
    with ThreadPoolExecutor(4) as pool:
        found = pd.DataFrame([each for each in pool.map(lambda index: compare(cluster, make, seed, index), range(count)) if each])
    assert len(found) > 0.6 * count
    print(f"seed {seed}, {len(found)} of {count} cases; at most:\n{found.groupby('method').max()}")
    assert (found.error <= found.bound + REFERENCE_ERROR).all()
    # The usual cases need no allowance for a long gradient, though some others do.
    is_usual = seed == 1 and count <= 32
    share = 0 if is_usual else GRADIENT_SHARE
    assert (found.error < np.maximum(GRADIENT_ERROR, share * found.length)).all()
    assert found.withheld.sum() <= (0 if is_usual else 1 + count // 10)
    found = found[found.has_information]
    # The information is an estimate from random probes. No standard error is off by more than they explain, and most by far less.
    assert (found.deviations < DEVIATIONS).all() and (found.between < BETWEEN_PRODUCTS).all()
    assert found.off.median() < 0.05 and found.off.quantile(0.75) < 0.1


def test_the_gradient_on_few_sites_has_a_margin(cluster):
    """It was 0.017 standard errors off, by the multiscale method."""
    assert compare(cluster, plain, 7, 44)["error"] < GRADIENT_ERROR


def test_reml_takes_the_mean_out_of_a_field_that_is_nearly_constant(cluster):
    """The second field's range is many times the sites' width. Its standard errors were a twentieth of the right ones."""
    assert compare(cluster, rich, 502319, 107)["off"] < 0.1


def test_the_far_field_tells_apart_the_derivatives_of_a_nearly_constant_field(cluster):
    """The second field's range is thirty times the sites' width. A standard error was 87% off."""
    found = compare(cluster, rich, 568305, 31)
    assert found["between"] < BETWEEN_PRODUCTS and found["deviations"] < DEVIATIONS and found["error"] <= found["bound"]


@pytest.mark.parametrize("way", [0, 1, 2], ids=["whole factor", "every entry", "far field"])
def test_the_gradient_by_a_nearly_constant_field_is_sharp(cluster, way):
    """Under REML it was off by 10 to 23 standard errors."""
    assert compare(cluster, rich, 568305, 31, way)["error"] < GRADIENT_ERROR


def test_the_multiscale_method_keeps_the_mean_out_of_the_information(cluster):
    """With so many sites its factor is far from exact, and a nearly constant field magnifies what is left of the mean."""
    rng, parameters = np.random.default_rng(71), POINT | {"variance2": 0.1, "range2": 30, "smoothness2": 1.5}
    table = pd.DataFrame({"x": rng.random(4000), "y": rng.random(4000), "value": 0.3 * rng.standard_normal(4000)})
    fit, fields = cluster.new_fit(cluster.upload(table.to_csv(index=False))), {"covariance": "nested", "mean": {"reml": True}}
    ways = {"precision": "double"}, {"method": "multiscale"}
    whole, found = (standard_errors(cluster.evaluate(fit, parameters, gradient=True, **fields, **way), parameters) for way in ways)
    assert found == pytest.approx(whole, rel=0.15)


BY_EACH = pytest.mark.parametrize("way", [{"precision": "double"}, {"method": "cholesky"}, {"method": "multiscale"}], ids=str)


def near_rounding(cluster, parameters, way, reml):
    """An answer, the largest error of a derivative in that parameter's own standard errors, and the right information."""
    table = pd.DataFrame(np.random.default_rng(1).random((1000, 3)) - [0, 0, 0.5], columns=["x", "y", "value"])
    fit = cluster.new_fit(cluster.upload(table.to_csv(index=False)))
    answer = cluster.evaluate(fit, parameters, gradient=True, mean={"reml": True} if reml else None, **way)
    points, values = table[["x", "y"]].to_numpy(), table.value.to_numpy()
    dense = centred_matrices(points, parameters) if reml else matrices(points, False, parameters)
    whitened, white = whiten(*dense, values, np.ones((len(values), 1)) if reml else None, reml)
    forms, traces, information = sums_of(whitened, white)
    errors = np.array([answer["gradient"][name] for name in NAMES]) - (forms - traces) / 2
    return answer, abs(errors / np.sqrt(information.diagonal())).max(), information


@BY_EACH
def test_a_field_that_is_all_but_constant_has_a_right_gradient_and_no_standard_errors(cluster, way):
    """They were a small part of the right ones."""
    answer, error, _ = near_rounding(cluster, POINT | {"range": 1e5, "smoothness": 1.4}, way, reml=True)
    assert error < GRADIENT_ERROR and "gradient_error_bound" not in answer
    if "information" in answer:
        found = np.array([[answer["information"][a][b] for b in NAMES] for a in NAMES])
        assert np.linalg.eigvalsh(found / np.sqrt(np.outer(found.diagonal(), found.diagonal())))[0] < 1e-15, "it must be singular"
    else:
        assert "lost in rounding" in answer["information_withheld"]


def test_a_fit_withholds_standard_errors_that_are_lost_in_rounding(tmp_path):
    table = pd.DataFrame(np.random.default_rng(1).random((1000, 3)) - [0, 0, 0.5], columns=["x", "y", "value"])
    table.to_csv(data := tmp_path / "data.csv", index=False)
    fit = printed("fit", data, "--reml", "--nodes=1", "--fix=range=1e5,smoothness=1.4")
    assert not fit.get("uncertainty") and any("lost in rounding" in warning for warning in fit["warnings"]), fit


@pytest.mark.parametrize("known_noise", [False, True])
@pytest.mark.parametrize("stations", [4, 12, 28])
def test_the_information_of_a_few_stations_is_exact_under_reml(cluster, stations, known_noise):
    rng, parameters = np.random.default_rng(0), POINT | {"nugget": 0.001}
    table = pd.DataFrame(np.repeat(rng.random((stations, 2)), 6, axis=0), columns=["x", "y"])
    table = table.assign(**{name: rng.normal(size=len(table)) for name in ("a", "b", "c", "value")}, noise=rng.uniform(0, 0.01, len(table)))
    fit, noise = cluster.new_fit(cluster.upload(table.to_csv(index=False))), {"noise": "noise"} if known_noise else {}
    answer = cluster.evaluate(fit, parameters, gradient=True, mean={"covariates": list("abc"), "reml": True}, **noise)
    sigma, derivatives = matrices(table[["x", "y"]].to_numpy(), False, parameters)
    design = table[list("abc")].assign(one=1).to_numpy()
    right = sums_of(*whiten(sigma + np.diag(table.noise * known_noise), derivatives, table.value.to_numpy(), design, True))[2]
    found = np.array([[answer["information"][a][b] for b in NAMES] for a in NAMES])
    assert (abs(found - right) / np.sqrt(np.outer(right.diagonal(), right.diagonal()))).max() < 1e-4


@BY_EACH
def test_a_long_field_that_can_be_resolved_keeps_its_standard_errors(cluster, way):
    answer, error, information = near_rounding(cluster, POINT | {"range": 300, "smoothness": 1.4}, way, reml=True)
    assert error < GRADIENT_ERROR
    assert standard_errors(answer, NAMES) == pytest.approx(np.sqrt(inverse(information).diagonal()), rel=0.2)


@BY_EACH
def test_the_information_is_kept_for_values_far_beyond_the_models_scale(cluster, way):
    """It does not depend on the values, but was withheld as lost in rounding."""
    table = pd.DataFrame(np.random.default_rng(1).random((600, 3)) - [0, 0, 0.5], columns=["x", "y", "value"])
    fits = (cluster.new_fit(cluster.upload(table.assign(value=scale * table.value).to_csv(index=False))) for scale in (1, 1e7))
    near, far = (cluster.evaluate(fit, POINT, gradient=True, **way) for fit in fits)
    assert "information_withheld" not in far and "gradient_error_bound" in far
    assert standard_errors(far, NAMES) == pytest.approx(standard_errors(near, NAMES), rel=0.1)


@pytest.mark.parametrize("scale", [1e-6, 0])
def test_a_lost_information_is_withheld_for_small_values_too(cluster, scale):
    """A standard error was off by a factor of eleven."""
    table = pd.DataFrame(np.random.default_rng(1).random((600, 3)) - [0, 0, 0.5], columns=["x", "y", "value"])
    fit = cluster.new_fit(cluster.upload(table.assign(value=scale * table.value).to_csv(index=False)))
    answer = cluster.evaluate(fit, POINT | {"range": 3e4, "smoothness": 1.4}, gradient=True, mean={"reml": True}, precision="double")
    assert "information_withheld" in answer


@BY_EACH
def test_a_lost_information_is_withheld_if_the_mean_explains_the_values(cluster, way):
    """Their residual is then all rounding. A standard error was 300 times too small."""
    rng = np.random.default_rng(1)
    sites, _, height = rng.random((600, 2)), rng.normal(size=600), rng.normal(size=600)
    fit = cluster.new_fit(cluster.upload(pd.DataFrame(sites, columns=["x", "y"]).assign(h=height, value=1).to_csv(index=False)))
    answer = cluster.evaluate(fit, POINT | {"range": 1e5, "smoothness": 1.4}, gradient=True, mean={"reml": True, "covariates": ["h"]}, **way)
    assert "gradient_error_bound" not in answer


@BY_EACH
def test_a_field_below_the_nuggets_rounding_has_a_right_gradient(cluster, way):
    """The derivative by the variance was taken from the matrix less its nugget."""
    assert near_rounding(cluster, POINT | {"variance": 1e-17}, way, reml=False)[1] < GRADIENT_ERROR


SMALL_DERIVATIVES = {
    "weak": {"variance": 1e-7},
    "long": {"range": 1e4, "smoothness": 0.4},
    "weak and smooth": {"variance": 1e-4, "smoothness": 2.5},
    "weak and anisotropic": {"variance": 1e-6, "ratio": 0.3, "angle": 20},
    "weak second field": {"variance2": 1e-6, "range2": 0.05, "smoothness2": 1.5},
    "long second field": {"variance2": 1, "range2": 1e3, "smoothness2": 0.4},
}


@pytest.mark.parametrize("name", SMALL_DERIVATIVES)
def test_the_far_field_keeps_the_information_of_a_small_derivative(cluster, name):
    """Both products get the same probes, so they must agree far better than either does with the exact information."""
    rng, parameters = np.random.default_rng(1), POINT | SMALL_DERIVATIVES[name]
    table = pd.DataFrame({"x": rng.random(3000), "y": rng.random(3000), "value": 0.3 * rng.standard_normal(3000)})
    covariance = "nested" if "variance2" in parameters else "anisotropic" if "ratio" in parameters else None
    fit, fields = cluster.new_fit(cluster.upload(table.to_csv(index=False))), {"method": "multiscale", "covariance": covariance}
    far, every = (cluster.evaluate(fit, parameters, gradient=True, product=it, **fields) for it in ("far_field", "every_entry"))
    assert far["report"]["product"] == "far_field"
    assert standard_errors(far, parameters) == pytest.approx(standard_errors(every, parameters), rel=BETWEEN_PRODUCTS)


@pytest.fixture
def data(tmp_path):
    case = cases.make("varied", 1, 0)
    (tmp_path / "data.csv").write_text(case.csv())
    return tmp_path / "data.csv"


def test_asking_for_the_gradient_keeps_the_value(data):
    for method in "cholesky", "multiscale":
        plain, rich = (printed("loglik", data, *as_flags(POINT), "--method", method, *more) for more in ([], ["--gradient"]))
        assert "gradient" not in plain and tuple(rich["gradient"]) == NAMES
        assert plain["loglik"] == pytest.approx(rich["loglik"], rel=plain["error_bound"] + rich["error_bound"])


def test_some_derivatives_may_be_asked_for(cluster, data):
    fit = cluster.new_fit(cluster.upload(data.read_text()))
    whole, part = (cluster.evaluate(fit, POINT, gradient=by) for by in (True, ["nugget", "range"]))
    assert part["gradient"] == {name: whole["gradient"][name] for name in ("range", "nugget")}
    assert "gradient" not in cluster.evaluate(fit, POINT, gradient=False)
    for wrong in ["sill"], 1:
        assert refusal(cluster.submit, fit, POINT, gradient=wrong).status == 400
