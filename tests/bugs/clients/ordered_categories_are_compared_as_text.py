"""Parquet's ordered categories lose their order in the one reader, so `grade > "low"` went by the alphabet."""

import cholla
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, node, r, survey, unless_refused
from _read_by_all import assert_logliks, logliks
from verdict import verdict

accept_refusals("has ordered categories")
FORMULA = 'value ~ I(1 * (grade > "low"))'


def means(path):
    return {
        "Python": unless_refused(
            lambda: cholla.Model(folder / path, FORMULA).predict(PARAMETERS, folder / "new.csv").mean
        ),
        "R": r(folder, f'predict(cholla({FORMULA}, "{path}", fixed = p), "new.csv")$mean'),
    }


findings, codes = Findings(), np.arange(1, 61) % 3
table = survey(60).assign(grade=pd.Categorical.from_codes(codes, ["low", "medium", "high", "extreme"], ordered=True))
with node() as folder:
    (folder / "parts").mkdir()
    table.to_parquet(folder / "parts/a.parquet", row_group_size=2)
    table.to_parquet(folder / "parted", partition_cols=["grade"])
    table.to_csv(folder / "new.csv")
    assert_logliks(logliks(folder, "parts", "grade"), Dense(table, design=np.eye(3)[codes]).loglik)
    design = np.c_[np.ones(60), codes > 0]
    for path in "parts/a.parquet", "parts":
        loglik = unless_refused(lambda path=path: cholla.Model(folder / path, FORMULA).loglik(PARAMETERS))
        findings.loglik(f"Python, {path}", loglik, Dense(table, design=design).loglik)
        for door, found in means(path).items():
            findings.means(f"{door}, {path}", found, Dense(table, design=design).predict(table, design)[0])
    turned = table.grade.cat.reorder_categories(table.grade.cat.categories[::-1])
    table.assign(grade=turned).to_parquet(folder / "parts/b.parquet")
    for path in "parts", "parted":
        for door, found in means(path).items():
            findings.refusal(f"{door}, {path} without one order", found)
verdict(findings.is_bug, findings.seen)
