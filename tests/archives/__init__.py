"""A kind of case that both searches draw: a network's archive is fitted, and the saved fit maps later rows.

The shell, Python and R must all give the dense solution's log-likelihood and means. No refusal is allowed.
"""

import tempfile
from pathlib import Path

import numpy as np

from . import doors
from .network import Network
from .storage import store


def faults(seed, index, cluster, library, keep=None):
    """What is wrong with the answers to one case, and then what the case is. `library` has the R package."""
    random, found = np.random.default_rng([seed, index, 1]), []
    network = Network(random)
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(tempfile.mkdtemp(prefix=f"archive-{index}-", dir=keep or scratch)).resolve()
        paths = [store(random, getattr(network, name), folder / name) for name in ("fitted", "later", "new")]
        access = {"CHOLLA_SERVER": ",".join(cluster.urls), "CHOLLA_TOKEN": cluster.token, "R_LIBS": str(library)}
        right = network.solve()
        for door in doors.shell, doors.python, doors.r:
            try:
                loglik, means = door(network, paths, folder, access)
                assert abs(loglik / right[0] - 1) < 2e-8, f"WRONG log-likelihood: {loglik} for {right[0]}"
                assert np.allclose(means, right[1], 1e-5, 1e-4), f"WRONG means: {means} for {right[1]}"
            except Exception as error:  # A client's crash is a finding too, and must not end the search.
                found.append(f"{door.__name__} on an archive: {error}")
        return found and [*found, f"| {network}", *(f"| {path.relative_to(folder)}" for path in paths)]
