"""The manual promises `--tls-between-nodes` only if a node accepts it."""

from pathlib import Path

import cluster
from verdict import verdict

manual = (Path(cluster.__file__).parents[1] / "docs/operations.md").read_text()
assert cluster.cholla("node", "--log-json", "--help").returncode == 0
done = cluster.cholla("node", "--tls-between-nodes", "--help")
is_promised = "`--tls-between-nodes` is still accepted" in manual
verdict(is_promised and done.returncode != 0, f"promised: {is_promised}; the status is {done.returncode}")
