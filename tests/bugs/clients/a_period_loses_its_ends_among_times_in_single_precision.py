"""A Parquet file has its times, 100.0, 100.1 and so on, in single precision. `--period 101.1,101.3` then has one time,
and not three. The means and the times above a limit are of that one, and only the count that is printed shows it.

It breaks P99 (a period has every time from its first to its last, both ends included).

The cause: `times_within` takes a measured time for a point of the lattice if it is within a hundredth of a step, but
keeps it only if it is within a millionth of a step of the ends.

A right program allows the ends the same slack, or refuses. In the control, the times are doubles.
"""

import numpy as np
from _maps_common import FLAGS, Findings, accept_refusals, node, shell, survey
from verdict import verdict

stations = survey(10)
table = stations.loc[stations.index.repeat(30)].assign(time=np.tile(np.arange(1000, 1030) / 10, 10))
table["value"] += np.random.default_rng(1).standard_normal(300)
accept_refusals("only nearly even")

findings = Findings(is_sound=False)
with node() as folder:

    def times(kind):
        table.astype({"time": kind}).to_parquet(data := folder / "data.parquet", index=False)
        flags = ["--covariance=separable", "--with=time_range=0.2", "--grid=2", "--period=101.1,101.3", "--limit=-100"]
        printed = shell("predict", data, *FLAGS, *flags)
        return printed and round(printed["prediction"]["times_above"][0])

    assert times("float64") == 3, "the control"
    found = times("float32")
    findings.note(found not in (None, 3), f"{found} times are above a limit of -100, of 3")
verdict(findings.is_bug, findings.seen)
