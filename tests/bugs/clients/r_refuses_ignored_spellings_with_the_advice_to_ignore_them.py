"""A frame has `urban` and `Urban`, the mean is `tolower(kind)`, and the fit says `spelling = "ignore"`. R refuses new
sites with `urban`, the data's own label, and advises `spelling = "ignore"`. 5f7bdd7f made the map.

`near_misses` (crates/table/src/levels.rs) no longer stands down under `ignore`, and a label that matches two levels
has no place. It breaks N59. In the control, the option is left out."""

import numpy as np
from _maps_common import Findings, accept_refusals, node, r, sites, survey
from verdict import verdict

accept_refusals("is spelt nearly")
findings = Findings()
with node() as folder:
    survey(180).assign(kind=np.tile(["urban", "Urban", "rural"], 60)).to_csv(folder / "data.csv", index=False)
    sites(5, 2).assign(kind="urban").to_csv(folder / "cells.csv", index=False)
    code = 'predict(cholla(value ~ tolower(kind), read.csv("data.csv"), fixed = p{}), read.csv("cells.csv"))$mean'
    assert (right := r(folder, code.format(""))) is not None, "the control"
    findings.means("under `ignore`", r(folder, code.format(', reading = list(spelling = "ignore")')), right)
verdict(findings.is_bug, findings.seen)
