# Kept predictors stay on their nodes

> A wide gang keeps its predictors in one piece for each node, so that they can be kept at any size.

**Problem.** [Kept predictors](kept-predictors.md) were one file. Every patch announced its choice to the first node, that node wrote the file, and every node fetched and decoded all of it.
At about three bytes a site, and twelve once decoded, a hundred million sites would take 1.2 GB on each node. So none were kept above four million sites, and a later point cost four fifths of a first.

## The design

From 16 nodes or four million sites, each place of the gang makes one *piece* of the blocks that it has regressed, and announces only a label: the piece's checksum and its blocks. The file that the ledger names has the labels.

- A node holds its piece in memory until the run ends. If the answer is to keep the predictors, the node with the verdict asks each to write its piece, and to have two neighbours in other zones take a copy.
- A later gang may be cut otherwise. Each node fetches the pieces that cover its blocks before it builds its graph. A borrower or an heir fetches more in the task that needs them.
- The engine may not wait for a piece while it plans. Where it lacks one, as an heir may, it guesses what to send for, as it does without kept predictors. That changes no bit.
- A block whose piece is lost may not choose its own predictors, since its patch could then be made twice with different columns. The attempt starts over, and chooses them all.

- Up to 2^22 sites only the two finest levels are in pieces. A band's owner works out what each reader takes of it, from the readers' predictors above those, which are a sixteenth of all. With more sites, bands are pulled.

On 25 million sites a later point took 21 to 24 s, and a first 40 without its ordering. On a gang of 41 with 800,000 sites, a new anchor's file falls from about 2.4 MB for each node to a tenth of that, by a count. **We have not timed that.**

| Other ways | |
|---|---|
| Records of the stored form | Those can be made again from the dataset, and predictors cannot. They are also only in memory. |
| Pieces of a fixed size, whatever the gang | Their names would not depend on the gang. But a piece would then have several makers, and need a further round of messages. |
| A piece for only the blocks that searched again | Smaller renewals, but every later node would read a chain of pieces. |
| Writing every piece at once, without being asked | One round less. But most evaluations keep nothing, and their files would push the others' copies off the disks. |

A piece has three copies, as the whole file had. But there are many pieces, so three nodes lost at random are likelier to take one with them. That costs one anchor.
