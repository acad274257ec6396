# A rough anisotropic field was refused if two sites all but coincide

**How it showed.** The [first review](../runs/review.md) left 6 of 76 drawn cases refused: a smoothness below 1/2, a model that moves the sites, and two sites that all but coincide.
It takes contrived data: sites 1e-16 of the region apart were answered, and 1e-30 apart were not.

**Cause.** Moving the sites blurs each distance by about 1e-30 of the region. That was charged by the steepest slope of the correlation, which is infinite at zero below a smoothness of 1/2.

**Fix.** The slope is below `r^(2ν−1)`, so a step `h` changes the correlation by at most `h^(2ν) / 2ν`. The smaller of the two bounds is charged.

Below a smoothness of about 0.25 that was still too much. But a turn and a stretch move each site in proportion to its own distance from the origin, and the change over a step falls if the step and the distance shrink together.
So the blur is now charged at the least *relative* separation. That is done without times or replicates, and below 80,000 sites.

**Still open.** Two sites at (0, 0.5) and (1e-30, 0.5) are another matter. Once they are turned, double-double holds their distance to about 0.3%, and at 1e-33 not at all. Only distances from the unturned coordinates would mend that, in every kernel.

**Tests.** `a_rough_field_is_refused_if_two_sites_all_but_coincide` and `a_very_rough_field_is_refused_if_two_sites_all_but_coincide` in `tests/bugs/numbers`. `a_very_rough_field_is_refused_if_such_sites_are_far_from_the_origin` is expected to fail.
