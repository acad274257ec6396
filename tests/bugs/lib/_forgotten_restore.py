"""Scenes in which a cluster is lost, and one restore is tried out and forgotten before another is put to use."""

import contextlib
import time

from _storage_nodes import Nodes
from samples import POINT, sites

# The first seed, and a machine that only the trial uses.
TRIAL = (0, 4)


class Scene(Nodes):
    def back_up(self, name):
        assert self.command("backup", self.directory / name).returncode == 0
        return self.directory / name

    def work(self, node, fits=1):
        """Saves a result in each of so many new fits, and returns the last."""
        for _ in range(fits):
            fit = self.new_fit(self.dataset, node)
            assert self.evaluate(fit, POINT, node)["state"] == "saved"
        return fit

    def lose_all_and_try_out(self, backup):
        """The trial's nodes keep their folders and their key."""
        self.kill(0, 1, 2)
        self.wipe(0, 1, 2)
        self.give(self.restore(backup, *TRIAL), *TRIAL)
        self.restart(*TRIAL)
        time.sleep(2)
        self.kill(*TRIAL)

    def put_to_use(self, backup, *voters):
        """Every other node, and the client, gets this restore's key and token."""
        tried = self.keys[TRIAL[0]]
        self.give(self.restore(backup, *voters))
        self.give(tried, *TRIAL)

    def judge(self, fit, in_use):
        """Every node in use must have the result, and the trial, which serves beside them, must refuse the token."""
        used, tried = ([self.state(fit, node, 15) for node in nodes] for nodes in (in_use, TRIAL))
        is_bug = set(used) != {"saved"} or set(tried) != {"unauthorized"}
        return is_bug, f"of a saved result the cluster in use says {used}, and the forgotten one {tried}"


@contextlib.contextmanager
def scene():
    with Scene(5, seeds=3) as nodes:
        nodes.found()
        nodes.dataset = nodes.upload(sites(40))
        yield nodes
