"""An operator's shell has CHOLLA_SECRET, by which a node may be given its key. `cholla fit` and `cholla up --nodes 1`
must still start their own cluster of one (P81, N28).

Their node inherits the key of the other cluster. So the fit waits three minutes for a cluster that never forms, and
`up` tells its user to move the folder away. In the control the variable is empty.
"""

import subprocess
import tempfile
from pathlib import Path

import founding
from cluster import BINARY, cholla, free_address
from samples import sites
from verdict import verdict


def fit(secret):
    try:
        done = cholla("fit", table, env={"CHOLLA_SECRET": secret}, timeout=40)
        return done.stderr.splitlines()[-1] if done.returncode else "fitted"
    except subprocess.TimeoutExpired as waiting:
        return "after 40 s: " + waiting.stderr.decode().splitlines()[-1]


with tempfile.TemporaryDirectory() as folder:
    (table := Path(folder, "sites.csv")).write_bytes(sites(100))
    key = founding.found(BINARY, Path(folder, "other"), [free_address(), free_address()])["CHOLLA_SECRET"]
    assert fit("") == "fitted", "the control"
    seen = fit(key)
verdict(seen != "fitted", f"{seen}; right is a fit")
