"""An analyst who has their share of the nodes may start more only on nodes that nobody else uses. Among more analysts
than nodes there may be none. So an evaluation of 30 sites stays queued until the same analyst's long one, of another
fit, has ended, though memory is free. The manual says that small evaluations can start beside any others. A right
program starts it at once, within that analyst's share of the workers.
"""

import tempfile
from pathlib import Path

from _crowd import analyst, point, sites
from cluster import Cluster, cholla, wait_until
from verdict import verdict

with (
    tempfile.TemporaryDirectory() as folder,
    Cluster(3, Path(folder, "cluster"), flags=["--memory", "3GiB"]) as cluster,
):
    data = Path(folder, "large.csv")
    cholla("simulate", "--case", "cities", "--sites", 120_000, "--seed", 1, "--output", data)
    busy = [analyst(cluster, f"busy-{nth}") for nth in range(6)]
    fits = [view.new_fit(view.upload(data.read_bytes())) for view in busy]
    ann = busy[0]
    tiny = ann.new_fit(ann.upload(sites(30, 1)))
    for view, fit in zip(busy, fits, strict=True):
        view.submit(fit, point(0), nodes=1)
    wait_until(
        lambda: cluster.request("GET", "/v1/status")["running"] == len(busy), "all the long evaluations to start"
    )
    answer = ann.evaluate(tiny, point(0))
    ended = [
        view.request("GET", f"/v1/fits/{fit}/evaluations/0")["state"] for view, fit in zip(busy, fits, strict=True)
    ].count("saved")
    assert answer["state"] == "saved", answer

verdict(ended > 0, f"30 sites were answered after {ended} of the {len(busy)} long evaluations")
