# R's test of a factor of patches is too ready on a weak field (open)

**How it shows.** There are 150 scattered sites, and a field with a range of 0.15 and a quarter of the nugget's variance. A factor with no effect has three levels, in nine square patches.
`anova` rejected it at the 5% level in 10% of 600 datasets. Four other terms of the same fits were rejected in 3.5 to 6.3%.

**Cause.** Probably that of [a trend](bug-flat-mean.md): the term absorbs the weak field, whose estimate shrinks. R allows for that by the share of the term that a quadratic in the coordinates explains, and that is small for patches.

**Why it is open.** It was found late, and no fix was tried. The share could be that of a richer basis, or the term's correlation between near sites. Either changes the power of every such test, and must be measured.

**Test.** `tests/bugs/fits/anova_finds_patches_in_a_weak_field.py`, which is expected to fail.

Cost: none.
