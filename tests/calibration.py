"""Checks what the statistics mean, on data that are drawn from the very model that is then fitted or screened.

    .venv/bin/python tests/calibration.py inference --datasets 100 --seed 1000 [WORD...]
    .venv/bin/python tests/calibration.py peaks --datasets 300
    .venv/bin/python tests/calibration.py screening --datasets 100
    .venv/bin/python tests/calibration.py sensors --datasets 100
    .venv/bin/python tests/calibration.py anova --datasets 100
    .venv/bin/python tests/calibration.py sites --datasets 10        # these three are in `calibration_of_options.py`
    .venv/bin/python tests/calibration.py screenings --datasets 100
    .venv/bin/python tests/calibration.py terms --datasets 100

Each study counts events over its datasets, and prints a line of totals for each of its scenes.
`test_calibration.py` is the quick form.
"""

import argparse
import os
import subprocess
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import calibration_of_options
import dense_knots
import dense_models
import maps
import numpy as np
import pandas as pd
from cluster import Cluster, wait_until
from r_package import r_library
from reference import correlation
from regression import open_fit

FIELD = {"variance": 0.25, "range": 0.08, "smoothness": 0.5, "nugget": 0.05}
SECOND_FIELD = {"variance2": 1, "range2": 0.3, "smoothness2": 2.5}
SECOND_POLLUTANT = {"scale2": 1, "correlation": 0.6, "nugget2": 0.1}
LOGS = FIELD | {"shift": 5}
FUSION = FIELD | {"nugget2": 0.3, "slope_variance": 0.1, "slope_variance2": 0.2}
OF_FUSION = {"nugget_by": "kind", "slopes": ["height", "cheap"], "knots": 0.25}
# The logarithm of the scale is -0.005 (year - 2010)^2, and a constant.
SQUARE = {"scale_year": 20.1, "scale_square": -0.005}
IN_TIME = FIELD | {"range": 0.2, "time_range": 2, "effect_variance": 0.1}
NETWORK = IN_TIME | {"static_variance": 0.1, "drift_variance": 0.1, "drift_range": 4}


@dataclass
class Scene:
    """A model to draw from, and the parameter whose test and interval are counted."""

    truth: dict
    subject: str
    options: dict = field(default_factory=dict)
    sites: int = 250
    times: int = 1
    reml: bool = False
    levels: int = 1
    """Of a factor in the mean."""
    noises: tuple = ()
    """The known noise of the rows in turn. One of over a million only sets its rows aside, and is not drawn."""


def skewed(deviation):
    return LOGS | {"variance": deviation**2 / 1.1, "nugget": deviation**2 / 11}


SCENES = {
    "range": Scene(FIELD, "range"),
    "range_reml": Scene(FIELD, "range", reml=True, levels=24),
    "range_noise": Scene(FIELD, "range", noises=(0.01, 0.1, 0.01, 1e12)),
    "nugget_reml": Scene(FIELD, "nugget", reml=True, levels=24),
    "nugget_terms": Scene(FIELD, "nugget", levels=24),
    "ratio": Scene(FIELD | {"range": 0.15, "ratio": 0.4, "angle": 30}, "ratio", {"covariance": "anisotropic"}),
    "nested": Scene(FIELD | SECOND_FIELD, "variance", {"covariance": "nested"}),
    "replicates": Scene(FIELD, "range", {"replicate": "time"}, 50, 5),
    "nuggets": Scene(FIELD | {"nugget2": 0.3}, "nugget2", {"nugget_by": "kind"}),
    "fusion_nugget": Scene(FUSION, "nugget2", OF_FUSION, 400, reml=True),
    "fusion_slope": Scene(FUSION, "slope_variance", OF_FUSION, 400, reml=True),
    "fusion_bias": Scene(FUSION, "slope_variance2", OF_FUSION, 400),
    "fusion_no_bias": Scene(FUSION | {"slope_variance2": 0}, "slope_variance2", OF_FUSION, 400),
    "scale_square": Scene(FIELD | SQUARE, "scale_square", {"scale": ["year", "square"]}),
    "scale_year": Scene(FIELD | SQUARE, "scale_year", {"scale": ["year", "square"]}),
    "bivariate": Scene(FIELD | SECOND_POLLUTANT, "correlation", {"covariance": "bivariate", "nugget_by": "kind"}),
    "no_effects": Scene(FIELD | {"effect_variance": 0}, "effect_variance", {"effects": "group"}),
    "effects": Scene(FIELD | {"effect_variance": 0.2}, "effect_variance", {"effects": "group"}),
    "effects_reml": Scene(FIELD | {"effect_variance": 0.2}, "effect_variance", {"effects": "group"}, reml=True),
    "spacetime": Scene(IN_TIME, "time_range", {"covariance": "spacetime"}, 25, 10),
    "separable": Scene(IN_TIME, "time_range", {"covariance": "separable"}, 30, 15),
    "network": Scene(NETWORK, "range", {"covariance": "network"}, 30, 15, reml=True),
    "logs_range": Scene(LOGS, "range", reml=True),
    "shift": Scene(LOGS, "shift"),
    "shift_terms": Scene(LOGS, "shift", levels=24),
    "shift_reml": Scene(LOGS, "shift", reml=True, levels=24),
    "shift_noise": Scene(LOGS, "shift", noises=(0.001, 0.05, 0.2)),
    "shift_aside": Scene(LOGS, "shift", noises=(0.001, 0.001, 0.001, 1e12)),
    "shift_aside_reml": Scene(LOGS, "shift", reml=True, levels=11, noises=(0.001, 0.001, 0.001, 1e12)),
    "shift_separable_reml": Scene(IN_TIME | {"shift": 5}, "shift", {"covariance": "separable"}, 30, 15, True, 29),
    "shift_skewed_1": Scene(skewed(1), "shift", sites=100),
    "shift_skewed_2": Scene(skewed(2), "shift", sites=100),
    "shift_skewed_4": Scene(skewed(4), "shift", sites=100),
    "shift_skewed_4_few": Scene(skewed(4), "shift", sites=40),
}


