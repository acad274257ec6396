"""A short, seeded run of the search in `climb/`, aimed where the bounds have failed before, and at large."""

import random
from itertools import islice

import pytest
from climb.ascent import climb, is_over
from climb.genes import Pool

# An exact gradient takes several times as long.
STEPS, STEPS_OF_GRADIENTS = 120, 40
NEARLY_SINGULAR = {"rows": [12, 16, 20], "layout": ["pairs"], "smoothness": [2.5, 3.5], "covariance": ["matern"]}
NEARLY_SINGULAR |= {"nugget": [-16, -11], "range": [0, 1.5], "cluster": [-6, -3], "method": [None], "mean": [1]}
NEARLY_SINGULAR |= {"kinds": [0], "noise": [0], "bivariate": [0]}
# A rough covariate, then smooth ones, then a rough one again: their Gram matrix is nearly singular too.
MIXED_TERMS = {"terms": ["w x y h", "w x h", "w smooth h"], "trend": [-2, 2], "log": [0], "scale": [0], "slopes": [0]}
SMALL = {"rows": [6, 9, 12, 16]}
IN_DOUBLE_DOUBLE = NEARLY_SINGULAR | {"rows": [9, 12], "nugget": [-16, -13], "contrast": [0, 1]}
CLIMBS = {
    "quadratic under mixed terms": ("quadratic", NEARLY_SINGULAR | MIXED_TERMS),
    "coefficients under mixed terms": ("coefficients", NEARLY_SINGULAR | MIXED_TERMS),
    "gradient under a trend": ("gradient", IN_DOUBLE_DOUBLE | {"trend": [6, 9], "scale": [0], "log": [0]}),
    "gradient of logarithms": ("gradient", IN_DOUBLE_DOUBLE | {"unit": [-3, -1], "scale": [0], "log": [1]}),
    "gradient with a scale": ("gradient", IN_DOUBLE_DOUBLE | {"scale": [1], "noise": [0, 1], "derivatives": [5]}),
    "gradient with slopes": ("gradient", IN_DOUBLE_DOUBLE | {"slopes": [1], "derivatives": [5]}),
    "gradient with kinds": ("gradient", IN_DOUBLE_DOUBLE | {"kinds": [1], "derivatives": [5]}),
    "gradient": ("gradient", SMALL),
    "loglik": ("loglik", SMALL),
    "mean": ("mean", SMALL),
    "variance": ("variance", SMALL),
}


@pytest.mark.parametrize("name", CLIMBS)
def test_nothing_is_outside_its_bound(cluster, name):
    aim, genes = CLIMBS[name]
    count = STEPS_OF_GRADIENTS if aim == "gradient" else STEPS
    steps = list(islice(climb(cluster, Pool(random.Random(name), **genes), aim, count), count))
    assert not [step for step in steps if is_over(step[1])]
    assert sum(aim in seen for _, seen in steps) > count / 3, "too few were answered"


def test_a_singular_information_comes_with_no_bound(cluster):
    """The sites are uncorrelated, so the variance and the nugget do the same. Rounding may leave that a pivot."""
    rows = "x,y,value\n" + "".join(f"{x},0,{x * x % 7 - 3}\n" for x in range(12))
    fit = cluster.new_fit(cluster.upload(rows))
    for variance in range(1, 41):
        point = {"variance": variance / 7, "range": 1e-4, "smoothness": 0.5, "nugget": 0.3}
        answer = cluster.evaluate(fit, point, gradient=["variance", "nugget"])
        assert "gradient" in answer and "gradient_error_bound" not in answer, answer
