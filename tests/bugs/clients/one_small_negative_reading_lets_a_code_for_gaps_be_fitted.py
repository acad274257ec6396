"""A code for gaps that is in no list is refused beside a true negative reading, and in a covariate."""

import json

import cluster
import numpy as np
from _maps_common import node, survey
from verdict import verdict

rng, table = np.random.default_rng(1), survey()
gaps, heights = rng.random(len(table)) < 0.1, rng.uniform(100, 900, len(table)).round(1)


def is_noticed(code, rows, *flags):
    rows.to_csv(folder / "data.csv", index=False)
    done = cluster.cholla("fit", folder / "data.csv", "--json", *flags)
    answer = json.loads(done.stdout)
    return answer.get("error", {}).get("code") == "invalid_input" and f"--missing {code}" in answer["error"]["message"]


def among_values(code, least):
    values = (8 * table["value"]).round(1)
    values[values[~gaps].idxmin()] = least
    return is_noticed(code, table.assign(value=values.mask(gaps, code)))


def among_heights(code):
    rows = table.assign(value=(8 * table["value"] + 0.02 * heights).round(1), height=np.where(gaps, code, heights))
    return is_noticed(code, rows, "--covariates=height")


with node() as folder:
    assert among_values(-1, 0.3) and among_values(-10000, 0.3) and among_heights(-999)
    noticed = {
        "-1 beside -0.3": among_values(-1, -0.3),
        "-10000 beside -0.3": among_values(-10000, -0.3),
        "heights of -32766": among_heights(-32766),
    }

verdict(not all(noticed.values()), f"fitted in silence: {[what for what, is_it in noticed.items() if not is_it]}")
