# A third log was never asked for unless its node was a seed

**How it showed.** Found by independent testing of [the fix for two voters](two-voters-and-a-wiped-disk.md). All three nodes were up, one disk was empty, and the cluster still waited.

**Cause.** The gate asked only voters and seeds.

**Fix.** A node with a log and no leader offers itself to the voters that it knows, and two voters then ask it too. The rule of the gate is unchanged.

**Test.** `lost-data/a_third_log_that_is_no_seed_is_never_asked.py`.
