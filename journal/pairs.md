# Each pair of cells is made once

**Problem.** Making, keeping and auditing the covariances of pairs of cells took about 29 of a warm evaluation's 72 µs a site. A cell of level 1 needs about 100 different
pairs, and about 330 were made for it. Each worker had its own copies, so every patch made its halo again. A far pair had two tolerances, and was expanded for each.
The audit then walked all the pairs once more, by other code and with tables of its own.

## The design

- **One store for a node,** which its workers read in place. Its tables only grow, so a reader takes no lock. A block's row is freed as a whole.
- **One definition of a pair.** If its parents are near, it is made to the tolerance of the next level, for every reader.
- **The witness is beside the making.** Entries and expansions are generated twice at once, and each rotation is reviewed. The witness's fingerprint becomes the quad's seal.
  A regression adds up the seals of what it read, and the errors of its pairs. So the class `Audit`, its tables and the balances are gone.
- **No plan is compiled or cached.** With kept predictors, each quad of variables gets a set of 256 bits, with one for each regression that reads it. Two quads' covariances are wanted just if
  their sets meet. That tells all that a flat list would: which quads of a pair to make, which to send, and when a row has had its last reader. It is built afresh in each evaluation,
  for about 0.1 µs and 11 bytes a site. The list would have held 1.2 kB a site for each anchor, and needed seals and a share of the cache. The sets are only hints, so they need neither.
