"""An analyst who asks for a tiny evaluation now and then is given a whole node, and leaves it idle. So three such
analysts keep another's large evaluation on one node of four, and it takes over twice as long. The manual divides the
nodes "between the analysts who can use them". A right program gives a large evaluation the nodes that others leave
idle.
"""

import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from _crowd import analyst, point
from cluster import Cluster, cholla, wait_until
from verdict import verdict

NODES, PAUSE = 4, 0.1
answers, stop = [0] * (NODES - 1), threading.Event()


def dabble(view, nth):
    fit = view.new_fit(view.upload("x,y,value\n0,0,1\n0,1,2\n1,0,0\n1,1,-1\n"))
    while not stop.wait(PAUSE):
        answers[nth] += view.evaluate(fit, point(0))["state"] == "saved"


with (
    tempfile.TemporaryDirectory() as folder,
    Cluster(NODES, Path(folder, "cluster"), flags=["--memory", "3GiB"]) as cluster,
):
    data = Path(folder, "large.csv")
    cholla("simulate", "--case", "cities", "--sites", 50_000, "--seed", 1, "--output", data)
    ann = analyst(cluster, "ann")
    fit = ann.new_fit(ann.upload(data.read_bytes()))
    with ThreadPoolExecutor(NODES) as pool:
        others = [pool.submit(dabble, analyst(cluster, f"other-{nth}"), nth) for nth in range(NODES - 1)]
        try:
            wait_until(lambda: min(answers) >= 3, "the others' first answers")
            nodes = ann.evaluate(fit, point(0))["report"]["nodes"]
        finally:
            stop.set()
    [other.result() for other in others]

# On crowded cores, up to half of the nodes may count as slow, and be left out for that.
verdict(2 * nodes < NODES, f"beside {NODES - 1} nearly idle analysts it had {nodes} of {NODES} nodes")
