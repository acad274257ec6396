"""A session's connection never learns of nodes that join later, so new models do not outlive the one that $CHOLLA_SERVER names (P85)."""

import os
import tempfile
from pathlib import Path

import cholla
from _maps_common import Findings, r, survey
from cluster import Cluster
from verdict import verdict

data, findings = survey(60), Findings()
with tempfile.TemporaryDirectory() as name, Cluster(2, Path(name, "cluster")) as running:
    os.environ.update(CHOLLA_SERVER=running.urls[0], CHOLLA_TOKEN=running.token)
    cholla.Model(data)
    running.grow()
    known = len(cholla.Model(data).cluster.urls)
    findings.note(known != 3, f"Python knows {known} of 3 nodes")
    # R's connection is put back to what it would have known before.
    [known] = r(Path(name), "kept <- cholla:::default_cluster(); kept$urls <- kept$urls[1]; length(cholla:::default_cluster()$urls)")
    findings.note(known != 3, f"R knows {known:.0f}")
verdict(findings.is_bug, findings.seen)
