"""data.md: "A name matches a file's header in any case". In Python that is not so for a Parquet file. Data with `Value`
is refused. New sites with `Station`, for a model with `(1|station)`, silently lose their effects, and the means are
several units off. The shell and R match both, and so does Python in a CSV file.

A right program matches the name.
"""

import cholla
import numpy as np
from _maps_common import FLAGS, PARAMETERS, Dense, Findings, node, shell, sites, survey, unless_refused
from _read_by_all import assert_logliks, logliks
from verdict import verdict

table, findings = survey(60).assign(station=np.tile(["a", "b", "c"], 20)), Findings(is_sound=True)
table["value"] += np.tile([-4, 0, 4], 20)
new = sites(3, 2).assign(Station=["a", "b", "c"])
with node() as folder:
    for name, rows in ("data", table.rename(columns={"value": "Value"})), ("new", new):
        rows.to_csv(folder / f"{name}.csv", index=False)
        rows.to_parquet(folder / f"{name}.parquet")
    assert_logliks(logliks(folder, "data.csv"), Dense(table).loglik)
    flags = *FLAGS, "--intercept", "--effects=station", "--with=effect_variance=9", "--at", folder / "new.parquet"
    right, model = (
        shell("predict", folder / "data.csv", *flags)["prediction"]["mean"],
        cholla.Model(table, "value ~ (1|station)"),
    )

    def means(file):
        return unless_refused(lambda: model.predict(PARAMETERS | {"effect_variance": 9}, folder / file).mean)

    assert np.allclose(means("new.csv"), right, atol=1e-4) and right[2] - right[0] > 4
    findings.means("new sites with `Station`", means("new.parquet"), right)
    for door, found in logliks(folder, "data.parquet").items():
        findings.loglik(f"`Value` in {door}", found, Dense(table).loglik)
verdict(findings.is_bug, findings.seen)