def panel_values(rng, sites, times, truth):
    """A draw of `separable` or `network`, station by station."""
    lags = abs(np.subtract.outer(range(times), range(times)))
    shape = {"variance": 1, "range": truth["range"], "smoothness": truth["smoothness"]}
    in_space = dense_models.between(sites, sites, shape, correlation=correlation).astype(float)
    shared = truth["variance"] * np.exp(-lags / truth["time_range"]) + truth.get("static_variance", 0)
    own = truth.get("drift_variance", 0) * np.exp(-lags / truth.get("drift_range", 1))
    own += truth["effect_variance"] + truth["nugget"] * np.eye(times)
    field, rest = (rng.standard_normal((len(sites), times)) @ np.linalg.cholesky(it).T for it in (shared, own))
    return (np.linalg.cholesky(in_space + 1e-12 * np.eye(len(sites))) @ field + rest).ravel()


def drawn(rng, scene):
    """A table, and the options of its fit."""
    truth, sites = scene.truth, pd.DataFrame(rng.random((scene.sites, 2)), columns=["x", "y"])
    table = sites.merge(pd.DataFrame({"time": range(scene.times)}), how="cross")
    table["group"] = table.index // scene.times if scene.times > 1 else table.index % 20
    if scene.options.get("covariance") in ("separable", "network"):
        values = panel_values(rng, sites, scene.times, truth)
    else:
        sigma = dense_models.between(table, table, truth, correlation=correlation).astype(float)
        sigma += truth.get("effect_variance", 0) * np.equal.outer(*[table.group.to_numpy()] * 2)
        if "replicate" in scene.options:
            sigma *= np.equal.outer(*[table.time.to_numpy()] * 2)
        table["kind"] = 1 + table.index % 2
        sigma *= np.where(np.equal.outer(*[table.kind.to_numpy()] * 2), 1, truth.get("correlation", 1))
        if "slopes" in scene.options:
            table["height"], table["cheap"] = rng.standard_normal(len(table)), table.kind - 1
            sigma += dense_knots.between(table, table, truth, scene.options["knots"])
        nuggets = np.resize([truth["nugget"], truth.get("nugget2", truth["nugget"])], len(table))
        values = np.linalg.cholesky(sigma + np.diag(nuggets)) @ rng.standard_normal(len(table))
    if "scale" in scene.options:
        table["year"] = rng.integers(1995, 2026, len(table))
        table["square"] = table.year**2
        values *= np.exp(sum(truth[f"scale_{it}"] * (table[it] - table[it].mean()) for it in ("year", "square")))
    terms = {f"level{nth}": (table.index % scene.levels == nth).astype(int) for nth in range(1, scene.levels)}
    options = scene.options | {"mean": {"covariates": [*terms, *scene.options.get("slopes", [])], "reml": scene.reml}}
    if scene.noises:
        table["noise"], options["noise"] = np.resize(scene.noises, len(table)), "noise"
        values += np.where(table.noise < 1e6, table.noise, 0) ** 0.5 * rng.standard_normal(len(table))
    if "shift" in truth:
        values, options["transform"] = np.exp(3 + values) - truth["shift"], "log"
    return table.assign(value=values, **terms), options


