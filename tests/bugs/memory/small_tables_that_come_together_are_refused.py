"""Small tables that reach an idle node together wait their turn, and are all read (P66; operations.md, Shares).

Each holds 3 MiB for its body, and then wants 6 to be read in. So they must not wait for each other's memory.
"""

import tempfile
from concurrent.futures import ThreadPoolExecutor

from _hard_tables import columns, read_table
from _security import Analyst, table
from cluster import Cluster
from verdict import verdict

file = table(20_000)


def refusals(at_once):
    with ThreadPoolExecutor(at_once) as pool:
        answers = pool.map(lambda analyst: read_table(analyst, file, read=columns("x", "y", "value")), 2 * analysts)
        return [answer for answer in answers if not isinstance(answer, dict)]


with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, flags=["--memory", "512MiB"]) as cluster:
    analysts = [Analyst(cluster, f"analyst{nth}") for nth in range(12)]
    assert not refusals(1)
    refused = refusals(12)

verdict(bool(refused), f"{len(refused)} of 24 tables of 1 MB, from twelve analysts at once, were refused {refused[:1]}")
