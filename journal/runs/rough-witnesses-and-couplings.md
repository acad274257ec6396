# A review of rough witnesses and of couplings

> A second reading of two lemmas, and searches with both: the couplings held, and the rough witnesses were removed.

The reader wrote none of the code.

| Change | Finding |
|---|---|
| Rough witnesses | Their lemma was right, but covered less than one flipped bit can do. [They were removed.](../decisions/rough-witnesses.md#why-they-were-removed) |
| [Couplings](../decisions/couplings.md), Lemma 39 | The code charges each term of the lemma. Too few degrees widen the bound, and cannot break it. Entries and vectors are scaled before they become single. |
| The cosine transform from mirrored values | Its partial sums are some of the former ones, so Lemma 33's count holds. |
| An early look at the seals | Every task that reads the factor counts as a use. The verdict looks again at what the other tasks read. |
| Products that begin early; bands on standing orders | They change no term of the bound. An owner fills an order only from predictors that it has at hand. |
| Former anchors, lasting weights | They choose the basis and the predictors, and not what passes. |

## Searches

Each point went to the new program and to 49cfcac6. The machine was crowded.

| Search | Size | Found |
|---|---|---|
| Fits of four points on rings of 16,384 to 48,000 sites, against the exact value, with rough witnesses | 361 points, 85 of them with couplings, and 59 with a log-likelihood near zero | The worst error was 0.26 of its bound. The same 8 gave way in both programs. |
| Lines, strips, lattices, poles, the date line, and units from 1e-48 to 1e48, at 20,000 sites | 24 layouts, with several seeds | None gave way, and the two programs agreed within their bounds. |
| Bits 22 to 55 flipped in two nodes, at later points of 24,000 sites | 192 flips in 48 points | 20 points were tried again, and none left its bound. |

With exact witnesses again, 120 more points on rings had a worst error of 0.40 of its bound, and the same 4 gave way in both programs. 26 of them ran with AVX2. Another 32 flips in 8 points did no harm.

**Not tried:** planted faults in the factors of a series, losses of nodes, and exact values above 48,000 sites.
