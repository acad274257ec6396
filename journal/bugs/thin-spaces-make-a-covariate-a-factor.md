# Thin spaces make a covariate a factor

**Found** independently, by an attempt to break the fixes of the reader.

**How it showed.** Thousands with U+2009 between them, and `100 000 m`, became levels.

**Cause.** That space was in no list, and an amount with a unit could have no spaces.

**Fix.** The first is read, and the second is refused.

**Test.** `tests/bugs/clients/thin_spaces_make_a_covariate_a_factor.py`.
