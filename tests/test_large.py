"""Datasets too large for a dense reference, against exact values by Fourier transform. `full_size.py` does the same at 800,000 sites."""

import full_size
import pytest
from test_accuracy import compare, judge


@pytest.mark.parametrize(
    ("layout", "changes"),
    [
        ("rings", {}),
        ("rings", {"smoothness": 1.8, "range": 0.02, "nugget": 0.5}),
        ("grid", {"smoothness": 0.8, "nugget": 0.2}),
        ("stations", {"smoothness": 0.35, "range": 0.5, "nugget": 1e-3}),
    ],
)
def test_the_default_method_is_within_its_bound(cluster, layout, changes):
    judge([compare(cluster, full_size.make(layout, 30_000, full_size.MEDIUM | changes, seed=1))], "multiscale")
