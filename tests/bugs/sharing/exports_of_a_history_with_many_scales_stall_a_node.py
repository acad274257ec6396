"""An analyst's exports of a fit whose evaluations each have other terms in their `scale` stall a node for everyone.

Each term is a column of the history, so the time grows with the square of the evaluations. With 6,000 of them and 16
exports, another analyst got no status for half a minute.

It breaks P66 (one analyst cannot stall the others), and threatens P68 (`--memory`).

The node made each page of the table whole, on the thread that serves its sockets, and with no turn.

A right program makes the rows in the caller's turn, and refuses a table with more columns than any dataset can fill.
"""

import tempfile
from concurrent.futures import ThreadPoolExecutor

from _access_crowd import crowd
from _access_http import call
from _security import PARAMETERS, Analyst, table
from cluster import Cluster
from verdict import verdict

EVALUATIONS, EXPORTS = 500, 48


def submit_and_end(numbers):
    def submit(nth):
        terms = [f"{letter}{nth:x}" for letter in "ghijklmn"]
        parameters = PARAMETERS | {"range": 1 + nth} | {f"scale_{term}": 0 for term in terms}
        return eve.submit(fit, parameters=parameters, scale=terms)

    with ThreadPoolExecutor(8) as pool:
        last = max(pool.map(submit, numbers))
    assert eve.request("GET", f"/v1/fits/{fit}/evaluations/{last}?wait=300", timeout=330)["state"] == "failed"


with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, flags=["--memory", "8GiB"]) as cluster:
    ann, eve = Analyst(cluster, "ann"), Analyst(cluster, "eve")
    fit = eve.open_fit(table(20))
    submit_and_end(range(EVALUATIONS))
    path = f"/v1/fits/{fit}/history"
    header, *rows = eve.request("GET", path).splitlines()
    assert [row.split(",")[0] for row in rows] == [str(seq) for seq in range(EVALUATIONS)]
    assert {row.count(",") for row in rows} == {header.count(",")} and header.count("scale_") == 8 * EVALUATIONS
    with crowd(cluster.urls, eve.token, "GET", path, EXPORTS) as exports:
        exports.await_answers()
        passed = exports.overtaking(lambda: ann.request("GET", "/v1/status"))
    submit_and_end(range(EVALUATIONS, EVALUATIONS + 20))
    status, _ = call(cluster, eve.token, "GET", path)

verdict(
    passed > EXPORTS / 12 or status != 413,
    f"{passed} of eve's exports ended during one request of ann's; one with over 4,096 columns got {status}",
)
