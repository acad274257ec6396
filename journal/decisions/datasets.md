# Datasets: saved outside the log, spread down a tree

> The process and its files.

**The problem.** A dataset cannot be recomputed, so it must be on two disks before anyone is told. It must then reach
every member of a gang, up to 1,000 nodes. The 800,000-site file is 46 MB, and a stream between small machines carries
100-230 MB/s: three holders would need a minute or more to serve 1,000 nodes.

## Options

- **In the Raft log.** The least code, but every submission and result would queue behind 46 MB, and each snapshot
  would carry every dataset. Not tried.
- **Files named by their hash, with only the holders in the ledger.** Chosen. A file never changes, so any copy
  from anywhere is as good as another once its BLAKE3 hash matches. Old, empty and damaged disks need no protocol of
  their own: they just lack the file.
- **Pushing or pulling.** An upload tells three nodes to *pull* from the node that received it. So uploads, repairs and
  gangs share one transfer path and one check.
- **Registering every cached copy as a source.** That is one ledger write for each node and dataset, and on first
  use there are still only three. Instead a gang forms a tree with a fan-out of 3, from its member list alone.

A parent that is still fetching says "coming", and its child waits. A node fetches a file once however many gangs want
it, so two gangs with different trees could wait for each other in a ring. Sorting by node id, with the parent always
lower, rules that out. A child whose parent fails goes to the holders, and then to other members.

## Measured

One 32-core Xeon, shared with other work (load average 45), loopback, one run each:

| What | Result |
|---|---|
| Upload of 800,000 sites (46 MB) to 5 nodes, parsed and synced | 0.50 s |
| A 9.6 MB file of 300 rows, first evaluation forced on 100 nodes | 0.85 s; the second took 0.046 s |
| Who served those 96 fetches (from the nodes' logs) | 36 nodes, none more than 3 times |

The tree was not timed against fetching from the holders alone: loopback would not show the difference.

## Wrong at first

- The ledger kept an evaluation queued while no holder was alive. That is a hang with no end, and the gang may well
  have cached copies. Now the gang looks, and fails it as `unavailable` after 8 failure timeouts.
- Opening the folder could fail, which on a full disk would have kept a useful node out. It is now made at the first save.
- A node that was told to fetch a copy counted as that copy, even if it never could make it. Now it says so after four
  failure timeouts, and another is asked as well. It goes by the clock, since a bad disk may hang rather than fail.

## Left

A node forwards a file only when it has all of it, so the time grows with the tree's depth (6 levels for 1,000).
[Deletion](deletion.md) and [the scrub](scrub.md) came later.

## Twenty million rows

Twenty million rows are over a gigabyte of text. An upload was held in memory, parsed there, and copied once more for its covariates, so the limit could not simply be raised.

A file of over 64 MiB now goes to a nameless file as it arrives (`node/datasets/content.rs`). An upload is checked row by row and not kept, so a gzip bomb costs
time but no memory. A member passes on each chunk as it arrives, instead of making its children wait for the whole file; that gain has not been timed.
We did not map the file into memory: that needs `unsafe`, and damage to the disk after the hash was checked would go unseen. Instead every reading hashes the file again.

Each member of a gang still holds every site, and no evaluation of that size has been run.
