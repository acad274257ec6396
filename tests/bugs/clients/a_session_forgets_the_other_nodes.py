"""With $CHOLLA_SERVER naming one node of three, a Python or R session does not outlive that node: each new model connects afresh, and has
forgotten the other nodes. So a loop of fits, `cross_val_score` or `step()` ends 3 s after one loss. That breaks P85.
"""

import os
import tempfile
from pathlib import Path

import cholla
from _maps_common import PARAMETERS, Dense, Findings, r, survey
from cluster import Cluster
from verdict import verdict

data, findings = survey(), Findings(is_sound=True)
with tempfile.TemporaryDirectory() as name, Cluster(3, Path(name, "cluster")) as running:
    os.environ.update(CHOLLA_SERVER=running.urls[0], CHOLLA_TOKEN=running.token)
    data.to_csv(Path(name, "data.csv"), index=False)
    first = cholla.Model(data)
    # R kills the node, once both sessions have used it.
    found = r(Path(name), f"""
        first <- cholla_likelihood(value ~ 1, "data.csv")
        stopifnot(tools::pskill({running.nodes[0]['pid']}, tools::SIGKILL))
        c(first(p), tryCatch(cholla_likelihood(value ~ 1, "data.csv")(p), cholla_unavailable = function(error) NaN))""")
    findings.loglik("R's first model", found[0], Dense(data).loglik)
    findings.loglik("its second", found[1], Dense(data).loglik)
    findings.loglik("Python's first model", first.loglik(PARAMETERS), Dense(data).loglik)
    try:
        findings.loglik("its second", cholla.Model(data).loglik(PARAMETERS), Dense(data).loglik)
    except cholla.Unavailable as error:
        findings.note(True, f"its second: {str(error)[:60]}")
verdict(findings.is_bug, findings.seen)
