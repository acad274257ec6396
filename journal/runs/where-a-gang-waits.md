# Where a gang of 41 waits

> What each of several changes to a gang's schedule gains on separate machines.

**The questions.** The modelled gang takes 45 s for one point, its times follow the host's load, and its stalls are made up. So only separate machines can answer these:

1. What does each of these gain by itself: products that begin with their own pairs, other hosts for the top levels, fewer early patches, more loans, ordered bands, and seals that are looked at early?
2. How much of a member's time lasts from one point to the next, and so can be met by its share?
