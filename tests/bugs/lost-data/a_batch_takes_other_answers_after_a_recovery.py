"""A batch of evaluations that spans a forced recovery returns the log-likelihoods of other parameters.

A recovery or a restore can lose a fit's latest submissions, and their seqs are then given out again. A client that
has several in flight submits the next, is given the seq of a lost one, and takes that answer for both.

It breaks promise 1 (within 1e-8 or an explicit error). A right program returns each point's own number, or an error.
"""

import shutil
import signal

import cholla
from _storage_nodes import Nodes
from cholla.series import Series
from samples import point, sites
from verdict import verdict


class Interrupted(cholla.Cluster):
    """The record goes back to just after the first submission, when the client first asks for an answer."""

    old_disk = has_gone_back = None

    def request(self, method, path, *arguments, **keywords):
        if method == "GET" and "/evaluations/" in path and not self.has_gone_back:
            self.has_gone_back = True
            nodes.kill(0, 1)
            nodes.wipe(0, 1)
            self.old_disk.rename(nodes.data(0))
            assert nodes.recover(0, 1).returncode == 0
            nodes.restart(0, 1)
        answer = super().request(method, path, *arguments, **keywords)
        if method == "POST" and path.endswith("/evaluations") and not self.old_disk:
            nodes.processes[0].send_signal(signal.SIGSTOP)
            self.old_disk = shutil.copytree(nodes.data(0), nodes.directory / "old-disk")
            nodes.processes[0].send_signal(signal.SIGCONT)
        return answer


with Nodes(2, seeds=2) as nodes:
    nodes.found()
    dataset, requests = nodes.upload(sites(100)), [{"parameters": point(step)} for step in range(4)]
    right = Series(cholla.Cluster(nodes.urls, nodes.token), dataset).run(requests, 2, False)
    try:
        got = Series(Interrupted(nodes.urls, nodes.token), dataset).run(requests, 2, False)
        wrong = sum(ours["loglik"] != theirs["loglik"] for ours, theirs in zip(got, right))
        seen = f"{wrong} of 4 numbers were those of other points"
    except cholla.ChollaError as error:
        wrong, seen = 0, f"the batch ended with '{error}'"

verdict(wrong > 0, f"{seen}; right is each point's own number, or an error")
