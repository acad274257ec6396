"""Python refuses `value ~ -1 + soil`, as arithmetic on the left."""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Findings, node, survey, unless_refused
from verdict import verdict

findings, table = Findings(is_sound=True), survey(80).assign(soil=np.resize(list("abc"), 80))
with node():
    for formula, alike in ("soil - 1", "0 + soil"), ("-1 + soil", "0 + soil"), ("- 1", "0"), ("+1", "1"):
        found = unless_refused(lambda: cholla.Model(table, f"value ~ {formula}").loglik(PARAMETERS))
        findings.loglik(f"value ~ {formula}", found, cholla.Model(table, f"value ~ {alike}").loglik(PARAMETERS))
verdict(findings.is_bug, findings.seen)
