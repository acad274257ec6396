# No test noticed a missing term of the bound

**How it showed.** The rough operator's rounding was charged as zero from b648e5ee to 39bd2d02. Only a reading of the code in the [checks of the numbers](checks-of-the-numbers.md) found it.

**Cause.** Tests held errors against the whole bound, which is far wider than they are. So any one term could be lost.

**Fix.** `crates/likelihood/tests/terms.rs` takes the sums of a real run by each of three methods, erases one sum at a time, and requires that a named term falls. So it fails if a sum is always zero, or is not charged.
It covers all 17 terms, and requires that they add up to the bound.

It also plants faults in the far field of 65,000 sites, where the [narrower witness](narrower-bounds.md#the-witness-and-lemma-34) applies. A run of panels that was off by 1e-6 moved the answer by 1.5e-11, under a bound of 2.9e-9. Those off by 1e-5 and 1e-3 were stopped.

**Not done.**

- A term that has several parts can still lose one that shares its sums with another. The filter, double-double, a second pass, known noise and the bounds on gradients and predictions have no such test.
- Erasing `modes.forms.witness` or `far_field.witness` lowered no term in these small runs. Larger ones should show whether they do.
- Lemma 33 is run by `a_table_is_within_its_errors_in_every_grade`, on 400 drawn tables. Nothing shows that this would fail without the two mended steps.
- No fault was planted in parsing, in a gradient's terms or in a mixing, and no data was made to line up with the far field's roundings.
