# A bit that flipped in a running node gave a wrong log-likelihood

**How it showed.** Found by the audit. `python -m audit.corners 129713` flips bits in the memory of two nodes that compute. At a3ae61e, one evaluation by the whole factor was saved as
-2777.7403263957854 with a bound of 1.4e-9. The dense value is -2777.020286686899, so it was off by 3e-04.

**Cause.** The bit was in the table of covariances: bit 49 of the constant of one polynomial, which raised the covariance at a distance of 0.01501 by 0.125. Four pairs of sites read that polynomial on that node.
With that change, the dense log-determinant and quadratic form are the saved ones, to 3e-7 and 4e-12. The factor and the check read the same table, so they agreed.

The same went for all that the check took on trust. A flip in the dataset was worse, since the node kept its copy for later evaluations.

**Fix.** All such numbers are *sealed*: they get a checksum when they are made (`tile/src/sealed.rs`).

| Sealed | Compared |
|---|---|
| The dataset and its placed, ordered and merged copies; the mean's basis; noise and scales; the far field's tree; new sites; the parameters and all tables of covariances | by every node after the last sum, and again after the verdict (`likelihood/src/trusted.rs`) |
| The check's sums, also on their way between nodes | as each is added, and after the verdict |
| Finished tiles | after a gradient or a prediction has read one, or one is copied for them |

A node reads only what it holds, so it fetches nothing for this. A broken seal ends the attempt as `damaged`, and the node drops that dataset and reads it again. If the request itself has changed, the evaluation fails.

Seals alone left 6 of 60 maps wrong, since a map's regressions have no witness. So each batch of a map is now worked out twice, and the bits are compared.

`python -m audit.flips 1 60` flips eight bits in each of 60 evaluations by each route, and spares nothing:

| Routes | Before: wrong | After: wrong | Tried again or refused, before | After |
|---|---|---|---|---|
| all double, and the whole factor | 3 of 120 | 0 of 120 | 35 | 42 |
| multiscale: plain, far field, known noise, stations | 0 of 240 | 0 of 240 | 42 | 75 |
| gradients by both methods | 0 of 120 | 0 of 120 | 13 | 45 |
| kriging by sweeps | 1 of 60 | 0 of 60 | 21 | 30 |
| maps (after: two other seeds, of 20 each) | 11 of 60 | 0 of 40 | 8 | 37 |

Two more runs of maps were given up, one after 10 minutes in one evaluation. A profile of the other showed it refining regressions, which a spoilt number can keep from ever being good enough. A group that has taken long now
[looks at the seals](flipped-mean-of-a-map.md) before it goes on.

**Left.** A number has no seal while it is being made: while a file is parsed, a table is filled, a task works out a term of a gradient, or the verdict is reached. The sums of those terms and the answer
[are sealed now](flipped-bit-in-an-answer.md). Only doing the work twice would show such a flip, which for a gradient means its products, its traces and the tables of its derivatives, and so twice its time. That was not done.
The covariance's tables, a dataset's rows and columns, and the slices of a large one are now made until two in a row agree (`made_twice`; `a_bit_that_flips_while_a_file_is_read_changes_no_number` in `crates/geometry/tests/dataset.rs`).
The typed form of a file over 1 MiB [is made twice too](#the-typed-form-and-a-gradient). A gradient's tasks free the pairs that they read and share what they make, so running one twice would neither work nor be independent.
And no program can close the last step: whatever compares two results, or writes the response, can itself be hit. That takes error-correcting memory.
A node that is lost is not asked for its seals, though its sums may already count. That takes two faults at once.

**Test.** `tests/test_flipped_bits.py` aims flips at each copy of a number in a real node. `in_the_last_sums` and `in_what_only_a_gradient_reads` are in `crates/likelihood/tests/late_damage.rs`.
So is `while_a_term_of_a_gradient_is_made`.

Cost: on a busy machine a log-likelihood took no measurably longer, at 500 to 30,000 sites. A gradient by the whole factor takes about 60% longer at 5,000 sites, and by the multiscale method up to 20% at 30,000.
A map's regressions take twice as long, which added about 30% to a map of 2,000 sites from 30,000. More flips that would have been harmless now cost an attempt. Messages between nodes carry a checksum with each set of sums.

## The typed form, and a gradient

A file over 1 MiB was parsed once, into its typed form, and every later reading took that. Now a second thread parses it meanwhile, and keeps only a checksum (`geometry/src/dataset/witness.rs`). If the two differ, both start again.
Columns of labels, which are read from the text, are now read twice as well. The test is `a_bit_that_flips_while_a_typed_form_is_made_changes_no_number`.

On a crowded machine, three runs of five uploads of 800,000 rows had medians of 1.06 to 1.25 s before, and 1.07 to 1.27 s now, with four cores. With one core they went from 0.87 to 1.09 s, to 1.31 to 1.70 s.

A first version of the witness had its own loop over the cells, which trims fewer kinds of blank than the check does. Such a file would have been parsed for ever. Both threads now run the same function.

For a gradient we looked for a witness that costs less than a second run:

| Witness | What it sees | Outcome |
|---|---|---|
| The checksum that `X` announced, compared after each use | a task's copy of `X` that differs from the original | kept for the product by every entry; it hashes a span for each pair of spans that is generated |
| Scaling: the derivatives by the variance and the nugget add up to the matrix | nothing new, since those two come from the check's own product | not built |
| The symmetry of `X'DX` | nothing: only half of the pairs are generated, and the form is mirrored | not built |
| A further column that sums the others | a flip in a product, but none in an entry of `D`, which all columns share | not built |

No identity ties the derivative by the range or the smoothness to any other sum. So an entry of `D` has no witness but a second generation, which is most of a gradient's time. The manual states that as a limit.
A table that a client reads is still turned into plain CSV only once, before it is uploaded.
