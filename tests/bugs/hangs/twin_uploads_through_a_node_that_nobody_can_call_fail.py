"""One file is uploaded several times at once, through a node whose port is closed. Each upload must succeed.

The node sends the holders the file piece by piece, and one upload's pieces must not spoil the draft of another's.
"""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

from _firewalled_nodes import Wired
from _storage_nodes import patiently
from samples import sites
from verdict import verdict

ROUNDS, TWINS = 4, 4

with Wired(4) as nodes, ThreadPoolExecutor(TWINS) as pool:
    nodes.begin()
    (walled,) = nodes.having("other")
    nodes.filter(walled, "iifname eth0 tcp dport 7400 reject with tcp reset")
    assert isinstance(first := patiently(partial(nodes.upload, sites(100), walled), 60), str), first
    answers = []
    for seed in range(ROUNDS):
        upload = partial(nodes.upload, sites(150_000, seed), walled)
        answers += pool.map(patiently, [upload] * TWINS, [0] * TWINS)
refusals = [str(answer) for answer in answers if not isinstance(answer, str)]
verdict(bool(refusals), f"{len(refusals)} of {len(answers)} uploads were refused {refusals[:1]}; right is none")
