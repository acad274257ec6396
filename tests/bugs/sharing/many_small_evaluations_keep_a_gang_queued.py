"""A node takes 16 runs, and admission keeps memory for an evaluation that waits, but no place among those runs. So
where more analysts are at work than there are places, each place that falls free goes to a later evaluation of one
node, and one that needs a place on several nodes at once stays queued. The manual says that fits which wait get their
turns in order. A right program starts it within a round or two of the others' evaluations.
"""

import random
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from _crowd import analyst, point, sites
from cluster import Cluster
from verdict import needs, verdict

needs(gibibytes=24)
NODES, ANALYSTS, ROUNDS = 5, 110, 6
ended, stop = [], threading.Event()


def keep_evaluating(view, nth):
    fit = view.new_fit(view.upload(sites(random.Random(nth).randrange(1000, 2500), nth)))
    while not stop.is_set():
        ended.append(view.evaluate(fit, point(0), node=nth % NODES)["state"])


with tempfile.TemporaryDirectory() as folder, Cluster(NODES, Path(folder), flags=["--memory", "4GiB"]) as cluster:
    ann = analyst(cluster, "ann")
    fit = ann.new_fit(ann.upload(sites(3000, -1)))
    with ThreadPoolExecutor(ANALYSTS) as pool:
        crowd = [pool.submit(keep_evaluating, analyst(cluster, f"other-{nth}"), nth) for nth in range(ANALYSTS)]
        try:
            while len(ended) < 2 * ANALYSTS and not any(it.done() for it in crowd):
                time.sleep(0.1)
            seq, before, began = ann.submit(fit, point(0), nodes=NODES), len(ended), time.monotonic()
            state = "queued"
            while state == "queued" and len(ended) - before < ROUNDS * ANALYSTS:
                state = ann.request("GET", f"/v1/fits/{fit}/evaluations/{seq}?wait=0.1")["state"]
            passed, waited = len(ended) - before, time.monotonic() - began
        finally:
            stop.set()
    [it.result() for it in crowd]

verdict(
    state == "queued",
    f"on {NODES} nodes it was {state} after {waited:.0f} s, in which {ANALYSTS} others got {passed} answers",
)
