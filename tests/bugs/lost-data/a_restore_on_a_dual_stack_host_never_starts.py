"""On a host whose name has an IPv4 and an IPv6 address, a restored or recovered cluster never starts.

`cholla restore` and `cholla recover` take `--address HOST:PORT`: "its --advertise". They resolve the name to its first
address (IPv6), and the node resolves the same name to its least (IPv4). So the only voter is at an address that no node has.

A right program resolves the name alike in both.
"""

import subprocess
import sys
import tempfile

from _storage_nodes import Nodes, patiently
from cluster import members
from samples import POINT, sites
from verdict import needs, verdict

if "inside" not in sys.argv:
    needs(root=True)
    with tempfile.NamedTemporaryFile("w") as hosts:
        hosts.write("127.0.0.1 localhost a\n::1 localhost a\n")
        hosts.flush()
        mount = f'mount --bind {hosts.name} /etc/hosts && exec "$@"'
        sys.exit(subprocess.run(["unshare", "-m", "sh", "-c", mount, "sh", sys.executable, __file__, "inside"]).returncode)


def named(nodes):
    nodes.addresses = [address.replace("127.0.0.1", "a") for address in nodes.addresses]
    return nodes


with named(Nodes(3, seeds=3)) as old, named(Nodes(3, seeds=3)) as new:
    old.found()
    fit = old.new_fit(old.upload(sites(100)))
    assert old.evaluate(fit, POINT)["state"] == "saved"
    assert old.command("backup", old.directory / "backup").returncode == 0
    (leader,) = (old.urls.index(url) for url, member in members(old).items() if member["role"] == "leader")
    old.kill(0, 1, 2)

    new.give(new.restore(old.directory / "backup", 0, 1, 2))
    new.start(0, 1, 2)
    assert old.recover(leader, (leader + 1) % 3).returncode == 0
    old.start(0, 1, 2)
    read = lambda nodes: patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0")["state"], 40)
    seen = {"restored": read(new), "recovered": read(old)}

verdict(set(seen.values()) != {"saved"}, "; ".join(f"{name}: {it}" for name, it in seen.items()) + "; both should say saved")
