"""The term `local(KM)` is a function of the data: not of the rows' order, the units, the origin, or rows set aside."""

import numpy as np
import pandas as pd
import pytest

WIDTH = 12.5


def layout(name, rng):
    """In a square of side 100."""
    if name == "raster":
        return 5.0 * np.c_[divmod(np.arange(400), 20)]
    if name == "stations on a raster":
        return np.repeat(25.0 * np.c_[divmod(np.arange(16), 4)], rng.integers(1, 40, 16), axis=0)
    return 100 * rng.random((400, 2))


def readings(name):
    """Whole numbers, so that many rows of a station are alike."""
    rng = np.random.default_rng(3)
    table = pd.DataFrame(layout(name, rng), columns=["x", "y"])
    table = table.assign(heat=rng.integers(0, 9, len(table)), noise=rng.choice([0.01, 0.02], len(table)))
    return table.assign(value=(40 + table.heat + np.exp(table.x / 70) * rng.normal(size=len(table))).round())


def scales(cluster, table, new, width=WIDTH, transform=None):
    """At the `new` sites."""
    point = {"variance": 1, "range": width, "smoothness": 0.5, "nugget": 1, f"scale_local({width})": 1}
    fields = {"scale": [f"local({width})"], "noise": "noise", "mean": {"covariates": ["heat"]}}
    if transform:
        point, fields = point | {"shift": 0}, fields | {"transform": transform}
    fit = cluster.new_fit(cluster.upload(table.to_csv(index=False)))
    answer = cluster.evaluate(fit, point, predict=new.drop(columns=["value", "noise"]).to_dict("list"), **fields)
    assert answer["state"] == "saved", answer
    return np.array(answer["prediction"]["scale"])


def with_dead_sensors(table):
    dead = table[::7].assign(noise=1e12, value=lambda it: np.geomspace(1e-3, 1e9, len(it)))
    return pd.concat([dead.assign(x=dead.x + 1), table, dead])


@pytest.mark.parametrize("transform", [None, "log"])
@pytest.mark.parametrize("name", ["scattered", "raster", "stations on a raster"])
def test_it_is_the_same_however_the_data_is_given(cluster, name, transform):
    table = readings(name)
    new = table[::9]
    plain = scales(cluster, table, new, transform=transform)
    assert np.ptp(np.log(plain)) > 0.1

    def moved(rows):
        return rows.assign(x=rows.x + 512_345.678, y=rows.y - 51.3)

    def in_miles(rows):
        return rows.assign(x=rows.x / 1.609344, y=rows.y / 1.609344)

    found = {
        "shuffled": scales(cluster, table.sample(frac=1, random_state=1), new, transform=transform),
        "moved": scales(cluster, moved(table), moved(new), transform=transform),
        "in miles": scales(cluster, in_miles(table), in_miles(new), WIDTH / 1.609344, transform),
        "with dead sensors": scales(cluster, with_dead_sensors(table), new, transform=transform),
    }
    assert [how for how, other in found.items() if other != pytest.approx(plain, rel=1e-9)] == []


@pytest.mark.parametrize("name", ["scattered", "raster"])
def test_it_is_the_same_from_any_meridian(cluster, name):
    def from_meridian(first):
        table = readings(name)
        table = table.assign(lon=(first + table.x / 100 + 180) % 360 - 180, lat=table.y / 100 - 0.3)
        table = table.drop(columns=["x", "y"])
        return scales(cluster, table, table[::9])

    plain = from_meridian(10)
    assert from_meridian(-0.5) == pytest.approx(plain, rel=1e-9) and from_meridian(179.6) == pytest.approx(
        plain, rel=1e-9
    )
