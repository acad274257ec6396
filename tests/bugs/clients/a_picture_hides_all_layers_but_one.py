"""`cholla predict --map` draws only the first of several times or replicates at each place, and does not say so.

That breaks docs/data.md ("a map keeps every layer"). Python and R refuse to draw such a map, and a right program does too.
"""

import pandas as pd
from _maps_common import FLAGS, Findings, accept_refusals, node, shell, sites, survey
from verdict import verdict

accept_refusals("shows one time or replicate")

data, new, findings = survey().assign(time=[0, 1] * 150), sites(20, 2), Findings()
with node() as folder:
    data.to_csv(folder / "data.csv", index=False)
    pd.concat([new.assign(time=0), new.assign(time=1)]).to_csv(folder / "both.csv", index=False)
    pd.concat([new, new]).assign(time=1).to_csv(folder / "one.csv", index=False)
    for flags in ["--replicate", "time"], ["--covariance", "spacetime", "--with", "time_range=2"]:
        draw = lambda name: shell("predict", folder / "data.csv", *FLAGS, *flags, "--at", folder / name, "--map", folder / "map.png")
        assert draw("one.csv"), "one layer is drawn"
        findings.refusal(f"two layers with {flags[0]}", draw("both.csv"))
verdict(findings.is_bug, findings.seen)
