"""A voter is lost, and a spare node is being sent the ledger when it goes down for ten seconds. The former voter comes
back, so the spare gets no vote. The results that had reached it stay in its `ledger.redb` for good: long after
their fit is deleted and the voters have dropped them, its parameters and predictions can be read there. They also
keep their room, which may be as much as the whole ledger's.

It breaks "The data folder" in docs/operations.md (the ledger's files are on the voters, and a former voter erases
its log once the cluster is 1,024 entries ahead), and N119 (a deleted fit's space is used again).

Cause: pages are written as they arrive, before the snapshot (crates/ledger/src/seat/network.rs, `Message::Pages`).
But `is_left_behind` (seat/retirement.rs) is false for a file without a last log entry, so `erase_log` never
runs.

A right program erases them.
"""

import contextlib
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import point, sites
from verdict import verdict

SPARE = 3
PLACES = {"x": [nth / 4096 for nth in range(4096)], "y": [0.5] * 4096}


def pages_of_the_fit(file):
    """Counts the packed pages that have the fit's predictions. Each begins near the start of a block."""
    content, found = file.read_bytes(), 0
    for start in (block + offset for block in range(0, len(content), 4096) for offset in range(32)):
        with contextlib.suppress(zlib.error):
            page = zlib.decompressobj(-15).decompress(content[start : start + 100_000]) if content[start] else b""
            found += b'"prediction":{"mean":[' in page
    return found


def call(nodes, *request):
    """Through the first node that runs."""
    node = next(node for node in range(SPARE) if not nodes.has_exited(node))
    answer = patiently(lambda: nodes.request(*request, node=node), 60)
    assert isinstance(answer, dict), answer
    return answer


def roles(nodes):
    return {nodes.urls.index(it["url"]): it["role"] for it in call(nodes, "GET", "/v1/status?usage=false")["nodes"]}


def outcome():
    with Nodes(4, seeds=3, memory="384MiB") as nodes:
        nodes.found()
        nodes.restart(SPARE)
        file, dataset = nodes.data(SPARE) / "ledger.redb", nodes.upload(sites(50))
        fit = nodes.new_fit(dataset)
        for step in range(200):
            assert nodes.evaluate(fit, point(step), predict=PLACES)["state"] == "saved"
        lost = next(node for node, role in roles(nodes).items() if role == "voter")
        nodes.kill(lost)
        while file.stat().st_size < 4 << 20:
            time.sleep(0.001)
        nodes.kill(SPARE)
        nodes.restart(lost)
        wait_until(lambda: roles(nodes).get(lost) == "voter", "the vote to return")
        wait_until(lambda: SPARE not in roles(nodes), "the spare to be counted as lost")
        time.sleep(3)
        assert pages_of_the_fit(file)
        nodes.restart(SPARE)
        call(nodes, "DELETE", f"/v1/fits/{fit}")
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda count: call(nodes, "POST", "/v1/quotas", {"fits": count}), range(1, 3000)))
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: not pages_of_the_fit(file), "the erasure")
        assert roles(nodes)[SPARE] == "other"
        return pages_of_the_fit(file)


left = outcome()
verdict(
    left > 0,
    f"3,000 entries after a fit's deletion, a node without a vote has {left} pages of it; right is 0",
)
