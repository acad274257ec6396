"""One remote site in the data, like a station on a far island, brings all the rows to one node under leave-one-out.

At 750,000 sites a node of 1,360 MiB had 1,570 resident, and the validation was then refused as `too_large`. That breaks
P68 and P109.

Cause. The remote site makes its parcel's frame wider than all the rest of the data. A batch takes every parcel within a
quarter of the diagonal of the widest frame near it.

A right program collects only so many of the nearest.
"""

from _limits_predictions import LENGTH, NEAR, judge, strip

data = strip()
data["x"][0], data["y"][0] = 6 * LENGTH, 0.5
# A round may have two batches' near parcels, and a node's share.
judge(data, 2 * NEAR + 31, leave_one_out=True)
