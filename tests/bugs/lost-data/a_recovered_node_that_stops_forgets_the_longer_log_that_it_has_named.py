"""The known issue "an objection is shown before it is saved", on the real program and every time.

A node is recovered from a lagging disk. A survivor with a saved result objects, and the recovered node's /v1/ready
names it: "recover from its folder". The operator does what the manual says, and stops both. If the recovered node's
disk was stalled for those seconds, the objection is gone. Started again while the survivor is down, it takes work, and
denies the result.

`Context::step` (crates/ledger/src/context.rs) shows the objection at once. `remember` (crates/ledger/src/seat/mod.rs)
writes it later, and nothing waits for that.

It breaks P55 ("the recovered node then takes no work and names it, also after either stops"), P47 and B6. A right
program names the longer log only once that is on its disk, or still waits for it after the restart."""

import contextlib
import time

from _storage2_disks import Ext4, isolate
from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import POINT, sites
from verdict import verdict


def names_longer_log(nodes):
    return "recover from its folder" in str(patiently(lambda: nodes.request("GET", "/v1/ready", node=0), 0))


def scene(stalls):
    """Returns whether the longer log was named, and what is said of the saved result after the restart."""
    with Nodes(3, seeds=3) as nodes, contextlib.ExitStack() as stack:
        disk = Ext4(stack, nodes.data(0), nodes.directory / "image")
        stack.callback(lambda: [process.kill() for process in nodes.processes.values()])
        nodes.found()
        fit = nodes.new_fit(nodes.upload(sites(30)))
        time.sleep(2)
        nodes.kill(0)
        assert patiently(lambda: nodes.evaluate(fit, POINT, 1), 30)["state"] == "saved"
        time.sleep(2)
        nodes.kill(1, 2)
        nodes.wipe(1)
        assert nodes.recover(0, 1).returncode == 0
        nodes.start(0)
        time.sleep(3)
        if stalls:
            disk.freeze()
        nodes.start(2)
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: names_longer_log(nodes), "the objection", 10)
        was_named = names_longer_log(nodes)
        time.sleep(2)
        nodes.processes[0].kill()
        if stalls:
            time.sleep(0.5)
            disk.thaw()
        nodes.kill(0, 2)
        nodes.start(0, 1)
        return was_named, nodes.state(fit, seconds=25)


isolate()
control = scene(stalls=False)
assert control == (True, "unavailable"), f"on a sound disk: {control}"
was_named, state = scene(stalls=True)
verdict(
    was_named and state == "not_found",
    f"the longer log was {'' if was_named else 'not '}named, and after a restart the saved result is {state}",
)
