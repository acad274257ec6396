"""The disk of the leader of four nodes hangs, and its log is a file on that disk. The sound nodes must go on
with the work.

Each node has two threads. With one, a blocked write would silence the whole node, and it would simply be evicted.
"""

import contextlib
import subprocess
import time

from _firewalled_nodes import Wired
from _storage_nodes import patiently
from checker.disk import Disk
from samples import POINT, sites
from verdict import needs, verdict

needs("fsfreeze", "mkfs.ext4", root=True)


class OnDisks(Wired):
    logs_are_on_the_disks = False

    def data(self, node):
        return self.disks[node].data

    def log(self, node):
        return self.disks[node].root / "node.log" if self.logs_are_on_the_disks else super().log(node)


def under_a_hung_leader(nodes, fit):
    """An evaluation that is submitted to a sound node 20 s after the disk hung, once it has ended or had 45 s."""
    (leader,) = nodes.having("leader")
    sound = (leader + 1) % 4
    with nodes.disks[leader].frozen():
        time.sleep(20)
        deadline = time.monotonic() + 45
        seq = patiently(lambda: nodes.submit(fit, POINT, sound, key=str(deadline)), 30)
        while True:
            seen = patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/{seq}?wait=5", node=sound), 30)
            if seen["state"] in ("saved", "failed") or time.monotonic() > deadline:
                return seen, nodes.having("leader", sound) == [leader]


with OnDisks(4, flags=["--threads=2"]) as nodes, contextlib.ExitStack() as stack:
    nodes.disks = [Disk(nodes.directory / f"disk-{node}") for node in nodes.all]
    for disk in nodes.disks:
        disk.mount()
        assert disk.is_mounted, "this needs loop devices"
        stack.callback(subprocess.run, ["umount", disk.root])
    stack.callback(lambda: nodes.kill(*nodes.processes))
    nodes.begin()
    fit = nodes.new_fit(nodes.upload(sites(300)))
    control, _ = under_a_hung_leader(nodes, fit)
    assert control["state"] == "saved", f"the control: {control}"

    nodes.await_calm()
    nodes.kill(*nodes.all)
    nodes.logs_are_on_the_disks = True
    nodes.restart(*nodes.all)
    for _ in range(4):
        nodes.await_calm()
        assert nodes.evaluate(fit, POINT)["state"] == "saved"
        seen, still_leads = under_a_hung_leader(nodes, fit)
        if seen["state"] != "saved":
            break
verdict(
    seen["state"] != "saved",
    f"up to 65 s after the leader's disk hung with its log on it, an evaluation of 300 sites is "
    f"{seen['state']}, waiting for {seen.get('waiting_for')!r}; "
    f"that node still leads: {still_leads}. With the log elsewhere it was saved",
)
