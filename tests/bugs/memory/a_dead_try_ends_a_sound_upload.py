"""A try that its client gave up long ago ends the later try, which is sound, when its paused node wakes.

A right program saves it, since the quota has room for both. With `control` the node is not woken.
"""
import http.client, json, sys, tempfile, time

from cluster import Cluster, members
from samples import sites
from verdict import verdict

FILE = sites(200_000)


def begin(node):
    link = http.client.HTTPConnection(cluster.urls[node].removeprefix("http://"), timeout=60)
    headers = {"Authorization": f"Bearer {cluster.token}", "Idempotency-Key": "one", "Content-Length": len(FILE)}
    link.request("POST", "/v1/datasets", FILE[:1000], headers)
    return link


with tempfile.TemporaryDirectory() as folder, Cluster(3, folder, flags=["--memory", "1GiB"]) as cluster:
    cluster.pause(2)
    first = begin(2)
    first.sock.settimeout(1)
    try:
        first.send(FILE[1000:])
    except TimeoutError:
        pass
    first.close()  # The client gives up, and turns to the next node.
    second, part = begin(1), len(FILE) // 100 + 1
    try:
        for nth, at in enumerate(range(1000, len(FILE), part)):
            second.send(FILE[at : at + part])
            time.sleep(0.1)
            if nth == 10 and "control" not in sys.argv:
                cluster.resume(2)
    except OSError:
        pass
    try:
        answer = json.load(second.getresponse())
    except OSError as error:
        answer = repr(error)
    cluster.resume(2)
    kept = cluster.request("GET", "/v1/datasets", node=1)
verdict("id" not in answer, f"the later try gives {answer}; the cluster has {kept}")
