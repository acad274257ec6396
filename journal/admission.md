# Which evaluations start, and where

**Problem.** Twelve analysts share the nodes. Bytes are scarce, so many narrow gangs beat one wide one; yet a lone
evaluation should use all the nodes that help it. Runs cannot be taken back, and no node may be killed for lack of
memory. The policy is one pure function, `admission::admit`. **It is reasoned, not yet tuned: the tests show its
decisions, and no figure here compares it with another.**

**Gangs overlap.** With a node in one gang at a time, a small fit waits for a huge evaluation to end, or the huge
one must be thrown away. A node shares its workers between runs instead, which also fills the time that one spends
waiting for tiles.

**Two slots a node, divided between fits and then between a fit's evaluations.** What a small fit cannot use goes to the
others. On 24 nodes, twelve fits get gangs of 4. On 4 nodes a batch of 40 runs as eight gangs of one. A fit below its
share starts at once on the least loaded nodes, up to eight runs deep; one above it waits for a free slot. The fit
that holds least goes first, and then the one served longest ago.

**Shares are of slots, not of work.** A fit with a matrix ten times the size gets the same nodes, and takes longer.
`Demand::core_seconds` is not used yet.

**Memory is admitted for the gang less one.** A member must have room for its part of a lost node's tiles, or a first
loss would kill a second node. So a gang of two saves no memory over a gang of one. Where it can, a gang is wide
enough to take at most half of a node's memory.

**A large evaluation reserves memory, not the cluster.** Stopping all starts until it fits would starve the small fits
for as long as the previous large one runs. Instead, runs that start after it began to wait must leave its footprint
free. When the older runs have ended it fits.

**`too_large` waits for the cluster to settle:** 2 s after a join and 16 s after a loss. Otherwise the first three
nodes of a thousand would refuse the work of all.

## Limits

- An evaluation that takes more than half of every node's memory can keep a second one waiting for its whole run.
- A gang is sized when it starts. The first of twelve fits to submit gets a wide one.
- A node with many threads gets two runs like any other, which small matrices may not fill.
- The leader computes like any other node.
