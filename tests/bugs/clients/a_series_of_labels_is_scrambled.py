"""Python matches a Series of labels or weights with the sites by position, though its index names the rows, whenever the sites have
pandas' default index. Regions and folds are then scrambled in silence. With any other index the same call is right. That breaks P26.
"""

import cholla
import pandas as pd
from _maps_common import PARAMETERS, Findings, accept_refusals, node, sites, survey, unless_refused
from verdict import verdict

accept_refusals("its index in another order")

findings = Findings(is_sound=True)
with node():
    for first in 1, 0:  # Rows that count from 1 are the control.
        data, new = survey(), sites(200, 5)
        data.index += first
        new.index += first
        model = cholla.Model(data)
        prediction = model.predict(PARAMETERS, new, draws=20, seed=1)
        labels = pd.concat([new[new.x < 525e3].assign(region="west"), new[new.x >= 525e3].assign(region="east")]).region
        right = prediction.to_frame()["mean"].groupby(labels).mean()
        findings.means(f"rows from {first}, regions", prediction.regions(labels)["mean"], right)
        station = (data.sort_values("x").x // 10e3).astype(int)
        folds = model.validate(PARAMETERS, groups=station).rows.fold
        split = (folds.groupby(station).nunique() > 1).sum()
        findings.note(split, f"{split} of {station.nunique()} groups are in several folds")
    of_array = model.predict(PARAMETERS, new.to_numpy(), draws=20, seed=1)
    findings.refusal("an array's rows, which the index may not mean", unless_refused(lambda: of_array.regions(labels)))
verdict(findings.is_bug, findings.seen)
