"""Coordinates whose stated unit is overlooked or stale, and replicates that merge when the clocks go back."""

import cholla
import numpy as np
from _maps_common import PARAMETERS, UTM, Dense, Findings, accept_refusals, node, r, survey, unless_refused
from verdict import verdict

accept_refusals("is not on the Earth", "another unit than its system", "units differ from each other")

rng, findings = np.random.default_rng(0), Findings(is_sound=True)
table = survey(120).assign(depth=3000 * rng.random(120), hour=rng.integers(0, 2, 120), farm=1)
with node() as folder:
    model = cholla.Model(table, crs=UTM)
    right = model.predict(PARAMETERS, model.grid(6)).to_xarray()
    km = right.assign_coords({name: (name, right[name].values / 1e3, {"units": "km"}) for name in "xy"})
    stale = km.assign_coords(x=km.x * 1000, y=km.y * 1000)
    findings.refusal("a. km * 1000", unless_refused(lambda: model.predict(PARAMETERS, stale)))
    findings.refusal("km beside a system in metres", unless_refused(lambda: model.predict(PARAMETERS, km)))
    corrected = stale.assign_coords({name: stale[name].assign_attrs(units="m") for name in "xy"})
    for what, grid in [("as those refusals advise", corrected), ("a. km * 1000, without a system", stale.drop_vars("spatial_ref").drop_encoding())]:
        findings.means(what, unless_refused(lambda: model.predict(PARAMETERS, grid).mean), right["mean"].values.ravel())
    table.to_csv(folder / "d.csv", index=False)
    head = 'd <- read.csv("d.csv"); m <- function(it) units::set_units(it, "m"); km <- function(it) units::set_units(m(it), "km");'
    solid, design = table.assign(z=table.depth), np.column_stack([np.ones(120), table.depth])
    for unit in "m", "km":
        data = f"d <- transform(d, x = m(x), y = m(y), depth = {unit}(depth));"
        loglik, trend, new = (r(folder, head + code) for code in (
            data + "logLik(cholla(value ~ 1, d, coords = ~ x + y + depth, fixed = p))",
            data + "predict(cholla(value ~ depth, d, coords = ~ x + y + depth, fixed = p), d)$mean",
            f'predict(cholla(value ~ 1, d, crs = "{UTM}", fixed = p), transform(d, x = {unit}(x), y = {unit}(y)))$mean',
        ))
        if unit == "m":
            findings.loglik("b. depth in m", loglik, Dense(solid).loglik)
            findings.means("its trend", trend, Dense(solid, design=design).predict(solid, design)[0])
            findings.means("c. new sites in m", new, Dense(table).predict(table)[0])
        else:
            for what, found in ("b. depth in km", loglik), ("its trend", trend), ("c. new sites in km", new):
                findings.refusal(what, found)
    # The refusal's advice must lead to the right answer.
    code = f'predict(cholla(value ~ 1, d, crs = "{UTM}", fixed = p), transform(d, x = m(km(x)), y = m(km(y))))$mean'
    findings.means("c. converted as advised", r(folder, head + code), Dense(table).predict(table)[0])
    for replicate in "t", "farm + t":
        code = f'd$t <- .POSIXct(1635640200 + 3600 * d$hour, "Europe/Berlin"); logLik(cholla(value ~ 1, d, replicate = ~ {replicate}, fixed = p))'
        findings.loglik(f"d. ~ {replicate}", r(folder, head + code), Dense(table, replicate="hour").loglik)
    timed = table.assign(wait=table.depth.astype(int).astype("timedelta64[s]"), seconds=table.depth.astype(int))
    found, right = (cholla.Model(timed, f"value ~ {it}").predict(PARAMETERS, timed).mean for it in ("I(wait / np.timedelta64(1, 's'))", "seconds"))
    findings.means("e. a duration", found, right)
verdict(findings.is_bug, findings.seen)
