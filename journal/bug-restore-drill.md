# A restored copy took a node of the real cluster

**How it showed.** An operator tried a backup out at another address, with the same secret. Later a node of the real cluster got a new disk, and started before its seeds. It joined the copy.
At its usual address it denied saved results, admitted a revoked token, and acknowledged uploads that the real cluster never had. Found by a tester of operations.

**Cause.** A restore counted the backup's members as lost, and a leader calls at lost members for ever. A blank node took the cluster of whoever called first.

**Fix.** A restore forgets those addresses. And a blank node joins only the cluster of its seeds (`Context::heeds`). It believes a seed, and any node of a cluster that was founded or restored at a seed.
It also believes a cluster of several voters that calls it as one of its own seeds, since the seeds may have changed since the founding, and may all be blank.

**Tests.** `lost-data/a_restored_copy_takes_an_emptied_node.py`, and `members_that_are_away_never_count_against_what_the_others_would_accept`.

Cost: a blank node that is no seed, whose seeds are all down and none of them the founder, waits for a seed. The leader's call used to bring it in.
