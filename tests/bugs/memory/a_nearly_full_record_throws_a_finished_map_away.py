"""A fit that is open can still save a map when other analysts have nearly filled the record."""

import contextlib
import tempfile
import time

from _runtime_scenes import analyst
from cluster import Cluster, Refused
from samples import POINT, sites
from verdict import verdict


def post(path, body, token):
    return cluster.request("POST", f"/v1/{path}", body, token=token)


def leave_fits(token, count):
    with contextlib.suppress(Refused):
        body = {"dataset": post("datasets", sites(10), token)["id"], "optimize": {"data": "x" * 15_000}}
        for _ in range(count):
            post(f"fits/{post('fits', body, token)['id']}/cancel", {}, token)


def a_map(variance):
    body = {"parameters": POINT | {"variance": variance}, "predict_at": places}
    try:
        seq = post(f"fits/{fit}/evaluations", body, ann)["seq"]
    except Refused:
        return "refused at once"
    ended = cluster.result(fit, seq)
    return ended.get("error") or ended["state"]


with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, flags=["--memory", "256MiB"]) as cluster:
    leave_fits(ann := analyst(cluster, "ann"), 12)
    dataset, places = (post("datasets", sites(count), ann)["id"] for count in (100, 6000))
    fit = post("fits", {"dataset": dataset}, ann)["id"]
    assert a_map(1) == "saved", "the control"
    for nth in range(6):
        leave_fits(analyst(cluster, f"other-{nth}"), 300)
    began = time.monotonic()
    seen = a_map(2)
    seconds = time.monotonic() - began

verdict(seen not in ("saved", "refused at once"), f"after {seconds:.0f} s the map is: {seen}")
