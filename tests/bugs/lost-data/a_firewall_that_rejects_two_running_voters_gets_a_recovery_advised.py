"""Five voters restart together, as after a power cut, and two of them come up behind a firewall that rejects all that
the others send. All five run, with sound disks. The other three tell the operator to run `cholla recover
--accept-loss`. With a firewall that drops, they only name whom they miss.

A rejected connection counts as a stopped node (crates/ledger/src/survey/advice.rs).

It breaks N26b (a node that has not heard from a voter advises no recovery). A right program takes no refused connection
from another machine for proof."""

import time
from functools import partial

from _firewalled_nodes import Wired
from _storage_nodes import patiently
from samples import sites
from verdict import verdict


def advice(action):
    with Wired(5) as nodes:
        nodes.begin()
        nodes.await_voters(5)
        nodes.upload(sites(30))
        time.sleep(2)
        nodes.kill(*nodes.all)
        for node in 3, 4:
            for other in 0, 1, 2:
                nodes.filter(node, f"ip saddr {nodes.network.hosts[other]} meta l4proto tcp {action}")
        nodes.start(*nodes.all)
        time.sleep(15)
        said = [str(patiently(partial(nodes.request, "GET", "/v1/ready", node=node), 0)) for node in range(3)]
        assert not any(map(nodes.has_exited, nodes.all))
        nodes.network.heal()
        for node in nodes.all:
            nodes.await_ready(node)
        print(action, said)
        return next((words for words in said if "cholla recover" in words), None)


assert not advice("drop"), "the control"
said = advice("reject with tcp reset")
verdict(bool(said), f"all five voters run, and one says: {said or 'nothing of a recovery'}")
