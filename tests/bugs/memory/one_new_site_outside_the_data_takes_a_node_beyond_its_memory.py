"""One new site that lies outside the data brings all the rows to one node, which then copies them.

At 750,000 sites, a node of 1,300 MiB had up to 1,560 resident. That breaks P68 and P109.

Cause. A target is offered every site within four times its distance from the data, with no limit below four million
sites. Its batch copies those rows without asking for the memory.

A right program collects only so many of the nearest, and reads them where they are.
"""

from _limits_predictions import LENGTH, NEAR, NEXT_TO_IT, at, judge, strip

judge(strip(200_000), NEAR + NEXT_TO_IT, **at([(1, 0.5), (LENGTH / 2, 6)]))
