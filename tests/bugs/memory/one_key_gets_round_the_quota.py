"""One idempotency key is a way round the storage quota: every try is let in, and writes uncharged for two seconds.

A right program never has much more of an owner's bytes on its disks than the quota. With `control` the keys differ.
"""
import contextlib, http.client, sys, tempfile, threading, time
from pathlib import Path

from cluster import Cluster
from verdict import verdict

QUOTA, TRIES = 10_000_000, 24
BODY = b"x,y,value\n" + b"0.12345,0.12345,0.1\n" * (QUOTA // 20 - 10)


def send(nth):
    while time.monotonic() < end:
        link = http.client.HTTPConnection(cluster.urls[0].removeprefix("http://"), timeout=4)
        key = f"key-{nth}" if "control" in sys.argv else "key"
        headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": key, "Content-Length": len(BODY)}
        with contextlib.suppress(OSError):
            link.request("POST", "/v1/datasets", BODY[:-1], headers)
            link.getresponse().read()
        link.close()
        time.sleep(0.1)


def on_disk():
    total = 0
    for file in [*Path(f"/proc/{cluster.nodes[0]['pid']}/fd").iterdir()]:  # Drafts have no name.
        with contextlib.suppress(OSError):
            total += file.stat().st_blocks * 512
    return total


with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, flags=["--memory", "4GiB"]) as cluster:
    token = cluster.request("POST", "/v1/tokens", {"name": "ann"})["token"]
    cluster.request("POST", "/v1/quotas", {"name": "ann", "storage": QUOTA})
    before, seen, end = on_disk(), [], time.monotonic() + 10
    threads = [threading.Thread(target=send, args=[nth]) for nth in range(TRIES)]
    [it.start() for it in threads]
    while time.monotonic() < end:
        seen.append((on_disk() - before) / QUOTA)
        time.sleep(0.1)
    [it.join() for it in threads]
verdict(max(seen) > 2, f"the disk holds up to {max(seen):.1f} times the quota, and {sorted(seen)[len(seen) // 2]:.1f} times at the median")
