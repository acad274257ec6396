"""A formula that restores a code's zeros itself, by `astype(str).str.zfill(...)`, cannot depend on them. f8a83122
maps it rightly. Now new sites from `pd.read_csv` are refused as "not among the levels", and a file without the zeros
as "but for leading zeros" (N61). `C(month.astype(str)) + I(h * (month > 6))` is refused too.

Digits with leading zeros are now text to any formula. So a refusal is right, if its advice gives the right answer.
"""

import cholla
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, Dense, Findings, advised, node, sites, survey
from verdict import verdict


def following_advice(formula, ask):
    def answer(**options):
        return ask(cholla.Model(folder / "data.csv", formula, **options))

    return advised(answer, "padded", lambda: answer(reading={"padded": "numbers"}))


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
    formula = 'value ~ I(fips.astype(str).str.zfill(5).str[:2] == "06")'
    model = cholla.Model(folder / "data.csv", formula)
    assert np.allclose(model.predict(PARAMETERS, folder / "new.csv").mean, right), "the control"
    for what, them in {"a frame": frame, "a file": folder / "bare.csv"}.items():
        findings.means(what, following_advice(formula, lambda it, them=them: it.predict(PARAMETERS, them).mean), right)
    found = following_advice("value ~ C(month.astype(str)) + I(h * (month > 6))", lambda it: it.loglik(PARAMETERS))
    findings.loglik(
        "months", found, Dense(table, design=np.c_[pd.get_dummies(table.month), table.h * (table.month > "06")]).loglik
    )
verdict(findings.is_bug, findings.seen)
