# A rough anisotropic field was refused if two sites all but coincide

**How it showed.** The [first review](review.md) left 6 of 76 drawn cases refused: a smoothness below 1/2, a model that moves the sites, and two sites that all but coincide.
It takes contrived data: sites 1e-16 of the region apart were answered, and 1e-30 apart were not.

**Cause.** Moving the sites blurs each distance by about 1e-30 of the region. That was charged by the steepest slope of the correlation, which is infinite at zero below a smoothness of 1/2.

**Fix.** The slope is below `r^(2ν−1)`, so a step `h` changes the correlation by at most `h^(2ν) / 2ν`. The smaller of the two bounds is charged.

**Still open.** Below a smoothness of about 0.25 that is still too much. It would take a blur that shrinks with a pair's own coordinates.

**Tests.** `a_rough_field_is_refused_if_two_sites_all_but_coincide` in `tests/bugs/numbers`, and `a_very_rough_field_is_refused_if_two_sites_all_but_coincide`, which is expected to fail.
