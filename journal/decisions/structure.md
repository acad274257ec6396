# Task classes, and two methods as peers

> A task class in one place, and two methods as peers.

**Problem.** `likelihood` had grown round one method. The multiscale method was an `Option` inside the Cholesky graph, which ten
shared files read. One task class was spread over about fifteen `match`es in five files, several with a catch-all, so that a
forgotten part compiled. A far field, gradients and maps would each have touched 14 to 38 files.

## What was chosen

A task class is one implementation of `TaskClass` (`graph/class.rs`). Range, home, rank, steps, inputs, plan, the size of a copy
and the kernel have no defaults, so leaving one out does not compile. A graph is a table of such classes, and a method is a
function that adds its own. The tile Cholesky is generic over a `Source` of tiles, and a triangular solve over a `Sweep`, so both
methods use the same ones.

| Option | Why not |
|---|---|
| One enum of tiles, with exhaustive matches and no catch-alls | An omission would not compile, but a class would still be in eight places, and the shared files would still know both methods |
| A graph type for each method, with the engine generic over it | No dynamic dispatch, but the executor, its messages and the simulator would exist once for each method and each query |
| **Classes behind one trait, with their types erased** | A planned task is an `Arc<dyn Any>`: one allocation and one downcast a step, beside kernels of 50 µs and more |

The first two were reasoned about and not built. One list still names every class (`graph/tile.rs`), because a tile's name crosses
the network.

## What the move changed

No bit. Cities, 14,000 sites, three nodes; the checksum is over every bit of the factor:

| | fd1a3f4 | be58be3 |
|---|---|---|
| multiscale | `7dc72273eef1db73` | the same |
| whole factor, mixed, scouted | `af1ee07ff6057a93` | the same |
| whole factor, all double | `de2a62043339ee28` | the same |

The log-likelihoods were equal to the last digit too. One behaviour did change: kriging that finds a damaged block now says so,
where it used to spoil its own sums to make the check fail.

*Wrong guess:* that the tests could keep building a graph from its sizes alone. A class holds its kernel, and so the sites. The
tests of the graph's shape now order a lattice of that many sites.
