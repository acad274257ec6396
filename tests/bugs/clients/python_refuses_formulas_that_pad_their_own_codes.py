"""A formula that restores a code's zeros itself, by `astype(str).str.zfill(...)`, cannot depend on them. f8a83122
maps it rightly. Now new sites from `pd.read_csv` are refused as "not among the levels", and a file without the zeros
as "but for leading zeros" (N61). `C(month.astype(str)) + I(h * (month > 6))` is refused too.

Any refusal fails this case.
"""

import cholla
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, node, sites, survey, unless_refused
from verdict import verdict

accept_refusals("zeros", "not among the levels")
table, findings = (
    survey(60).assign(fips=["01001", "06037", "36061"] * 20, month=["01", "06", "07", "12"] * 15, h=np.arange(60.0)),
    Findings(),
)
new = sites(4, 5).assign(fips=["06037", "06059", "01003", "36061"])
design, new_design = (np.c_[np.ones(len(it)), it.fips.str[:2] == "06"] for it in (table, new))
right = Dense(table, design=design).predict(new, new_design)[0]
with node() as folder:
    table.to_csv(folder / "data.csv", index=False)
    new.to_csv(folder / "new.csv", index=False)
    (frame := pd.read_csv(folder / "new.csv")).to_csv(folder / "bare.csv", index=False)
    model = cholla.Model(folder / "data.csv", 'value ~ I(fips.astype(str).str.zfill(5).str[:2] == "06")')
    assert np.allclose(model.predict(PARAMETERS, folder / "new.csv").mean, right), "the control"
    for what, them in {"a frame": frame, "a file": folder / "bare.csv"}.items():
        findings.means(what, unless_refused(lambda them=them: model.predict(PARAMETERS, them).mean), right)
    found = unless_refused(
        lambda: cholla.Model(folder / "data.csv", "value ~ C(month.astype(str)) + I(h * (month > 6))").loglik(
            PARAMETERS
        )
    )
    findings.loglik(
        "months", found, Dense(table, design=np.c_[pd.get_dummies(table.month), table.h * (table.month > "06")]).loglik
    )
verdict(findings.is_bug, findings.seen)
