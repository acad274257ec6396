"""A gang evaluates a dataset that has more long parts than a node may have files open, and members must fetch them.

A right program gives the answer of the same rows in one file, and leaves no file behind once both are deleted.
"""

import resource
import tempfile
from pathlib import Path

from _many_parts import fit_on_parts
from _security import Analyst, table
from cluster import Cluster, wait_until
from verdict import verdict

resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))
ROWS, GANG = 300, {"nodes": 4, "tile": 64}

with tempfile.TemporaryDirectory() as folder, Cluster(4, folder, flags=["--memory", "512MiB"]) as cluster:
    ann = Analyst(cluster, "ann")
    fits = [ann.open_fit(table(ROWS)), fit_on_parts(ann, ROWS, ROWS, 34, 1)]
    whole, in_parts = (ann.evaluate(fit, 120, **GANG) for fit in fits)
    if in_parts.get("loglik") != whole["loglik"]:
        verdict(True, f"in parts it is {in_parts['state']}: {in_parts.get('error')}")
    for fit in fits:
        dataset = ann.request("POST", f"/v1/fits/{fit}/cancel")["dataset"]
        ann.request("DELETE", f"/v1/fits/{fit}")
        ann.request("DELETE", f"/v1/datasets/{dataset}")
    wait_until(lambda: not list(Path(folder).glob("*/datasets/[0-9a-f]*")), "the files to be erased", 120)

verdict(False, "the answers agree, and no file is left")
