# An upgrade fails unfinished work that only just fitted (open)

**How it showed.** On four nodes of 256 MiB, 04f2766 accepted 9,000 sites in all double. After an upgrade the evaluation failed as `too_large`: it needs 546 MiB, and the cluster has 544. With 8,550 sites it was answered.
Found by a tester of operations.

**Cause.** Both releases have 544 MiB for runs there. But the forecast has grown, here by about 1%, since the earlier one [left things out](bug-tiny-tiles.md). A new request of that size is refused too.

**No change to the program.** To admit it by the earlier forecast would start a run with less memory than this release can vouch for. The error is explicit, and nothing saved is lost.
[Upgrading](../docs/operations.md#upgrading) now says so, and what to do.

Cost: unfinished work within a few percent of the cluster's whole memory must end before an upgrade, or be submitted again with more nodes.
