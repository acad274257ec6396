"""A first `cholla up` that is killed while it founds its cluster can be run again (P81)."""

import subprocess
import tempfile

from cluster import Cluster
from verdict import needs, verdict


def start(folder):
    try:
        with Cluster(3, folder):
            return "it started"
    except RuntimeError as error:
        return str(error).splitlines()[-1][-260:]


needs("strace")
with tempfile.TemporaryDirectory() as folder:
    assert start(f"{folder}/control") == "it started"
    killer = ["strace", "-f", "-o/dev/null", "-etrace=fdatasync", "-einject=fdatasync:signal=KILL:when=1"]
    assert subprocess.run(killer + Cluster(3, f"{folder}/killed").command, timeout=30).returncode == -9
    seen = start(f"{folder}/killed")

verdict(seen != "it started", f"the second `cholla up`: {seen}; right is that it starts")
