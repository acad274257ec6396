"""The studies of `calibration.py` whose models have scales, slopes, kinds, effects and known noise."""

import os
import subprocess
from dataclasses import dataclass, field

import maps
import numpy as np
import pandas as pd
from dense_options import Dense
from r_package import r_library
from regression import open_fit

FIELD = {"variance": 1, "range": 40, "smoothness": 0.5, "nugget": 0.2}
IN_TIME = FIELD | {"time_range": 1}
SMOOTH = {"variance": 1, "range": 40, "smoothness": 1.5, "nugget": 0.03, "time_range": 10}
WEAK = FIELD | {"nugget": 15}


@dataclass
class Network:
    """Stations in a square of side 100, which measure on each of some days but for a share of gaps."""

    truth: dict
    options: dict = field(default_factory=dict)
    stations: int = 36
    days: int = 24
    gaps: float = 0.15
    term: str = "x"
    """The one that R tests."""

    def drawn(self, rng):
        """The dense model, whose table has values."""
        station, day = np.divmod(np.arange(self.stations * self.days), self.days)
        table = pd.DataFrame(100 * rng.random((self.stations, 2))[station], columns=["x", "y"])
        table = table.assign(
            station=station, time=day, day=day, week=day // 7, altitude=self.lasting(rng.gamma(1, 1, self.stations))
        )
        table["raster"] = self.lasting(rng.normal(size=self.stations)) + rng.normal(0, 0.5, len(table))
        table["cheap"], table["rare"] = (station % 5 > 0) * 1, (station < 5) * 1
        table["kind"], table["rare_kind"] = 2 - table.cheap, 1 + table.rare
        # One operator has a quarter of the stations, and the others one each.
        table["operator"] = np.where(station % 4 > 0, station, 0)
        table["firm"], table["of_firm"] = station % 8, rng.normal(size=8)[station % 8]
        table["noise"] = np.where((station % 3 == 0) & (day < 0.6 * self.days), 10 ** rng.uniform(0, 8, len(table)), 0)
        table = table[rng.random(len(table)) >= self.gaps].reset_index(drop=True)
        dense = Dense(table, **self.options)
        table["value"] = dense.simulate(self.truth, rng, 10)
        return dense

    def lasting(self, of_station):
        return np.repeat(of_station, self.days)

    def left_out(self, cluster, table, **request):
        options = {"covariance": "spacetime" if "time_range" in self.truth else "matern"} | self.options
        options["mean"] = {"covariates": [*options.pop("covariates", []), *options.get("slopes", [])]}
        fit = open_fit(cluster, table)
        evaluation = cluster.evaluate(fit, self.truth, **options, **request)
        assert evaluation["state"] == "saved", evaluation
        found = maps.rows(cluster, evaluation)
        cluster.request("DELETE", f"/v1/fits/{fit}")
        return found, "warnings" in evaluation["prediction"]


BIAS = {"slopes": ["cheap"], "knots": 15, "nugget_by": "kind"}
WEIGHT = {"slopes": ["raster"], "knots": 15}
SITES = {
    "bias": Network(SMOOTH | {"slope_variance": 4, "nugget2": 0.01}, BIAS, 45, 60),
    "effects": Network(SMOOTH | {"effect_variance": 4, "scale_altitude": 0.5}, {"scale": ["altitude"]}, 60, 60, 0),
    "weight": Network(SMOOTH | {"slope_variance": 30, "effect_variance": 1}, WEIGHT | {"effects": "operator"}, 45, 60),
    "visits": Network(
        FIELD | {"smoothness": 1.5, "nugget": 1e-5, "slope_variance": 10}, WEIGHT | {"method": "multiscale"}, 40, 6
    ),
}


def sites(cluster, rng, scene):
    """Each whole site that is left out should be within a tenth of a standard error of dense algebra."""
    dense = scene.drawn(rng)
    found, warns = scene.left_out(cluster, dense.table, leave_sites_out=True)
    mean, variance = dense.leave_out(scene.truth, dense.column("station"))
    return {
        "rows": len(mean),
        "means_off": (~(abs(found["mean"] - mean) <= 0.1 * variance**0.5)).sum(),
        "variances_off": (~(abs(found["variance"] / variance - 1) <= 0.1)).sum(),
        "warned": warns,
    }


SCREENINGS = {
    "bias": Network(IN_TIME | {"nugget": 1, "nugget2": 0.1, "slope_variance": 9}, BIAS, 60, 20),
    "weight": Network(IN_TIME | {"slope_variance": 4}, WEIGHT),
    "days": Network(IN_TIME | {"effect_variance": 4}, {"effects": "day"}),
    "weeks": Network(IN_TIME | {"effect_variance": 4}, {"effects": "week"}),
    "operators": Network(IN_TIME | {"effect_variance": 4}, {"effects": "operator"}),
    "noise": Network(IN_TIME, {"noise": "noise"}),
}


