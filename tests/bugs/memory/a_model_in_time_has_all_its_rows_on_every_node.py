"""Thirty million rows fit a thousand machines of 4 GiB, but under a model in time they fit no number of them.

Every node of the gang then loads all the rows. A right program gives each its share, as it does in space alone.
"""

import json
import tempfile
from pathlib import Path

from cluster import printed
from samples import POINT
from verdict import verdict


def plan(**model):
    fit = {"id": "1", "dataset": "1", "n": 1, "owner": "", "state": "done", "evaluations": 1, "ended": 1}
    with tempfile.TemporaryDirectory() as folder:
        (saved := Path(folder, "fit.json")).write_text(json.dumps(fit | model))
        return printed("plan", "--fit", saved, "--sites=30000000", "--nodes=1000")


assert plan(parameters=POINT)["fits_in_memory"]
in_time = plan(covariance="spacetime", parameters=POINT | {"time_range": 3})
verdict(not in_time["fits_in_memory"], f"each node needs {in_time['bytes_per_node'] >> 20} MiB")
