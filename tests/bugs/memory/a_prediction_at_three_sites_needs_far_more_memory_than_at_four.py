"""A prediction at three listed sites within the data brings all the rows to one node. At four it does not.

At 750,000 sites on 20 nodes of 1,300 MiB, it was computed twice and then refused as `too_large`. That breaks P109 and
P68.

Cause. The batches are a power of two, rounded down, so one batch has two sites that may be far apart. It collects every
parcel in and round the box that they span.

A right program gives such sites a batch each.
"""

from _limits_predictions import LENGTH, NEXT_TO_IT, at, judge, strip

judge(strip(100_000), NEXT_TO_IT, **at([(0.1, 0.1), (0.2, 0.9), (LENGTH - 0.1, 0.5)]))
