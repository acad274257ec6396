"""A cluster is recovered from its best survivor, and the new voters are lost too. It is recovered again, as the manual
says, from the other survivor of the first voters. That one has the saved result, so it must be served (P55).

A worker with no log still remembers the first recovery, which kept more and so wins. The recovered node sets the last
log aside, waits for the dead voters, and `cholla recover` then finds no log. In the control, the second kept more.
"""

import time

from _rival_recoveries import worker_beside
from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict


def after_two_recoveries(lagging):
    with Nodes(6, seeds=6) as nodes:
        nodes.give(nodes.init(0, 1, 2))
        nodes.restart(0, 1, 2)
        fit = nodes.new_fit(nodes.upload(sites(50)))
        assert nodes.evaluate(fit, POINT)["state"] == "saved"
        time.sleep(1)
        nodes.kill(lagging)
        patiently(lambda: nodes.request("POST", "/v1/tokens", {"name": "ann"}), 30)
        nodes.kill(0, 1, 2)
        nodes.wipe(0)
        assert nodes.recover(2, 3, 4).returncode == 0
        nodes.restart(2, 3, 4)
        nodes.restart(5)
        worker = worker_beside(nodes, 2)
        time.sleep(2)
        nodes.kill(2, 3, 4, 5)
        nodes.wipe(*{2, 3, 4, 5} - {worker})
        assert "Recovered 1 saved" in nodes.recover(1, 0).stdout
        nodes.start(0, worker)
        time.sleep(2)
        nodes.start(1)
        state = nodes.state(fit, 1, 25)
        nodes.kill(0, 1, worker)
        return state, nodes.recover(1, 0).stderr.strip()


assert after_two_recoveries(lagging=2)[0] == "saved", "the control"
state, said = after_two_recoveries(lagging=1)
verdict(state != "saved", f"the result that the recovery kept is {state}; one more recovery says: {said or 'done'}")
