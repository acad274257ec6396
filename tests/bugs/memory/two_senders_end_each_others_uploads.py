"""Two senders of one upload under one key, each of which repeats it until it is answered, end each other's tries for ever.

A right program answers both with the same dataset (docs/api.md: repeat it with the same key until it is answered).
With the argument `control` the keys differ.
"""
import http.client, json, os, sys, tempfile, threading, time

from cluster import Cluster
from samples import sites
from verdict import verdict

FILE, SENDING, PATIENCE = sites(20_000), 6, int(os.environ.get("PATIENCE", 22))
log, answers = [], {}


def send(node, key):
    link = http.client.HTTPConnection(cluster.urls[node].removeprefix("http://"), timeout=60)
    link.putrequest("POST", "/v1/datasets")
    for header in {"Authorization": f"Bearer {cluster.token}", "Idempotency-Key": key, "Content-Length": len(FILE)}.items():
        link.putheader(*header)
    link.endheaders()
    part = len(FILE) // 40 + 1
    try:
        for at in range(0, len(FILE), part):
            link.send(FILE[at : at + part])
            time.sleep(SENDING / 40)
    except OSError:
        pass
    try:
        return json.load(link.getresponse())
    except OSError as error:
        return {"error": {"message": repr(error)}}


def sender(node):
    time.sleep(node * SENDING / 2)
    while time.monotonic() < end:
        answer = send(node, f"job-{node}" if "control" in sys.argv else "job")
        if "id" in answer:
            return answers.update({node: f"after {time.monotonic() - end + PATIENCE:.0f} s"})
        log.append(answer["error"]["message"])
        time.sleep(0.2)


with tempfile.TemporaryDirectory() as folder, Cluster(3, folder, flags=["--memory", "1GiB"]) as cluster:
    end = time.monotonic() + PATIENCE
    threads = [threading.Thread(target=sender, args=[node]) for node in (0, 1)]
    [it.start() for it in threads], [it.join() for it in threads]
verdict(len(log) > 4, f"{len(log)} tries of {SENDING} s each were refused in {PATIENCE} s: {set(log)}; answers: {answers}")
