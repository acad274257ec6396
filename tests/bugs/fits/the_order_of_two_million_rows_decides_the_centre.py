"""A global grid has no centre, so its anisotropic fit must be refused, even where the search reads only a sample."""

import numpy as np
from _numerics_common import one_node
from cluster import Refused
from verdict import verdict

CELLS = [f"{lon},{lat}," for lon in range(-175, 180, 10) for lat in range(-85, 90, 10)]


def centre(cluster, repeats, seed):
    """That of the fit, or None if it is refused for lack of one."""
    rows = np.random.default_rng(seed).permutation(repeats * len(CELLS)).tolist()
    dataset = cluster.upload("lon,lat,value\n" + "".join(f"{CELLS[row % len(CELLS)]}{row % 97}\n" for row in rows))
    try:
        fit = cluster.request("POST", "/v1/fits", {"dataset": dataset, "optimize": {"covariance": "anisotropic"}})
    except Refused as refusal:
        assert "centre" in refusal.message, refusal
        return None
    cluster.request("POST", f"/v1/fits/{fit['id']}/cancel")
    return fit.get("centre")


with one_node("4GiB") as cluster:
    assert centre(cluster, 3000, seed=1) is None
    centres = [centre(cluster, 3300, seed) for seed in (1, 2)]

verdict(
    any(centres),
    f"two orders of one global grid of 2,138,400 rows get the centres {centres}; with 1,944,000 rows it has none",
)
