# No test noticed a missing term of the bound

**How it showed.** The rough operator's rounding was charged as zero from b648e5ee to 39bd2d02. Only a reading of the code in the [checks of the numbers](../runs/checks-of-the-numbers.md) found it.

**Cause.** Tests held errors against the whole bound, which is far wider than they are. So any one term could be lost.

**Fix.** `crates/likelihood/tests/terms.rs` takes the sums of a real run by each of three methods, erases one sum at a time, and requires that a named term falls. So it fails if a sum is always zero, or is not charged.
It covers all 17 terms, and requires that they add up to the bound.

It also plants faults in the far field of 65,000 sites, where the [narrower witness](../decisions/narrower-bounds.md#the-witness-and-lemma-34) applies. A run of panels that was off by 1e-6 moved the answer by 1.5e-11, under a bound of 2.9e-9. Those off by 1e-5 and 1e-3 were stopped.

The same file now has real runs of the filter, double-double, a second pass, known noise, merged rows and a scale. And `crates/check/src/charges.rs` makes each part of a term the only large one, and holds it against its formula.
That covers Lemmas 16, 19(a), 20, 21, 25 and 26, and the parts of Lemma 22 that the check supplies.

**Not done.**

- No such test has the sum of a gradient's terms in `queries` (Lemmas 22 and 70), the single terms of Lemma 71, or the filter's own kriging. Only the climbing search holds those, against exact values.
- Erasing `modes.forms.witness` or `far_field.witness` lowered no term in these small runs. Larger ones should show whether they do.

## Lemma 33

`a_table_is_within_its_errors_in_every_grade` holds 400 drawn tables against double-double. Their errors are too far below the charges to show a missing term. So it also works out both mended charges term by term, as the paper has them, and requires that the code charges as much. It fails if either mend is taken out.

## The paper's other open points

| Point | What was tried | Verdict |
|---|---|---|
| a small fault in a mixing | faults of the size of the checksum's allowance, with nuggets from 1e-3 to 3e-8 | **over the bound,** and [mended](small-fault-in-a-mixing.md) |
| data that lines up with the far field's roundings | `crates/farfield/tests/lined_up.rs` makes each vector the error of the last one's product, on a lattice, on repeated sites, at an offset of 1e7 and on the sphere | the form's error rose from about 0.001 of its charge to at most 0.087. H1 to H3 stay hypotheses |
| a bit that flips while a number is made | `python -m audit.flips 640213 16 whole_gradient`, with 128 flips in real nodes | no answer was wrong. But the flip that `while_a_term_of_a_gradient_is_made` plants is [still open](flipped-bit-in-a-node.md), and is a known issue again. None was aimed at parsing |
| the Matérn's `largest_change` | the slope is `2^(1−ν) r^ν K_(1−ν)(r) / Γ(ν)`. Below ν = 1/2 that is at most `r^(2ν−1)` times `2^(1−2ν) Γ(1−ν) / Γ(ν)`, which rises to 1 at 1/2 | it is a bound; `crates/covariance/tests/matern.rs` holds it against the values |

The constants that were counted by hand were not counted again, and a fit that meets the same probes twice was not tried.
