"""A seed's name no longer resolves, as a lost container's does not. No other node can then be restarted or added.

A right node goes on with the other seeds. But no cluster is founded without that one.
"""

from _storage_nodes import Nodes, patiently
from cluster import cholla
from samples import sites
from verdict import verdict

GONE = "gone.invalid:7400"

with Nodes(5, seeds=3, flags=("--failure-timeout=1",)) as nodes:
    nodes.found()
    nodes.restart(3)
    fit = nodes.new_fit(nodes.upload(sites(100)))
    nodes.kill(3)
    nodes.addresses[2] = GONE
    nodes.start(3, 4)

    files = [f"--{name}={nodes.directory / name}" for name in ("data", "secret-file", "token-file")]
    status = cholla("init", "--voters", f"{nodes.addresses[0]},{GONE}", *files).returncode
    read = [patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}", node=node)["id"], 30) for node in (3, 4)]

verdict(read != [fit, fit] or status != 1, f"a restarted and a new node find the fits {read}, and `cholla init` ends with status {status}")
