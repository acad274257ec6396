"""Which sites count as one station."""

import maps
import numpy as np
import pandas as pd
import pytest
from calibration import fitted
from regression import open_fit

POINT = {"variance": 1, "range": 5, "smoothness": 0.5, "nugget": 0.01, "time_range": 2, "effect_variance": 9}


def grid(step, east=5e5, north=5e6):
    return pd.DataFrame([(east + step * a, north + step * b) for a in range(4) for b in range(4)], columns=["x", "y"])


def panel(stations):
    rng, times = np.random.default_rng(0), pd.DataFrame({"time": range(6)})
    rows = stations.assign(value=3 * rng.standard_normal(len(stations))).merge(times, how="cross")
    return rows.assign(value=rows.value + rng.standard_normal(len(rows)))


def with_effects(cluster, stations, new):
    """How many of the new sites get a station's effect, and the warnings."""
    fit = open_fit(cluster, panel(stations))
    answer, found = maps.run(cluster, fit, POINT, new.assign(time=2.5), covariance="spacetime")
    return (found["variance"] < POINT["effect_variance"] / 2).sum(), " ".join(answer["prediction"].get("warnings", []))


def test_a_site_between_close_stations_is_neither_of_them(cluster):
    stations = pd.concat([grid(0.002), grid(0.002, east=5.2e5)])
    count, said = with_effects(cluster, stations, stations + 0.001)
    assert count == 0 and "yet count as other sites" in said
    assert with_effects(cluster, stations, stations + 1e-8) == (32, "")


def test_whole_metres_are_not_taken_for_single_precision(cluster):
    assert with_effects(cluster, grid(10), grid(10, north=5e6 + 0.2))[0] == 0


def test_a_longitude_may_be_turned_after_it_was_in_single_precision(cluster):
    stations = pd.DataFrame(np.random.default_rng(0).uniform(-80, 0, (16, 2)), columns=["lon", "lat"])
    single = stations.astype(np.float32).astype(float)
    assert with_effects(cluster, stations, single.assign(lon=single.lon + 360))[0] == 16


@pytest.mark.parametrize("covariance", ["spacetime", "network"])
def test_a_fit_warns_if_rounding_has_split_the_stations_of_its_data(cluster, covariance):
    def said(rows):
        fixed = {name: value for name, value in POINT.items() if name not in ("variance", "effect_variance")}
        return " ".join(fitted(cluster, rows, covariance=covariance, fixed=fixed).get("warnings", []))

    rows = panel(grid(10))
    assert "by rounding" not in said(rows)
    split = rows.assign(x=np.where(rows.time < 3, rows.x, np.nextafter(rows.x, 0)))
    assert "32 sites of the data differ from another only by rounding" in said(split)
