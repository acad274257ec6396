# A rough anisotropic field was refused for a coordinate next to zero

**How it showed.** The [first review](review.md) left 6 of 76 drawn cases refused: a smoothness below 1/2, a model that moves the sites, and two sites that all but coincide.
One coordinate of 6e-17, the cosine of a right angle, is enough, since the least distance is judged from the coordinates' last bits.

**Cause.** Moving the sites blurs each distance by about 1e-30 of the region. That was charged by the steepest slope of the correlation, which is infinite at zero below a smoothness of 1/2.

**Fix.** The slope is below `r^(2ν−1)`, so a step `h` changes the correlation by at most `h^(2ν) / 2ν`. The smaller of the two bounds is charged.

**Still open.** Below a smoothness of about 0.25 that is still too much. It would take the true least distance between sites, and a charge for only the pairs that are so close.

**Tests.** `a_rough_field_is_refused_for_a_coordinate_next_to_zero` in `tests/bugs/numbers`, and `a_very_rough_field_is_refused_for_a_coordinate_next_to_zero`, which is expected to fail.
