"""A `network` fit must end at the same peak for any order of its rows."""

from _drawn_network import drawn, given
from _maps_common import agrees, node, shell
from verdict import verdict

POINT = {"variance": 50, "range": 60, "smoothness": 1.5, "nugget": 3.5, "time_range": 1.2}
POINT |= {"static_variance": 10, "drift_variance": 3, "drift_range": 1.2, "effect_variance": 4}
rows = drawn(150, 14, POINT, seed=5)
with node() as folder:
    files = [folder / "as_drawn.csv", folder / "south_to_north.csv"]
    rows.to_csv(files[0], index=False)
    rows.sort_values(["y", "time"]).to_csv(files[1], index=False)
    assert agrees(
        *(shell("loglik", file, "--covariance=network", "--intercept", given(POINT))["loglik"] for file in files)
    )
    first, again, second = (shell("fit", file, "--covariance=network") for file in [files[0], *files])
assert agrees(first["loglik"], again["loglik"]), "the control, with the same order twice"
seen = [
    f"{fit['loglik']:.2f} at range {fit['parameters']['range']:.1f}, smoothness {fit['parameters']['smoothness']:.2f}"
    for fit in (first, second)
]
verdict(abs(first["loglik"] - second["loglik"]) > 0.05, " against ".join(seen))
