"""A screening reports the log-likelihood and gradient of the mended values, and its fit takes that for the best.

That breaks "a log-likelihood within 1e-8 of the reference, or an explicit error".
A right program gives those of the dataset, or none.
"""

import math
import tempfile

from cluster import Cluster, Refused
from regression import BOTH, PARAMETERS, draw, open_fit
from verdict import verdict

table = draw(400)
table.loc[41, "value"] += 40
with tempfile.TemporaryDirectory() as folder, Cluster(1, folder) as cluster:
    fit, screen = open_fit(cluster, table), {"mean": BOTH, "leave_one_out": True, "screen": 4}
    plain = cluster.evaluate(fit, PARAMETERS, mean=BOTH, gradient=True)
    shown = [cluster.evaluate(fit, PARAMETERS, **screen), cluster.request("GET", f"/v1/fits/{fit}")]
    assert shown[0]["state"] == "saved", shown
    try:
        shown.append(cluster.evaluate(fit, PARAMETERS, **screen, gradient=True))
    except Refused as refused:
        assert refused.code == "invalid_input", refused

pairs = [(it["loglik"], plain["loglik"], 2e-8) for it in shown if it.get("loglik") is not None]
pairs += [(it["gradient"]["nugget"], plain["gradient"]["nugget"], 0.01) for it in shown if it.get("gradient")]
verdict(not all(math.isclose(a, b, rel_tol=share) for a, b, share in pairs), f"screened, plain, tolerance: {pairs}")
