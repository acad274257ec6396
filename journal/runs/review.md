# A review of the bound

> Two independent readings of the bound: the holes that they found, the term that is tight, and what is still open.

**Problem.** The bound was rebuilt after fd1a3f4: rounding at its worst, the far field, the upper levels, regressions in single, richer models.
Each part came with its own proof and its own tests. This entry is a second reading of them all, and an attempt to break them.

Four things broke, and are mended. One needed no fault. The tests and the search had missed all four, and each was found by reading first.

## What broke

| | Accepted | Under a bound of | The mend |
|---|---|---|---|
| A town and some far outliers in one leaf of the far field's tree | 6.2e-9 off | 4.4e-9 | f4a9d96 |
| A bit of `X` that flips after the products have read it | 1.3e-2 off | 6e-11 | 5906181 |
| A bit that flips while the forms are measured again | 3.4e-8 off | 1e-13 | 5906181, 3426669 |
| A wrong weight above the diagonal of a block | 4.1e-9 off | 3.1e-10 | 97e6cc4 |

**Outliers.** Sites that met nodes were measured from one of their own number. Only the side with nodes must be small beside the gap, so the other
side could be a billion ranges wide, and its sites were rounded to that size. Both operators rounded alike, so the witness saw nothing. The case has 1,034 sites
on a unit line and 1,014 more a million apart. The same case is now within 0.005 of its bound. *Why the search missed it:* only rings are large enough
for the far field there, and they have one scale.

**Late damage.** The tampering tests spoilt a tile as it was finished, so all its readers agreed. But `v'x` is taken long after the products read `X`, and
nothing else reads that copy. This hole was in fd1a3f4 too, in both methods. We flipped a bit in the operand of one step alone, for the last step and an earlier one of every
class, in six kinds of attempt. Only the readers of `X` let a flip through. So `X` now has a checksum, which its late readers test (`graph/seal.rs`, `tests/late_damage.rs`).

**Measuring again** had one witness: the answer had to lie within the first bound. But that stage runs only when the first bound is too wide. The forms are now taken
twice, and what is found of a trace no longer moves the answer.

**The triangle.** "Any weights will do" holds only while `U` is triangular, since its determinant is read from its diagonal. The pivots had stood witness to that
by accident, and ceased to when they went to single. The zeros are now counted after the trace.

Reading found three more, which gave no wrong answer:

- The fine operator charged an entry between nodes like one between sites, without the rounding of the nodes' places (c6f70f7).
- The promise said 2e-12 an attempt, when there were up to eight tails of 5e-13. It now says 5e-12.
- With anisotropy, time or replicates, every entry was charged the relative error of the closest pair's distance. Longitudes of 0.3 and 0.1 + 0.2 in two
  rows made a well-conditioned matrix `inaccurate`. The charge now follows the covariance's slope (740cebe).

## The bound that is nearly reached

The search takes error over bound to 0.99975, by the whole factor, on values that are far too large for their model. That check leaves
`z' inv(I + F) z` out of the quadratic form, and charges `|z|^2 / (1 - |F|)` for it. So the charge *is* the error, to within a share `|F|`. On two such cases:

| Twice the error | `z'z` | The bound on the norm of `F` |
|---|---|---|
| 0.266878 | 0.266906 | 3.0e-4 |
| 2.472321 | 2.472294 | 8.5e-5 |

The second is above `|z|^2`, as it may be. To pass the bound, an eigenvalue of `F` would have to exceed its own bound, which is one of the counted tails.
Counting `z'z`, as the check of second order does, would make these answers thousands of times closer. It is not needed for safety.

## What held

| Search | At | Problems | Over their bound | Largest error over bound |
|---|---|---|---|---|
| `tests/search.py`, 45 minutes | 82b99be | 17,760, of which 2,409 multiscale | 0 | 0.99975, as above |
| the same on rings of up to 40,000 sites | 97e6cc4 | 288, of which 221 multiscale | 0 | 0.05; 0.80 for a kriged variance |
| the far field against all double: outliers, nested scales, thin strips, poles, the date line, the richer models | 97e6cc4 | 1,312 multiscale, of 1,300 to 7,000 sites | 0 | 0.37 of the two bounds |

The first ran before the regressions went to single, and the second is short.

These were derived again and agree with the code: the margins of both checks; the nugget as a floor on the eigenvalues, with padding and with known noise; the worst
case of entries and of rotations; the sums of the far field's block errors; the terms for a mean and for REML. The probes are drawn afresh for each attempt, and
no matrix or weight that they judge is chosen from them. No `min` or `max` that we found can drop a NaN and leave a bound that is too small.

These were read but not derived again: the bound along the branch cut, the counts of roundings in an expansion and in the Matérn in double-double, and the gradient's bound.

## What is still open

