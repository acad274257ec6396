"""A map with cells outside the data brings all the rows to every node, however many nodes there are.

At 750,000 sites on nodes of 1,300 MiB, one such cell got a map refused as `too_large`, after it had been computed
twice. A grid over a coast, or over any country that is not a rectangle, has such cells. That breaks P109, P69 and P77.

Cause. A target is offered every site within four times its distance from the data, and a node collects for all its
targets at once.

A right program answers from the nearest rows, and from samples of the rest.
"""

import itertools

import numpy as np
from _limits_predictions import LENGTH, NEAR, at, judge, strip

# A round may have two batches' near parcels, and a node's share.
judge(strip(), 2 * NEAR + 31, **at(list(itertools.product(np.linspace(0, LENGTH, 60), [0.5, 2, 6]))))
