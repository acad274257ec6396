"""A `network` fit must reach the peak of its drift, even where a sample of the stations shows none."""

from _drawn_network import drawn, loglik
from _maps_common import agrees, node, shell
from verdict import verdict

POINT = {"variance": 50, "range": 60, "smoothness": 1.5, "nugget": 3.5, "time_range": 1.2}
POINT |= {"static_variance": 10, "drift_variance": 3, "drift_range": 1.2, "effect_variance": 4}
rows = drawn(150, 14, POINT, seed=5)


def gain(fit):
    """What another drift range adds to the log-likelihood, with all else as it is."""
    assert agrees(fit["loglik"], loglik(rows, fit["parameters"]))
    return max(loglik(rows, fit["parameters"] | {"drift_range": days}) for days in (0.2, 0.5, 1, 2, 4)) - fit["loglik"]


with node() as folder:
    rows.to_csv(folder / "rows.csv", index=False)
    held, found = (
        shell("fit", folder / "rows.csv", "--covariance=network", *more) for more in (["--fix=drift_range=2"], [])
    )
assert held["converged"] and gain(held) < 0.01, "the control, with that range held off the plateau"
short = held["loglik"] - found["loglik"]
verdict(
    not found["converged"] or max(gain(found), short) > 0.05,
    f"converged is {found['converged']} at drift_range {found['parameters']['drift_range']:.4f}; "
    f"changing only that gains {gain(found):.2f}, "
    f"and a fit with it fixed at 2 is {short:.2f} higher",
)
