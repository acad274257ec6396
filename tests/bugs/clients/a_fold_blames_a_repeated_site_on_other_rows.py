"""Row 61 repeats the site of row 51, and the nugget is 0. In a fold, the refusal named the rows' places in that fold.

A right client names rows 61 and 51.
"""

import re

import cholla
import cluster
import numpy as np
from _maps_common import PARAMETERS, node, r, survey
from verdict import verdict

table, point = survey(60).iloc[[*range(60), 50]].reset_index(drop=True), PARAMETERS | {"nugget": 0}
table.loc[:9, "value"] = np.nan
with node() as folder:
    table.to_csv(path := folder / "data.csv", index=False)
    said = [cluster.cholla("validate", path, *cluster.as_flags(point), "--drop-missing", "--folds=5").stderr]
    try:
        cholla.Model(path, drop_missing=True).validate(point, 5)
    except cholla.NotPositiveDefinite as refusal:
        said.append(str(refusal))
    found = [list(map(int, re.findall(r"data row (\d+)", text))) for text in said]
    code = """fit <- cholla(value ~ 1, "data.csv", fixed = p); fit$parameters[["nugget"]] <- 0; set.seed(1)
      said <- tryCatch(cholla_validate(fit, 5), error = conditionMessage)
      regmatches(said, gregexpr("(?<=data row )[0-9]+", said, perl = TRUE))[[1]]"""
    found.append(r(folder, code).tolist())
verdict(found != [[61, 51]] * 3, f"the shell, Python and R name the rows {found}; right is 61 and 51")
