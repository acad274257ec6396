"""Labels with a MultiIndex, beside sites whose index is text, raise pyarrow's error. Labels whose index lacks the sites go by position (data.md)."""

import cholla
import pandas as pd
from _maps_common import PARAMETERS, Findings, node, survey
from verdict import verdict

findings, table = Findings(), survey(80)
labels = pd.Series([1, 1, 2, 2], pd.MultiIndex.from_product([[2019, 2020], ["a", "b"]]))
with node():
    for what, index in ("control, numbered sites", [5, 6, 7, 8]), ("named sites", list("pqrs")):
        prediction = cholla.Model(table).predict(PARAMETERS, table[:4].set_axis(index), draws=4, seed=1)
        try:
            findings.note(not prediction.regions(labels).equals(prediction.regions(labels.to_numpy())), f"{what}: answered")
        except Exception as error:
            findings.note(not isinstance(error, cholla.InvalidInput), f"{what}: {error!r:.90}")
verdict(findings.is_bug, findings.seen)
