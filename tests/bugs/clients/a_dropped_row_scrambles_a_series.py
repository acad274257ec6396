"""One dropped row turns the refusal of a doubtful series into silently scrambled groups."""

import warnings

import cholla
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, Findings, accept_refusals, node, survey, unless_refused
from verdict import verdict

accept_refusals("its index in another order")

warnings.simplefilter("ignore")
findings = Findings()
whole = survey(120).assign(farm=np.random.default_rng(1).choice(list("abc"), 120)).sample(frac=1, random_state=0)
with node() as folder:
    for gaps, table in [("control, no gap", whole), ("one gap", whole.assign(value=whole.value.mask(whole.index == 3)))]:
        table.to_csv(folder / "d.csv", index=False)
        for what, model, groups in [
            ("arrays", cholla.Model.from_arrays(table[["x", "y"]], table.value, drop_missing=True), table.farm),
            ("file", cholla.Model(folder / "d.csv", drop_missing=True), table.farm),
            ("fresh series", cholla.Model(table, drop_missing=True), pd.Series(table.farm.to_numpy())),
        ]:
            found = unless_refused(lambda: model.validate(PARAMETERS, groups=groups).rows)
            findings.refusal(f"{gaps}, {what}", found)
        # These leave no doubt.
        ordered = table.sort_index()
        for what, model, source in [
            ("the table's own series", cholla.Model(table, drop_missing=True), table),
            ("a part of the table", cholla.Model(table[:60], drop_missing=True), ordered),
            ("arrays in order", cholla.Model.from_arrays(ordered[["x", "y"]], ordered.value, drop_missing=True), ordered),
        ]:
            split = (model.validate(PARAMETERS, groups=source.farm).rows.fold.groupby(source.farm).nunique() > 1).sum()
            findings.note(split, f"{gaps}, {what}: {split} groups are split")
verdict(findings.is_bug, findings.seen)
