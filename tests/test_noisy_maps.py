"""Variances are within 1% site by site where noisy rows lie close together, and the output says where they may not be."""

import noisy_maps
import numpy as np
import pandas as pd
import pytest


def case_of(layout, places, repeats, **parameters):
    rng = np.random.default_rng(7)
    points, new = noisy_maps.LAYOUTS[layout](rng, places), rng.random((5000, 2))
    tables = [pd.DataFrame(it, columns=["x", "y"]) for it in (points, new)]
    rows = rng.permutation(np.arange(len(points)).repeat(repeats))
    return noisy_maps.Case(layout, tables[0], rows, None, tables[1], {"variance": 1.0} | parameters)


def excesses(case, commands, folder):
    """For each command: by what share each variance is too large, and what the output admits."""
    values, expected = case.exact(every=4)
    for command in commands:
        (some, exact), (summary, found) = expected[command], case.run(command, values, folder, "--threads=2")
        assert found is not None, summary
        assert -1e-11 < (found[some] - exact).min() and (found[some] - exact).max() < summary["variance_error_bound"] + 1e-11
        assert all(warning in summary["stderr"] for warning in summary.get("warnings", []))
        yield (found[some] - exact) / np.maximum(exact, 1e-7), noisy_maps.admitted(summary)


@pytest.mark.parametrize(
    ("layout", "places", "repeats", "smoothness"), [("stations", 3000, 30, 1.5), ("tracks", 3000, 8, 1.5), ("clusters", 3000, 5, 2.5)]
)
def test_every_variance_is_within_one_percent(tmp_path, layout, places, repeats, smoothness):
    case = case_of(layout, places, repeats, range=0.15, smoothness=smoothness, nugget=3.0)
    for excess, (loose, _) in excesses(case, ["predict", "validate"], tmp_path):
        assert excess.max() < 0.01 and loose == 0


def test_the_output_says_where_it_cannot_vouch_for_one_percent(tmp_path):
    """Beside a site with next to no noise, a variance is so small that the check's own errors hide it."""
    case = case_of("swaths", 4000, 1, range=0.05, smoothness=1.5, nugget=1e-9)
    case.new[:2500] = case.places[:2500].to_numpy() + 2e-5
    ((excess, (loose, most)),) = excesses(case, ["predict"], tmp_path)
    assert 0 < loose <= 5000 and (excess > 0.01).sum() <= loose and excess.max() <= most
