# Taking a point's covariances from its fit's earlier points

> Built, timed on 42 machines, and taken out. A served point needs 28 core-seconds for 47, but whole paths were slower.

**The code is at `99ea8a3d`.** The next commit removes it. `a5c642be` is what the machines ran.

**Problem.** Half of a warm point's tasks make pairs of cells, afresh at every point. In one basis those are linear in the covariance function.
After a dozen points of a path, the next one's function is usually close to a combination of theirs. We were to keep this if it gained 1.1 times on whole paths, and weakened no promise.

## The design

An earlier point whose covariances the nodes keep is a *precedent*. A point that takes its own from those is *served*. It still has its own factor, trace, probes and product with `Σ`.

- **The bound.** Let `δ` be the point's spectral density less the combination's. It moves `tr F` by at most `(1 + m) ∫ |δ(ω)| Q(ω) dω`, where `Q` bounds `φ*Σ⁻¹φ` for the wave `φ`, by the nugget and by the field's native space.
  The precedents' own errors count `sum |cⱼ|` times, which averaged 3 to 5. Lemmas 73 to 75 of that commit's `docs/method.md` have the proofs, for the plane and the sphere. **They were not refereed.**
  Of 104 drawn served points of 20,333 sites, none was outside its bound of a tight ordinary answer, and the worst was at 0.52.
- **The store.** Each patch has a *sheet* for each precedent: what the earlier ones do not predict of its quads, in whole steps that follow their weights in its traces. Checksums that are linear in the quads are the combination's witness.
- **The bits.** A sheet is a function of the attempt alone, so a node that lacks one fetches it or makes it again. All but the finest level were copied to a partner.
- **The policy.** From about point 20, a point was served if its bound fitted, and otherwise *set* a precedent. The leader then kept the gang's shares as still as it could.

## Whole paths on 42 machines

One analyst, 150 points on 800,000 sites, and nodes of one core and 4 GiB. There is one run of each with precedents.

| | Without | With |
|---|---|---|
| `cities`: the path | 340 and 351 s | **435 s** |
| `medium`: the path | 350 s | **549 s** |
| `cities`: an ordinary point | 2.04 s, 47 core-seconds | |
| `cities`: one that sets a precedent | | 3.1 s, 60 core-seconds |
| `cities`: a served one | | 1.66 s, 28 core-seconds |
| The fullest node's memory | 1.5 to 1.9 GB | 2.7 GB on `cities`, 3.1 on `medium` |

- Five points of `cities` took 12 to 22 s, while nodes made sheets again.
- `medium` gave up both of its series for want of memory, and only three of its points were served.
- One point of `cities` failed with `too_many_predictors` in the midst of a series, which then began again. We did not find out why.
- **With every hitch mended, `cities` would gain 1.13 times:** 20 ordinary points, 18 that set, and 112 served. `strong` gains nothing, since its rounding leaves no room. That makes about 1.05 for the main job, and less as pairs get cheaper.

It also cost two promises:

- **A loss adds far over 2 s.** With 18 precedents an heir needs about 0.8 s for the finest level of each span, and 1.9 s for level 1 unless it can fetch that. We estimate minutes for the upper levels if their copy is lost too.
  On four local nodes with eight precedents, the point with a kill took 5.0 s against 1.9, and the next one 9 s. The bits stayed.
- **The same points would not give the same bits on every cluster.** One node cannot keep 20 to 45 KB a site, so a fit has precedents only where there is room.

## On the modelled gang

Core-seconds before the far field, for 204,800 sites on ten nodes, at `387a80b2`. The machine was crowded, so these are good to a fifth.

| | `cities` | `medium` |
|---|---|---|
| An ordinary point | 7.1 | 6.9 |
| The first precedent | 12.8 | 13.8 |
| A later one | 8 to 10.6 | 8.5 to 11.3 |
| A served point, with 11 or 12 | 1.6 | 2.2 to 2.7 |
| Their sheets | 3.7 GB | 7.2 GB |
| Making the finest level's again | 27 | 30 |
| Making level 1's again | 77 | 62 |

Entries of one to six bytes, in place of one, two, four or eight, took a fifth off the sheets of `medium`. That, the copies of level 1 and a bound that sets three precedents fewer came after the run on the machines.

## Wrong guesses

- **That the wait would follow the tasks.** A served point has 1.7 times fewer core-seconds, and waits only 1.23 times less. Its patches cannot be lent, its shares are stale, and the far field and the traffic remain.
- **That setting a precedent costs a fifth more.** It waited half as long again. Its expansions are far tighter, nothing is lent, and it writes fresh memory.
- **That shares can be kept still.** Nodes of a calm gang still lacked sheets, probably because work had moved. Such a patch costs its pairs once for each precedent.
- **That a sharper bound is where the gain is.** On drawn paths, one ten times sharper would spare 3 precedents of 21, and the threefold that we proved spares 0.7. The count is the same whether a series begins at point 12 or 48, as the simplex wanders along the ridge.
- **That predictors can be frozen early.** One modelled path of `cities` turned between two anchors and began four series. Its points 19 to 33 took 210 core-seconds against 185.
- **That remainders soon vanish.** On `medium` the first has about 32 bits for an entry, and each further one only two or three fewer. The steps' real error was 1e-5 of their bound, but the weights depend on it, so we saw no way to treat it as random.
- **That a node's store could be shared by its patches.** A quad's step would then depend on the gang. With a store for each patch, `medium` has 63 quads a site, and the first trial had reckoned with 45.
- **That the nugget is a multiple of the identity.** It is not where cells have padding. The first trial's sizes had none.
- **That any orthogonal basis will do.** A flipped bit in a kriging weight gives another, which is harmless within a point. Kept covariances must be tied to the rotations' checksum.

## What would have to change

- The far field and the waits would have to shrink, so that pairs are most of a point's wait and not just half of its tasks.
- Work would have to be balanced without moving sites, or sheets be small enough to move as cheaply as they are read.
- Paths would have to be several hundred points long, on nodes with twice the memory.
- A fit would have to ask for it, and accept slower repairs and bits that depend on its cluster.
