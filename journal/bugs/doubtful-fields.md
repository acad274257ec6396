# A peak of chance got a narrow interval

**How it showed.** On tracks, with a field of a thirtieth of the nugget, the fit often ended at a tiny range with no nugget, and the range's interval lay closely round that. Simulated on a dense grid,
the true variance was rejected in 13 to 19% of such datasets, the nugget in 11 to 15% and the range in up to 12%. Found by the [checks on other designs](../runs/fits-checked.md).

**Cause.** A field without variance has no range, so the likelihood has a peak of chance wherever a few close pairs agree. The highest of them is often more than 1.92 above noise alone.

**Fix.** For a fit with a test or an interval, the warm start weighs each field whose range or shape is free: it takes the field out, and fits the other variances again. One that is worth less than 6 is *doubtful*.
A test then has one more degree of freedom, and an interval has the floor of two. If the model without the field is above that floor, the field's range and shape have no ends.
In nine simulated designs of 1,000 datasets, no such test then rejected more than 6%. The threshold is chosen and not derived; 4 and 10 did about as well.
The weights are those of the approximation, and are saved with the first evaluation's `leads`.

**Test.** `tests/bugs/fits/a_peak_of_chance_gets_a_narrow_interval.py`.

Cost: power, where the field is that faint. A few more evaluations of the approximation. Format: `leads` has the new field `doubtful`.
