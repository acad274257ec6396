"""Analysts open small fits with 99 covariates, each up to their own limit, in turn or all at once.

The results hold the coefficients' covariance. They must not take a node of 256 MiB beyond its memory, though the record
is still small when the fits are opened.
"""

import tempfile
from concurrent.futures import ThreadPoolExecutor

from _large_panels import panel
from _security import Analyst, peak_mib
from cluster import Cluster, Refused
from verdict import verdict

MEMORY, ANALYSTS, COVARIATES = 256, 12, 99
OPTIONS = {
    "mean": {"covariates": [f"c{nth}" for nth in range(COVARIATES)]},
    "fixed": {"range": 0.1, "smoothness": 0.5, "nugget": 0},
}


def peak_after(is_in_turn):
    """In MiB, and the number of fits that were taken."""

    def finish(analyst, fit):
        while (seen := analyst.request("GET", f"/v1/fits/{fit}?wait=20"))["state"] in ("queued", "running"):
            pass
        assert seen["state"] == "done", seen

    def work(nth):
        analyst, fits = Analyst(cluster, f"analyst-{nth}"), []
        body = {"dataset": analyst.upload(panel(120, 1, covariates=COVARIATES)), "optimize": OPTIONS}
        try:
            for _ in range(200):
                fits.append(analyst.request("POST", "/v1/fits", body)["id"])
                if is_in_turn:
                    finish(analyst, fits[-1])
        except Refused as refusal:
            assert refusal.code in ("unavailable", "over_quota"), refusal
        for fit in fits:
            finish(analyst, fit)
        return len(fits)

    with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, flags=["--memory", f"{MEMORY}MiB"]) as cluster:
        with ThreadPoolExecutor(ANALYSTS) as pool:
            taken = sum(pool.map(work, range(ANALYSTS)))
        return peak_mib(cluster), taken


usual, in_turn = peak_after(True)
assert usual <= MEMORY, (usual, in_turn)
peak, at_once = peak_after(False)
verdict(
    peak > MEMORY,
    f"a node of {MEMORY} MiB took {at_once} fits at once and had {peak} MiB; in turn, {in_turn} and {usual} MiB",
)