def fitted(cluster, table, **options):
    fit = cluster.new_fit(cluster.upload(table.to_csv(index=False, float_format="%.17g")), optimize=options)

    def ended():
        state = cluster.request("GET", f"/v1/fits/{fit}?wait=20")
        return state["state"] != "running" and state

    state = wait_until(ended, "the fit", 900)
    # A row that is set aside may lack a logarithm at the others' shift. That refusal counts as untested.
    assert state["state"] == "done" or "set aside by its noise" in state["error"]["message"], state
    cluster.request("DELETE", f"/v1/fits/{fit}")
    return state


def inference(cluster, rng, scene):
    """A true hypothesis should be rejected, and a 95% interval should miss the truth, in one dataset of twenty."""
    (table, options), true = drawn(rng, scene), scene.truth[scene.subject]
    fixed = {name: value for name, value in scene.truth.items() if name.startswith("smoothness")}
    options |= {"fixed": fixed, "test": {scene.subject: true}, "intervals": [scene.subject]}
    fit = fitted(cluster, table, **options)
    lower, upper = ((fit.get("intervals") or [{}])[0].get(side) for side in ("lower", "upper"))
    return {
        "rejected": "test" in fit and fit["test"]["p_value"] < 0.05,
        "too_low": upper is not None and upper < true,
        "too_high": lower is not None and lower > true,
        "no_upper_end": upper is None,
        "untested": "test" not in fit,
    }


def peaks(cluster, rng, covariance):
    """A panel's fit should be as high as any from shuffled rows in other units, or from a start at the truth."""
    names = NETWORK if covariance == "network" else IN_TIME
    truth = {name: value * rng.lognormal(0, 0.9) for name, value in names.items()}
    truth["smoothness"] = float(rng.choice([0.5, 1.5]))
    sites, times = [(15, 40), (40, 20), (60, 7), (100, 10), (150, 14)][rng.integers(5)]
    table, options = drawn(rng, Scene(truth, "", {"covariance": covariance}, sites, times))
    units = pd.Series({"x": 1e3, "y": 1e3, "time": 24, "value": 10, "group": 1})
    other = table.sample(frac=1, random_state=rng) * units
    fit, shuffled = fitted(cluster, table, **options), fitted(cluster, other, **options)
    apart = shuffled["loglik"] + len(table) * np.log(10) - fit["loglik"]
    short = fitted(cluster, table, start=truth, **options)["loglik"] - fit["loglik"]
    return {
        "differs_when_shuffled": abs(apart) > 0.1,
        "below_a_start_at_the_truth": fit["converged"] and short > 0.1,
        "above_a_start_at_the_truth": short < -0.1,
        "unconverged": not fit["converged"],
    }


