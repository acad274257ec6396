# A seed that once ran alone halted the sound cluster

**How it showed.** A seed's machine was tried out without `--seeds`, and then started with the usual command. The other seeds took its cluster of one for an older cluster,
halted for good, and told the operator to move the only real data away. Found by the audit of 04f2766.

**Cause.** Any caller with a voter among the seeds counted as the older cluster, and the stray's one voter was a seed.

**Fix** (`Context::is_second_to`). Every seed was blank when the cluster was founded, so what a seed brings is younger, and halts nobody. Nor does a cluster of one voter. Instead the stray halts itself, since
it would deny saved results at an address that clients use. At the gate its disk counts as empty. A cluster that was founded without seeds no longer has its founder's address in its name.

**Tests.** `lost-data/one_seed_that_ran_alone_halts_the_cluster.py`, and `a_seed_that_once_ran_alone_halts_only_itself`, which also tries the lowest seed.

Cost: none.
