"""A small sound network, and what the shell's screening makes of it."""

import json

import cluster
import numpy as np
import pandas as pd

SENSORS, DAYS = 36, 24
POINT = {"variance": 1, "range": 40, "smoothness": 0.5, "nugget": 0.2, "time_range": 1}


def network(seed):
    random = np.random.default_rng(seed)
    table = pd.DataFrame(np.tile(100 * random.random((SENSORS, 2)), (DAYS, 1)), columns=["x", "y"])
    table["sensor"], table["time"] = np.tile(np.arange(SENSORS), DAYS), np.repeat(np.arange(DAYS), SENSORS)
    return random, table.assign(day=table["time"])


def screened(folder, table, point, *flags):
    """The flagged rows, or nothing if the screening is refused."""
    table.to_csv(folder / "data.csv", index=False)
    given = ",".join(f"{name}={value}" for name, value in point.items())
    done = cluster.cholla(
        "validate", folder / "data.csv", "--covariance", "spacetime", "--with", given, "--screen", "--json", *flags
    )
    found = json.loads(done.stdout)
    print(len(found.get("flagged", [])), found.get("warnings"), found.get("error"))
    return None if "error" in found else table.iloc[np.array(found["flagged"], int) - 1]
