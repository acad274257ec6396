"""Parquet's ordered categories lose their order in the one reader, so `grade > "low"` went by the alphabet."""

import cholla
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, node, r, survey, unless_refused
from _read_by_all import assert_logliks, logliks
from verdict import verdict

accept_refusals("has ordered categories")
FORMULA = 'value ~ I(1 * (grade > "low"))'

findings, codes = Findings(), np.arange(60) % 3
table = survey(60).assign(grade=pd.Categorical.from_codes(codes, ["low", "medium", "high"], ordered=True))
with node() as folder:
    (folder / "parts").mkdir()
    table.to_parquet(folder / "parts/a.parquet")
    assert_logliks(logliks(folder, "parts", "grade"), Dense(table, design=np.eye(3)[codes]).loglik)
    right = Dense(table, design=np.c_[np.ones(60), codes > 0]).loglik
    findings.loglik("Python, a file", cholla.Model(folder / "parts/a.parquet", FORMULA).loglik(PARAMETERS), right)
    findings.refusal("Python, a folder", unless_refused(lambda: cholla.Model(folder / "parts", FORMULA)))
    findings.refusal("R, a file", r(folder, f'cholla_likelihood({FORMULA}, "parts/a.parquet")(p)'))
verdict(findings.is_bug, findings.seen)
