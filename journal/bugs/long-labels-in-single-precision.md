# Labels of seven digits in single precision pass for new levels

**Found** by the independent testing of the fixes to labels, from reading.

**How it showed.** The data has the label 1234.567, and new sites have it from a column in single precision, as 1234.5670166015625. They counted as a new level, and lost their effect.

**Cause.** A near miss was sought only among numbers of up to six digits, since Julian days share a single by right.

**Fix** (`table/src/levels.rs`). Two fractions that round to one single are a near miss if each is that single or its shortest spelling, or if one is that single with over nine digits. Only widening gives those.

**Cost.** A new Julian day of 2460000.2 is refused beside a level of 2460000.25, until `spelling keep` says that they are two.

**Test.** `a_label_is_new_only_if_no_reading_makes_it_a_level`, beside the code.
