"""One analyst's bad uploads of 10 kB do not get another's evaluation refused as too large (P66, P69).

An upload reserves 3 MiB. But a header of 1 MiB in another encoding takes three times that, and is copied. And a row
of 1 MiB of commas takes eight bytes for each before it is refused. The node stops the evaluation for that excess.
"""

import gzip
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor

from _security import Analyst, table
from cluster import Cluster, refusal
from verdict import verdict


def ragged(name_bytes, commas):
    header = b"x,y,value," + b",".join(b"%04d" % nth + b"\xe9" * name_bytes for nth in range(1020))
    rows = [b"%d,1,2" % nth + b",1" * 1020 for nth in range(40)]
    return gzip.compress(b"\n".join([header, *rows, b"," * commas, b""]))


def errors_beside(file):
    """Of six evaluations that take nearly all the node's memory for work."""
    stop = threading.Event()

    def upload():
        while not stop.wait(0.02):
            assert refusal(eve.upload, file).code == "invalid_input"

    with ThreadPoolExecutor(5) as pool:
        uploads = [pool.submit(upload) for _ in range(5)]
        try:
            evaluations = [ann.evaluate(fit, 120, precision="double") for _ in range(6)]
        finally:
            stop.set()
    assert not any(ended.exception() for ended in uploads)
    return [ended.get("error", ended["state"]) for ended in evaluations if ended["state"] != "saved"]


with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, threads=4, flags=["--memory", "512MiB"]) as cluster:
    ann, eve = Analyst(cluster, "ann"), Analyst(cluster, "eve")
    fit = ann.open_fit(table(8600))
    assert not errors_beside(ragged(1, 10))
    errors = errors_beside(ragged(1010, 1_040_000))

verdict(bool(errors), f"beside eve's uploads, {len(errors)} of ann's 6 evaluations were not saved {errors[:1]}")
