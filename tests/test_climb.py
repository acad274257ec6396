"""A short, seeded run of the search in `climb/`, aimed where the bounds have failed before, and at large."""

import random
from itertools import islice

import pytest
from climb.ascent import climb, is_over
from climb.genes import Pool

STEPS = 120
NEARLY_SINGULAR = {"rows": [12, 16, 20], "layout": ["pairs"], "smoothness": [2.5, 3.5], "covariance": ["matern"]}
NEARLY_SINGULAR |= {"nugget": [-16, -11], "range": [0, 1.5], "cluster": [-6, -3], "method": [None], "mean": [1]}
NEARLY_SINGULAR |= {"kinds": [0], "noise": [0], "bivariate": [0]}
# A rough covariate, then smooth ones, then a rough one again: their Gram matrix is nearly singular too.
MIXED_TERMS = {"terms": ["w x y h", "w x h", "w smooth h"], "trend": [-2, 2], "log": [0], "scale": [0], "slopes": [0]}
SMALL = {"rows": [6, 9, 12, 16]}
CLIMBS = {
    "quadratic under mixed terms": ("quadratic", NEARLY_SINGULAR | MIXED_TERMS),
    "coefficients under mixed terms": ("coefficients", NEARLY_SINGULAR | MIXED_TERMS),
    "loglik": ("loglik", SMALL),
    "mean": ("mean", SMALL),
    "variance": ("variance", SMALL),
}


@pytest.mark.parametrize("name", CLIMBS)
def test_nothing_is_outside_its_bound(cluster, name):
    aim, genes = CLIMBS[name]
    steps = list(islice(climb(cluster, Pool(random.Random(name), **genes), aim, STEPS), STEPS))
    assert not [step for step in steps if is_over(step[1])]
    assert sum(aim in seen for _, seen in steps) > STEPS / 3, "too few were answered"
