"""One analyst's long polls keep the others on that node from their saved results and from uploading, for five minutes.

Eve has a fit on a wide table whose unused columns have labels in two spellings, so its record is long. As many of her
programs as her share allows wait for that fit with `?wait=300`. Ann then asks for a saved evaluation that has gone to
the ledger's file, for her fit, or for its history, and gets no answer until the polls end. Nor does bob's upload.

It breaks P66, and the manual's rule for this memory: a slow request gives way to another analyst's.

A poll kept the room for its answer for all of its wait, and a stored page needs more than was left.

A right program answers ann and bob while the polls still wait.
"""

import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

from _access_crowd import crowd, fit_with_a_stored_page, with_labels
from _security import Analyst, table
from cluster import Cluster
from verdict import verdict

POLLS, PATIENCE = 96, 120


def is_answered(analyst, method, path, body=None):
    try:
        return analyst.request(method, path, body, timeout=PATIENCE) is not None
    except TimeoutError:
        return False


with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, flags=["--memory", "512MiB"]) as cluster:
    ann, bob, eve = (Analyst(cluster, name) for name in ("ann", "bob", "eve"))
    fit, path = fit_with_a_stored_page(ann), f"/v1/fits/{eve.open_fit(with_labels(300))}?wait=300"
    with crowd(cluster.urls, eve.token, "GET", path, POLLS) as polls, ThreadPoolExecutor() as pool:
        # This only lets the polls take what they take.
        time.sleep(3)
        paths = [f"/v1/fits/{fit}{it}" for it in ("/evaluations/0", "", "/history")]
        asked = [pool.submit(is_answered, ann, "GET", it) for it in paths]
        time.sleep(1)
        asked.append(pool.submit(is_answered, bob, "POST", "/v1/datasets", table(20)))
        held_up = [it.result() for it in asked].count(False)
    assert not polls, f"the polls were not all within eve's share: {polls}"

verdict(held_up > 0, f"beside {POLLS} idle polls of eve's, {held_up} of 4 requests of ann's and bob's had no answer")
