"""The Matérn correlation that the dense references share, against 40 digits."""

import mpmath
import numpy as np
import pandas as pd
import pytest
from bugs.lib._drawn_network import parts
from dense_effects import Mixed
from reference import correlation

SMOOTHNESSES = [0.01, 0.5, 3, 3.1, 6.5, 10]


@pytest.mark.parametrize("nu", SMOOTHNESSES)
def test_the_correlation_is_right_at_every_distance(nu):
    distances = [*10.0 ** np.arange(-300, 4, 3), 1e40, 1e300]
    with mpmath.workdps(40):
        order = mpmath.mpf(nu)
        scale = 2 ** (1 - order) / mpmath.gamma(order)
        wanted = [float(scale * mpmath.mpf(x) ** order * mpmath.besselk(order, x)) for x in distances]
    found = correlation(np.array([0, *distances], np.longdouble), nu)
    np.testing.assert_allclose(found, [1, *wanted], rtol=0, atol=1e-13)


@pytest.mark.parametrize("nu", SMOOTHNESSES)
def test_a_site_is_wholly_correlated_with_itself_in_each_reference(nu):
    table = pd.DataFrame({"x": [0.0, 0.0, 0.3], "y": [0.0, 0.0, 0.4], "value": [1.0, 2.0, 3.0]})
    point = {"variance": 2, "range": 1, "smoothness": nu, "nugget": 0.5}
    assert Mixed(table, point).sigma[0, :2].tolist() == [2.5, 2]
    others = dict.fromkeys(["time_range", "static_variance", "drift_variance", "drift_range", "effect_variance"], 1)
    assert parts(table[["x", "y"]], 1, point | others)[0][0, :2].tolist() == [1, 1]