None of these has given a wrong answer. Since then item 4 has been [closed, and items 2 and 3 narrowed](../decisions/paper.md); [the method](../../docs/method.md#12-what-is-open) keeps the present list.

1. **Maps have no witness.** A bit that flips in the copies of `X` and `Sigma X`, in the treecode or in a target's regression goes into the prediction.
   A lost step in the last sums of kriging would too.
2. **Three terms are argued and not proved.** Damage to the probes' sweeps is charged at 100 times its asymmetry. The error in `z` is read from an asymmetry that the
   probes' own rounding also enters. The rounding of the far field's passes up and down is measured only as the difference of two operators.
3. **A rotation's checksum allows more than its rounding is charged:** 128 roundoffs for each site of a cell, against 44 to 88. A fault between the two passes
   unseen. It could matter only where one square makes most of the bound.
4. **With a mean, `|x|` and `|z|` come from Gram matrices in double.** If the fitted mean cancels eight digits of `x`, those lengths are noise, and no term says so.
   In 1,853 small cases built to cancel, the largest error was 0.55 of its bound.
5. **Above 10,000 sites the reference is in long double,** and its allowance is about `4e-15` times the variance over the nugget at 40,000 sites. So no test sees
   the far field miss its bound by a little where the nugget is below about 1e-5 of the variance.
6. **The probes are pseudo-random, from the parameters.** The chance holds for data that were not made with knowledge of them.
7. **Rough fields are still refused needlessly** if the model places the sites and two of them all but coincide. Below a smoothness of 1/2 the slope has no bound at
   zero, though the change in the covariance has. Of 76 drawn cases that were refused before 740cebe, 6 still are.

## The second review

**Problem.** The bound has since gained merged rows and scales (Lemmas 25 and 26), the centred matrix (27 to 29, 14(e), and new counts in 15, 19(c) and 24), bases that depend on the model, tiles of low rank,
and budgets that a fit learns. A reader who wrote none of them derived the lemmas again, compared them with the code, and searched for an error above its bound.

No answer was wrong or above its bound. Reading found three small holes, which are mended. None of them was seen to change an answer.

| The hole | The mend |
|---|---|
| In a layer, a new basis took over a cell's moments if the blocks under the cell were mixed as before. But the cell's rotation also depends on its siblings. With one model and two mixings, old moments met a new rotation, and the bits depended on what a node had done before. In the test they were 1e-15 apart. | A basis that depends on the model inherits nothing. |
| A retry after a tuned attempt dropped the tuning, and with it the change of seed. Its budget could still follow from the tuning, and so from the very probes of an earlier visit to that point. | Such a retry keeps the changed seed. |
| The far field multiplied `1'x` by the sill rounded to double. For a sum of two fields that is a linear, symmetric error, which no term charged and no measurement sees. | The product takes the sill in double-double. |

Two sentences of the method were wrong, though the code was right. The sum `1'x` is shared by both operators, so H3 cannot measure it; H2 does. And the variation in Lemma 15 includes what is left of the constant term.
Lemma 27 had no test of its own. It has one now, in which the worst entry uses 0.37 of its bound.

These were not derived again: the 80 roundings for going to powers, the rows of Lemma 9 that Lemma 27 reuses, the gradient's terms for stations, and the digests by which a large map reads distant spans.

**The search** knew nothing of known noise or of layers, and on small data it never met the far field. It now draws all three. The exact references take a noise for each row, or for each ring.

| Search | Answers | Over their bound | Largest error over bound |
|---|---|---|---|
| `tests/search.py`, any method, up to 3,000 sites | 1,612 | 0 | 0.99975, by the whole factor: the term in `z'z` above |
| the same, by the whole factor in tiles of 32, on rings | 282 | 0 | 0.99988 |
| the same, asking for the multiscale method and the far field, up to 7,000 sites | 2,372 | 0 | 0.40; 0.998 for a kriged variance |
| drawn stations, layers and unequal noise, with long ranges, against double-double at up to 2,600 sites | 482 | 0 | 0.10 |
| the same on rings of 12,000 to 26,000 rows, against long double | 40 | 0 | 0.05 |
| 17 fits of six points, three of them repeats, on rings of 20,000 to 32,000 sites | 102 | 0 | 0.06 |
| merged rows, flagged rows, two fields, anisotropy, time and replicates, against a dense solution in double | 24 | 0 | 0.02; 0.07 for the gradient; 0.50 for leaving one out |

Each search ran for about five minutes, some before the three mends and some after. Four more cases on rings gave way to the whole factor, and were cancelled. Nothing above 32,000 sites was tried, so stored datasets were not.
Only the last row has two fields or a gradient, and its reference is no more precise than the program.

**The test of a harmed tile of low rank** does not demand a retry after every flipped bit, and it is right not to. Its three flips among the entries move the tile by 2e-9 to 5e-7, and those answers pass with errors of at most a tenth of their bounds.
But it asked only that any three of its six harms be stopped. It now names the three that move the tile by its whole norm, and first shows that an unharmed attempt passes.

**Small faults in a rotation** still pass, since the checksum's allowance goes by the sill and not by the centred entries. We added about that allowance to one variance, on 2,048 sites, for seven models with nuggets from 0.05 to 1e-12.
Every such fault passed unseen, and the worst moved the answer by 0.085 of its bound. An allowance in proportion to the square's own norm would close the gap, for one more pass over each square. It has not been tried.
