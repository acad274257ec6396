"""A node keeps at most 64 files of predictors, however small they are. So one analyst's 70 fits push another's
predictors out of three healthy nodes. That fit's next evaluation starts over and chooses new ones, and its bits are not
its twin's. The manual gives 256 MiB as the only limit, and promises that one analyst has only a share of what a node
holds. A right program keeps the predictors of a fit that goes on, while there is room.
"""

import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from _crowd import analyst, point
from cluster import Cluster, cholla
from verdict import verdict

FITS = 70

with (
    tempfile.TemporaryDirectory() as folder,
    Cluster(3, Path(folder, "cluster"), flags=["--memory", "3GiB"]) as cluster,
):
    data = Path(folder, "sites.csv")
    cholla("simulate", "--sites", 20_000, "--seed", 1, "--output", data)
    ann, bob = analyst(cluster, "ann"), analyst(cluster, "bob")
    hers, his = ann.upload(data.read_bytes()), bob.upload(data.read_bytes())
    twin_fit, fit = ann.new_fit(hers), ann.new_fit(hers)
    twin = [ann.evaluate(twin_fit, point(step)) for step in range(2)][-1]
    assert twin["report"]["predictors_from"] is not None, twin
    ann.evaluate(fit, point(0))
    with ThreadPoolExecutor(3) as pool:
        # Each fit has a point of its own, and so predictors of its own.
        ended = list(pool.map(lambda nth: bob.evaluate(bob.new_fit(his), point(20 * nth + 20)), range(FITS)))
    assert all(it["state"] == "saved" for it in ended)
    second = ann.evaluate(fit, point(1))


def told(evaluation):
    report = evaluation["report"]
    return (
        f"{evaluation['loglik']!r} with the predictors of {report['predictors_from']} in {report['task_seconds']:.2f} s"
    )


verdict(second["loglik"] != twin["loglik"], f"after another's {FITS} fits: {told(second)}; its twin: {told(twin)}")
