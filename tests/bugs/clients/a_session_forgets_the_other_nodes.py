"""With $CHOLLA_SERVER naming one node of three, a Python or R session does not outlive that node: each new model connects afresh, and has
forgotten the other nodes. So a loop of fits, `cross_val_score` or `step()` ends 3 s after one loss. That breaks P85.
"""

import os
import tempfile
import time

import cholla
from _maps_common import PARAMETERS, survey
from cluster import Cluster
from verdict import verdict

with tempfile.TemporaryDirectory() as folder, Cluster(3, folder) as running:
    os.environ.update(CHOLLA_SERVER=running.urls[0], CHOLLA_TOKEN=running.token)
    first = cholla.Model(survey())
    right = first.loglik(PARAMETERS)
    running.kill(0)
    first.loglik(PARAMETERS)  # The control: the cluster works, and this session knows how to reach it.
    start = time.monotonic()
    try:
        found = cholla.Model(survey()).loglik(PARAMETERS)
    except cholla.Unavailable as error:
        verdict(True, f"the first model goes on, but a second fails after {time.monotonic() - start:.0f} s: {str(error)[:60]}")
verdict(abs(found - right) > 2e-8 * abs(right), f"{found}, where {right} is right")
