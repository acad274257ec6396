"""Under `--slopes`, a screening flags sound sensors in all their rows, without a warning (P112, P140).

48 cheap sensors and 12 references measure for 20 days. The cheap ones have a bias that varies over the map, which is
the manual's model for them: `--nugget-by kind --slopes cheap`. The data is drawn from that model, has no fault, and is
screened with the true parameters. Whole sensors are flagged all the same, often references. By dense algebra their
shifts are 0.6 to 3.2 standard errors, where the limit is 6.

Cause: the approximate variance of a sensor's sum knows nothing of slopes: `lasting`
(crates/queries/src/screening/stretches.rs:127) has only `static_variance` and `effect_variance`. So the cheap sensors
seem to vary far less than the model says. `of_wholes` (screening/misfits.rs:45) takes that for an inflated
`effect_variance`, and lowers the limit for all sensors, also for the references, whose variance was right. The exact
joint test keeps that price.

A right program flags no whole sensor here. The control has the same sensors with a bias that hardly varies.
"""

import cluster
import numpy as np
import pandas as pd
from _maps_common import node, shell
from dense_options import Dense
from verdict import verdict

SENSORS, REFERENCES, DAYS, NETWORKS = 60, 12, 20, 8
PLAIN = {"variance": 1, "range": 40, "smoothness": 0.5, "nugget": 1}
MODEL = "--covariance spacetime --effects none --nugget-by kind --slopes cheap --knots 12 --screen".split()


def flagged_wholes(folder, seed, slope_variance):
    """The exact shift, in standard errors, of each sensor that is flagged in all its rows with no warning."""
    random, further = np.random.default_rng(seed), {"nugget2": 0.1, "time_range": 1, "slope_variance": slope_variance}
    table = pd.DataFrame(np.tile(100 * random.random((SENSORS, 2)), (DAYS, 1)), columns=["x", "y"])
    table["sensor"], table["time"] = np.tile(np.arange(SENSORS), DAYS), np.repeat(np.arange(DAYS), SENSORS)
    table["cheap"] = (table["sensor"] >= REFERENCES) * 1
    table["kind"] = 2 - table["cheap"]
    dense = Dense(table, nugget_by="kind", slopes=["cheap"], knots=12)
    table["value"] = dense.simulate(PLAIN | further, random, 10)
    table.to_csv(folder / "data.csv", index=False)
    given = ",".join(f"{name}={value}" for name, value in further.items())
    found = shell("validate", folder / "data.csv", *cluster.as_flags(PLAIN), "--with", given, *MODEL)
    counts = table["sensor"][np.array(found["flagged"], int) - 1].value_counts()
    projector = dense.projector(PLAIN | further)

    def shift(own):
        return abs(own @ projector @ table["value"]) / (own @ projector @ own) ** 0.5

    shifts = {sensor: shift((table["sensor"] == sensor).to_numpy(float)) for sensor in counts.index[counts == DAYS]}
    print(seed, slope_variance, shifts, found.get("warnings"))
    return [] if found.get("warnings") else list(shifts.values())


with node() as folder:
    control, found = ([flagged_wholes(folder, seed, variance) for seed in range(NETWORKS)] for variance in (0.01, 9))
assert not any(control), control
shifts = sorted(round(float(it), 1) for network in found for it in network)
verdict(
    any(it < 5 for it in shifts),
    f"in {sum(map(bool, found))} of {NETWORKS} sound networks, whole sensors are flagged in silence; their exact "
    f"shifts are {shifts} standard errors, and the limit is 6",
)
