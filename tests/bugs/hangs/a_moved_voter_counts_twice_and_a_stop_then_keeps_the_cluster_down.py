"""The known issue of seed 6018800, traced, and on real nodes. It takes no cut between living nodes.

Four nodes run, and three vote. A voter's machine goes dark, and its folder starts at a new address within the
failure timeout. For a moment the leader counts five nodes, since the old address is only doubtful. So it moves to
five voters, among them both addresses of that one folder (`choose`, crates/ledger/src/leader/voters.rs:62).
`needed_for_a_change` forbids that only among three.

If all stop amid that change, the gate needs all three of the former voters. By reading, the moved folder stops
speaking for its old seat once it hears that its new address is a voter's too (`former_seat`,
crates/ledger/src/survey/vacancy.rs:71). All four nodes are up with sound disks, and wait. With the old address back,
every result is there.

It breaks P40: "all stop, and one voter of three or more returns with its folder at a new address: the cluster goes
on by itself". A right program counts a disk once when it chooses voters.
"""

import re
import time

import _storage_nodes
from _firewalled_nodes import Wired
from _storage2_disks import slow_syncs
from _storage_nodes import patiently
from samples import POINT, sites
from verdict import needs, verdict

# The first is an earlier release's.
CHANGE = re.compile("start to commit joint config|beginning a change of voters")


def scene(stops_amid_the_change):
    """Returns the state of a saved result after all have restarted."""
    with Wired(5) as nodes:
        variables, lag = slow_syncs(nodes.directory)
        # The log only tells when to stop the nodes, and the slow syncs make that moment long enough to hit.
        _storage_nodes.ENVIRONMENT |= variables | {"CHOLLA_LOG": "info"}
        nodes.found()
        nodes.restart(3)
        fit = nodes.new_fit(nodes.upload(sites(30)))
        nodes.evaluate(fit, POINT)
        (leader,), (moved, other) = nodes.having("leader"), nodes.having("voter")
        lag.write_text("60")
        before = len(CHANGE.findall(nodes.log(leader).read_text()))
        nodes.network.cut([moved], [leader, other, 3, 4])
        nodes.network.cut([leader, other, 3, 4], [moved])
        nodes.kill(moved)
        nodes.data(moved).rename(nodes.data(4))
        nodes.start(4)
        deadline = time.monotonic() + 20
        while len(CHANGE.findall(nodes.log(leader).read_text())) == before:
            assert time.monotonic() < deadline, "the voters never changed"
            time.sleep(0.002)
        time.sleep(0.03 if stops_amid_the_change else 10)
        running = [leader, other, 3, 4]
        nodes.kill(*running)
        lag.unlink()
        nodes.start(*running)
        state = nodes.state(fit, other, 45)
        if state != "saved":
            print([line for line in nodes.log(leader).read_text().splitlines() if CHANGE.search(line)][-1])
            for node in running:
                print(
                    nodes.addresses[node], patiently(lambda node=node: nodes.request("GET", "/v1/ready", node=node), 0)
                )
            nodes.kill(4)
            nodes.data(4).rename(nodes.data(moved))
            nodes.network.heal()
            nodes.start(moved)
            print("with the old address back:", nodes.state(fit, other, 45))
        nodes.network.heal()
        return state


needs("gcc")
assert scene(stops_amid_the_change=False) == "saved", "the control, in which they stop ten seconds later"
for _ in range(3):
    if (state := scene(stops_amid_the_change=True)) != "saved":
        break
verdict(state != "saved", f"45 s after all four nodes have restarted, a saved result is {state}")