def screening(cluster, rng, shape):
    """One sound row in 16,000 should be flagged, and no stretch. So should a planted fault, and little beside it."""
    truth = NETWORK | {"nugget": 0.02, "range": 0.5, "drift_variance": 0.03, "drift_range": rng.choice([5, 20, 100])}
    truth = {name: float(value) for name, value in truth.items()}
    table, _ = drawn(rng, Scene(truth, "", {"covariance": "network"}, *shape))
    length = rng.integers(1, min(shape[1] // 3, 60) + 1)
    first = rng.integers(shape[1] - length + 1)
    is_faulty = (table.index >= first) & (table.index < first + length)

    def flagged(values):
        fit = open_fit(cluster, table.assign(value=values))
        evaluation, found = maps.run(cluster, fit, truth, covariance="network", mean={}, screen=4)
        cluster.request("DELETE", f"/v1/fits/{fit}")
        return found["flagged"].to_numpy(), "warnings" in evaluation["prediction"]

    (clean, _), (faulty, warns) = flagged(table.value), flagged(table.value + 3 * is_faulty)
    return {
        "rows": len(table),
        "sound_rows_flagged": (clean == 1).sum(),
        "sound_stretches_flagged": (clean > 1).any(),
        "faulty_rows": length,
        "faulty_rows_missed": (faulty[is_faulty] == 0).sum(),
        "flagged_beside_the_fault": ((faulty > 0) & (clean == 0) & ~is_faulty).sum(),
        "unsettled": warns,
    }


@dataclass
class Sensors:
    """A network whose first sensors are off in all their rows. Its field has a standard deviation of 10."""

    count: int
    faulty: int
    shift: float = 200
    mountains: int = 0
    """So many of the first sensors stand far above the others. The height is then in the mean."""
    is_fitted: bool = False
    heights: tuple = ()
    """Those of the mountains, unless they are drawn. The other sensors are then up to 300 m high."""
    is_curved: bool = False
    """Whether the mean is quadratic in the coordinates."""
    covariance: str = "network"


SENSORS = {
    **{f"{faulty}_of_{high}_mountains": Sensors(20, faulty, mountains=high) for faulty in (0, 1) for high in (2, 3, 5)},
    "1_of_3_mountains_fitted": Sensors(20, 1, mountains=3, is_fitted=True),
    **{f"2_of_14_by_{shift}_fitted": Sensors(14, 2, shift, is_fitted=True) for shift in (60, 100, 1000)},
    "0_of_14_fitted": Sensors(14, 0, is_fitted=True),
    **{f"{faulty}_above_a_hill": Sensors(20, faulty, mountains=2, heights=(2500, 600)) for faulty in (0, 1)},
    "1_below_a_mountain": Sensors(20, 1, mountains=2, heights=(600, 2500)),
    "1_above_a_hill_spacetime": Sensors(20, 1, mountains=2, heights=(2500, 600), covariance="spacetime"),
    **{f"{faulty}_of_24_curved": Sensors(24, faulty, is_curved=True) for faulty in (0, 3, 5)},
    "3_of_24_curved_by_40": Sensors(24, 3, 40, is_curved=True),
    "3_of_24_flat": Sensors(24, 3),
}


def sensors(cluster, rng, scene):
    """A sensor that is off in all its rows should be flagged, and no other."""
    truth = {"variance": 100, "range": 0.3, "smoothness": 0.5, "nugget": 9, "time_range": 3, "static_variance": 20}
    truth |= {"drift_variance": 5, "drift_range": 10, "effect_variance": 6}
    table, options = drawn(rng, Scene(truth, "", {"covariance": "network"}, scene.count, 30))
    heights = np.r_[rng.uniform(1000, 2500, scene.mountains), rng.uniform(0, 50, scene.count - scene.mountains)]
    if scene.heights:
        heights = np.r_[scene.heights, 6 * heights[scene.mountains :]]
    if scene.is_curved:
        terms = {"east": table.x, "north": table.y, "xx": table.x**2, "xy": table.x * table.y, "yy": table.y**2}
        table, options["mean"] = table.assign(**terms), {"covariates": list(terms)}
    if scene.covariance == "spacetime":
        options["covariance"], truth["effect_variance"] = "spacetime", 12
        truth = {name: value for name, value in truth.items() if not name.startswith(("static", "drift"))}
    if scene.mountains:
        table["height"], options["mean"] = heights[table.group], {"covariates": ["height"]}
        table["value"] += 0.05 * table.height
    table["value"] += scene.shift * (table.group < scene.faulty)
    point = fitted(cluster, table, **options)["parameters"] if scene.is_fitted else truth
    fit = open_fit(cluster, table)
    evaluation, found = maps.run(cluster, fit, point, screen=4, **options)
    cluster.request("DELETE", f"/v1/fits/{fit}")
    shares = (found["flagged"].to_numpy() > 0).reshape(scene.count, -1).mean(axis=1)
    is_unjust, warns = any(shares[scene.faulty :] > 0.1), "warnings" in evaluation["prediction"]
    return {
        "faulty_missed": any(shares[: scene.faulty] < 0.9),
        "sound_flagged": is_unjust,
        "and_no_warning": is_unjust and not warns,
        "warned": warns,
    }


@dataclass
class Factor:
    """A factor of 20 days or 20 stations, in a `spacetime` field with a variance of 1."""

    of_days: bool
    range: float
    time_range: float
    nugget: float = 0.25
    effect: float = 0
    """It is added to every other level."""
    arguments: str = "fixed = c(smoothness = 0.5)"
    rows: int = 8
    """Of each level."""


SITES_EFFECTS = {
    "fixed": "fixed = c(smoothness = 0.5, effect_variance = 0)",
    "named": "fixed = c(smoothness = 0.5), effects = ~station",
    "none": "fixed = c(smoothness = 0.5), effects = 'none'",
    "none_known_time_range": "fixed = c(smoothness = 0.5, time_range = time_range), effects = 'none'",
}
FACTORS = {
    "days_wide": Factor(True, 3, 0.3, 1),
    "days_middling": Factor(True, 0.5, 0.2, 1),
    "days_short": Factor(True, 0.05, 5),
    "days_effect": Factor(True, 0.05, 5, effect=1.5),
    **{
        f"stations_{field}_{name}": Factor(False, 0.05, lasts, effect=effect, arguments=arguments)
        for field, lasts, effect in [("lasting", 30, 0), ("middling", 4, 0), ("brief", 0.5, 0), ("effect", 0.5, 1.5)]
        for name, arguments in SITES_EFFECTS.items()
    },
    **{
        f"month_{field}": Factor(False, 0.05, lasts, effect=effect, arguments=SITES_EFFECTS["none"], rows=30)
        for field, lasts, effect in [("lasting", 100, 0), ("brief", 1, 0), ("effect", 1, 1.5)]
    },
}


def anova(cluster, rng, scene):
    """R's test of a factor without an effect should have a p-value under any level at most that often."""
    count = 20 * scene.rows
    level, place = np.divmod(np.arange(count), scene.rows)
    station, time = (np.arange(count), level) if scene.of_days else (level, place)
    table = pd.DataFrame(rng.random((count, 2))[station], columns=["x", "y"]).assign(time=time)
    truth = {"variance": 1, "range": scene.range, "smoothness": 0.5, "time_range": scene.time_range}
    sigma = dense_models.between(table, table, truth, correlation=correlation).astype(float)
    values = np.linalg.cholesky(sigma + scene.nugget * np.eye(count)) @ rng.standard_normal(count)
    table = table.assign(station=station, level=level, value=values + scene.effect * (level % 2))
    script = f"""options(warn = -1); time_range <- {scene.time_range}; rows <- read.csv(file("stdin"))
        fit <- cholla::cholla(value ~ factor(level), rows, covariance = "spacetime", {scene.arguments})
        cat(anova(fit)[1, 3]); cholla::cholla_delete(fit)"""
    variables = os.environ | {"R_LIBS": r_library(), "CHOLLA_SERVER": cluster.urls[0], "CHOLLA_TOKEN": cluster.token}
    text = subprocess.check_output(["Rscript", "-e", script], input=table.to_csv(index=False), env=variables, text=True)
    p = float(text.replace("NA", "nan"))
    return {"withheld": np.isnan(p)} | {f"under_{level}": p < level for level in (0.05, 0.01, 0.001, 1e-05)}


STUDIES = {
    "inference": (inference, SCENES),
    "peaks": (peaks, {name: name for name in ("network", "separable")}),
    "screening": (screening, {"30x60": (30, 60), "40x365": (40, 365), "100x20": (100, 20)}),
    "sensors": (sensors, SENSORS),
    "anova": (anova, FACTORS),
    **calibration_of_options.STUDIES,
}


def totals(cluster, study, scene, seeds):
    """The sums of what a study counts in one of its scenes, with a dataset for each seed."""
    count, scenes = STUDIES[study]
    sums = Counter()
    with ThreadPoolExecutor(2) as pool:
        for found in pool.map(lambda seed: count(cluster, np.random.default_rng(seed), scenes[scene]), seeds):
            sums.update({event: int(times) for event, times in found.items()})
    return dict(sums)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("study", choices=STUDIES)
    parser.add_argument("words", nargs="*", help="only the scenes whose names contain one of these")
    parser.add_argument("--datasets", type=int, default=100)
    parser.add_argument("--seed", type=int, default=1000)
    options = parser.parse_intermixed_args()
    seeds = range(options.seed, options.seed + options.datasets)
    for scene in STUDIES[options.study][1]:
        if any(word in scene for word in options.words or [""]):
            with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, flags=["--memory", "2GiB"]) as cluster:
                print(scene, f"of {len(seeds)}:", totals(cluster, options.study, scene, seeds), flush=True)


if __name__ == "__main__":
    main()
