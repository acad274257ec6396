"""Small gradients side by side take a node beyond its memory: about 300 MiB of 256 with eight threads, and 380 with four threads and 100 covariates.

The matrices of the landmarks' pools are not in any forecast. `--memory` is the most that a node has resident. A right node makes some wait.
"""

import tempfile

import numpy as np
import pandas as pd
from _security import peak_mib
from cluster import Cluster
from verdict import verdict

MEMORY_MIB = 256
MODEL = {"variance": 1, "range": 0.01, "smoothness": 0.5, "nugget": 0.5, "variance2": 1, "range2": 0.1, "smoothness2": 1.5}


def peak(threads, sites, terms, evaluations):
    names = [f"c{nth}" for nth in range(terms)]
    table = pd.DataFrame(np.random.default_rng(3).random((sites, 3 + terms)).round(6), columns=["x", "y", "value", *names])
    fields = {"covariance": "nested", "mean": {"reml": True, "covariates": names}, "gradient": True}
    with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, threads, flags=["--memory", f"{MEMORY_MIB}MiB"]) as cluster:
        dataset = cluster.upload(table.to_csv(index=False))
        fits = [cluster.new_fit(dataset) for _ in range(evaluations)]
        for fit, seq in [(fit, cluster.submit(fit, MODEL | {"variance": 1 + nth / 100}, **fields)) for nth, fit in enumerate(fits)]:
            assert cluster.result(fit, seq)["state"] == "saved"
        return peak_mib(cluster)


peaks = [peak(8, 500, 0, 24), peak(4, 450, 100, 12)]
verdict(max(peaks) > MEMORY_MIB, f"the nodes reached {peaks} MiB; --memory is {MEMORY_MIB} MiB")
