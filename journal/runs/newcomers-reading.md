# A newcomer's reading of the README, the tutorial and the architecture

> A model that had not seen Cholla followed the first pages, explained an evaluation and a node's death from the manual alone, and then checked that against the source.

This was a model's reading, and not a person's. The pages were those of a0a7ff54, and the program was built from a30d9597. It ran on two cores of a busy machine.
`pip install`, `scripts/demo` and `scripts/test` were not run.

## Following the text

Every other command of the README and the tutorial ran, in the shell, Python and R, and the estimates and scores matched the text. The README's Nelder-Mead took six and a half minutes, and reached the peak of `cholla fit`.
Three of the tutorial's examples also ran unchanged on `cholla up --nodes 3`. There the leader was killed during an evaluation of 20,000 sites on all three nodes. The answer and its checksum were those of a run without the fault.

The reader took `--nodes 3` for the size of the gang. With it, the command silently ignored `CHOLLA_SERVER` and started its own cluster, so a first kill hit nodes that were not at work.
The tutorial now warns of that. The program still says nothing.

The reader had to guess the order of `--bounds`, which kind has `nugget2`, why `flagged` is 10, why 20 stations are "6935 sites", and what `--start` carries over. The tutorial now says each.

## The two explanations

Both were right in outline. These points were wrong or missing, and are mended:

| The manual | The source |
|---|---|
| A silent member's place falls vacant after a second | Only if the run keeps half of its gang, with room for the work. Otherwise the run waits for the eviction |
| After a death, an attempt that starts over gets two nodes | Short work gets them only from its third restart |
| A place stays vacant for up to 15 s, and nothing on what follows | The survivors then inherit anyway |
| The pilot was told after the graph, and the diagram's solve had no step | The budget is chosen first, and the graph is built from it |
| Nothing on why the survivors still have the tiles that an heir needs | A tile that another node may read is kept to the end of the run |
| Nothing on who runs admission, how members hear of a handover, or how the client gets its answer or outlives its node | The leader; the heartbeat; a long poll, and a repeat under the same key |

*Member*, *place*, *width*, *repair*, *quorum*, *holder* and *double-double* were among the words that the glossary lacked.

## Not mended

The pages on the methods and on fits and maps use many coined words in each sentence. They could be followed only with the glossary open, and were not checked against the source.
