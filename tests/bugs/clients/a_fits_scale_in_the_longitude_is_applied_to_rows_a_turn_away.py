"""A fit's scale in the longitude is applied to rows a turn away.

A fit on longitudes from 0 to 360 mapped later rows that count from -180. In all three clients the variances were
2e-6 of the right ones. That broke P22.

Cause: new sites were turned to the data's numbers, but the data was never turned to the fit's.

A right program gives the map that the fit's own longitudes give, or refuses.
"""

import json

import cholla
import numpy as np
import pandas as pd
from _maps_common import Dense, Findings, accept_refusals, measured, node, r, shell, unless_refused
from verdict import verdict

SPHERE = {"variance": 1.0, "range": 400.0, "smoothness": 1.5, "nugget": 0.01}


def places(count, seed):
    """Over North America, with longitudes from 0 to 360. `x, y, z` are for the dense reference only."""
    lon, lat = ([240, 30] + [40, 18] * np.random.default_rng(seed).random((count, 2))).T
    east, north = np.radians([lon, lat])
    x, y, z = 6371 * np.array([np.cos(north) * np.cos(east), np.cos(north) * np.sin(east), np.sin(north)])
    return pd.DataFrame({"lon": lon, "lat": lat, "x": x, "y": y, "z": z})


def scaled_means(slope):
    """A scale of the field and the nugget divides the values and the design."""
    old, fresh = (np.exp(slope * (rows.lon - table.lon.mean())).to_numpy() for rows in (table, new))
    return (
        fresh
        * Dense(table.assign(value=table.value / old), SPHERE, 1 / old[:, None]).predict(new, 1 / fresh[:, None])[0]
    )


def write(rows, path, turn=0):
    rows.drop(columns=["x", "y", "z"]).assign(lon=rows.lon - turn).to_csv(path, index=False)


table, new = measured(places(200, 1), SPHERE), places(20, 2)
table["value"] = 3 + (table.value - 3) * np.exp(0.02 * (table.lon - 260))
FIXED = ",".join(f"{name}={value}" for name, value in SPHERE.items())

accept_refusals("lon")
findings = Findings(is_sound=False)
with node() as folder:
    for name, turn in {"alike": 0, "turned": 360}.items():
        write(table, folder / f"{name}.csv", turn)
        write(new, folder / f"{name}-sites.csv", turn)
    (folder / "fit.json").write_text(
        json.dumps(saved := shell("fit", folder / "alike.csv", "--scale=lon", "--fix", FIXED))
    )
    fit = cholla.Model(folder / "alike.csv", scale=["lon"]).fit(fixed=SPHERE)

    def in_shell(name):
        found = shell(
            "predict", folder / f"{name}.csv", "--fit", folder / "fit.json", "--at", folder / f"{name}-sites.csv"
        )
        return found and np.r_[found["prediction"]["mean"], found["prediction"]["variance"]]

    def in_python(name):
        found = unless_refused(
            lambda: cholla.Model(folder / f"{name}.csv", scale=["lon"]).predict(
                fit.parameters, folder / f"{name}-sites.csv"
            )
        )
        return found and np.r_[found.mean, found.variance]

    def in_r(name):
        code = f"""fit <- cholla(value ~ 1, "alike.csv", scale = ~ lon, fixed = replace(p, "range", 400))
        unlist(predict(fit, "{name}-sites.csv", data = "{name}.csv")[c("mean", "variance")])"""
        return r(folder, code)

    for client, mapped in {"shell": in_shell, "Python": in_python, "R": in_r}.items():
        control, found = mapped("alike"), mapped("turned")
        assert np.allclose(control[:20], scaled_means(saved["parameters"]["scale_lon"]), atol=1e-3)
        ratio = 1 if found is None else np.median(found[20:] / control[20:])
        findings.note(
            abs(ratio - 1) > 0.01,
            f"{client}: {'refused' if found is None else f'variances are {ratio:.2g} times the right ones'}",
        )
verdict(findings.is_bug, findings.seen)
