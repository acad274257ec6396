# Labels of seven digits in single precision pass for new levels

**Found** by the independent testing of the fixes to labels, from reading.

**How it showed.** The data has the label 1234.567, and new sites have it from a column in single precision, as 1234.5670166015625. They counted as a new level, and lost their effect.

**Cause.** A near miss was sought only among numbers of up to six digits, since Julian days share a single by right.

**A first fix** took two fractions for a near miss if each was a single or its shortest spelling, or one was a single with over nine digits.
The independent testing of the clients found that it missed whole ids above 2^24, 0.1 in single with 9 or 15 digits, and 51.1234567 as pandas writes its single.

**Fix** (`table/src/singles.rs`). The two must round to one single, and one must be that single to as many digits as it has. The odds against that by chance are the singles' spacing over the last digit's unit, and multiply over a column whose numbers all spell singles.
Odds of a million suffice for one number, and of a thousand for a column. If the other number has no neighbour within eight singles, any odds suffice for labels, and three for levels. A short exact single, such as 2460000.25, gives none.
The thresholds are chosen, not derived. Leaving each out of 200 consecutive ids, hours or tenths of a day refuses none.

**Left.** One or two rounded labels among crowded levels look just like new ids, and pass for them. A label that is rounded onto another level is that level.
`clients/one_long_id_in_single_precision_passes_for_a_new_level` shows the first. Its file has the very bytes that a new id would give, so a refusal would also meet one sound new id in about 32.

**Cost.** A sound label that spells the single of a lone level, as 2460000.2 does beside 2460000.25, is refused until `spelling keep` says that they are two.

**Tests.** `clients/labels_in_single_precision_lose_their_effects`, those beside the code, and `a_label_is_new_only_if_no_reading_makes_it_a_level`.
