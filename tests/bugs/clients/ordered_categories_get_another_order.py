"""Ordered categories from Parquet are compared in a false order, in silence (P97, N60):

- Written by pandas under a `schema=` of plain text, they take the order in which the rows happen to have them. The
  note of pandas is believed, though the page is no list of categories (formats/parquet.rs:127, categories.rs:18). New.
- After `cholla_read()` they rank by the alphabet (cells.R:155 keeps the order only for an operand).
- Grades that are numbers, ordered 2 < 3 < 1, rank as numbers (formats/parquet.rs:132).
"""

import cholla
import numpy as np
import pandas as pd
import pyarrow
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, node, r, survey, unless_refused
from verdict import verdict


def note(path, least):
    formula = f"value ~ I(grade > {least})"
    found = unless_refused(lambda: cholla.Model(folder / path, formula).loglik(PARAMETERS))
    findings.loglik(f"Python, {path}", found, right)
    findings.loglik(f"R, {path}", r(folder, f'cholla_likelihood({formula}, "{path}")(p)'), right)


def graded(*categories):
    return survey(90).assign(grade=pd.Categorical.from_codes(ranks, categories, ordered=True))


accept_refusals("ordered categories")
ranks, findings = np.tile([2, 0, 1], 30), Findings(is_sound=False)
table, right = graded("low", "mid", "high"), Dense(survey(90), design=np.c_[np.ones(90), ranks > 0]).loglik
with node() as folder:
    table.to_parquet(folder / "plain.parquet")
    note("plain.parquet", '"low"')
    findings.loglik("a frame", cholla.Model(graded(2, 3, 1), "value ~ I(grade > 2)").loglik(PARAMETERS), right)
    assert not findings.is_bug, findings.seen
    findings.lines.clear()
    schema = pyarrow.schema([(name, "string" if name == "grade" else "double") for name in table])
    table.to_parquet(folder / "schema.parquet", schema=schema)
    note("schema.parquet", '"low"')
    found = r(folder, 'cholla_likelihood(value ~ I(grade > "low"), cholla_read("plain.parquet"))(p)')
    findings.loglik("cholla_read", found, right)
    graded(2, 3, 1).to_parquet(folder / "numbers.parquet")
    note("numbers.parquet", 2)
verdict(findings.is_bug, findings.seen)