def screenings(cluster, rng, scene):
    """One sound row in 16,000 should be flagged, and no stretch. So should a whole sensor that is off by twelve exact
    standard errors, and such a stretch of another. The order of the rows should not matter."""
    dense = scene.drawn(rng)
    table, projector = dense.table, dense.projector(scene.truth)
    whole, partly = rng.choice(scene.stations, 2, replace=False)
    faults = [table.station == whole, (table.station == partly) & (table.day >= scene.days - 8)]
    faults = [it.to_numpy(float) for it in faults]
    faulty = table.assign(value=table.value + sum(12 * it / (it @ projector @ it) ** 0.5 for it in faults))

    def flagged(rows):
        found, warns = scene.left_out(cluster, rows, leave_one_out=True, screen=4)
        return pd.Series(found["flagged"].to_numpy(), rows.index).sort_index(), warns

    (clean, warns), (found, _), (shuffled, _) = map(flagged, [table, faulty, faulty.sample(frac=1, random_state=rng)])
    counts = (table.noise < 100) | ("noise" not in scene.options)
    return {
        "rows": len(table),
        "sound_rows_flagged": (clean == 1).sum(),
        "sound_stretches_flagged": (clean > 1).any(),
        "warned": warns,
        "faults_missed": sum((found[(it > 0) & counts] > 0).mean() < 0.7 for it in faults),
        "flagged_beside_the_faults": ((found > 0) & (clean == 0) & (sum(faults) == 0)).sum(),
        "differs_when_shuffled": not found.equals(shuffled),
    }


def survey(truth, options, term, stations=200):
    return Network(truth, options, stations, 1, 0, term)


SHORT = FIELD | {"range": 5, "nugget": 1}
TERMS = {
    "few_knots": survey(SHORT | {"slope_variance": 0.16}, {"slopes": ["raster"], "knots": 50}, "raster", 120),
    "more_knots": survey(SHORT | {"slope_variance": 0.16}, {"slopes": ["raster"], "knots": 20}, "raster"),
    "bias": survey(SHORT | {"slope_variance": 0.3}, {"slopes": ["cheap"], "knots": 25}, "cheap", 400),
    "trend_kinds": survey(WEAK | {"nugget2": 120}, {"nugget_by": "kind"}, "x", 400),
    "trend_scale": survey(WEAK | {"scale_altitude": 0.5}, {"scale": ["altitude"]}, "x", 400),
    "trend_effects": survey(WEAK | {"effect_variance": 10}, {"effects": "firm"}, "x", 400),
    "trend_slope": survey(WEAK | {"slope_variance": 20}, {"slopes": ["raster"], "knots": 25}, "x", 400),
    "few_levels": survey(SHORT | {"effect_variance": 0.15}, {"effects": "firm"}, "of_firm"),
    "rare_kind": survey(SHORT | {"nugget2": 20}, {"nugget_by": "rare_kind"}, "rare"),
}


def terms(cluster, rng, scene):
    """R's test of a term without an effect should reject one time in twenty, and its interval should miss as often."""
    table, options = scene.drawn(rng).table, scene.options
    arguments = "".join(
        f", {name} = {value}" if name == "knots" else f", {name} = ~{np.ravel(value)[0]}"
        for name, value in options.items()
    )
    mean = " + ".join(dict.fromkeys([scene.term, *options.get("slopes", [])]))
    script = f"""options(warn = -1); rows <- read.csv(file("stdin"))
        fit <- cholla::cholla(value ~ {mean}, rows, coords = ~ x + y, fixed = c(smoothness = 0.5){arguments})
        cat(anova(fit)[1, 3], confint(fit, "{scene.term}")); cholla::cholla_delete(fit)"""
    variables = os.environ | {"R_LIBS": r_library(), "CHOLLA_SERVER": cluster.urls[0], "CHOLLA_TOKEN": cluster.token}
    text = subprocess.check_output(["Rscript", "-e", script], input=table.to_csv(index=False), env=variables, text=True)
    p, lower, upper = map(float, text.replace("NA", "nan").split())
    return {"withheld": np.isnan(p), "rejected": p < 0.05, "missed": not lower < 0 < upper}


STUDIES = {"sites": (sites, SITES), "screenings": (screenings, SCREENINGS), "terms": (terms, TERMS)}
