# Under REML, a field of very long range had too much information

**How it showed.** Among drawn cases, a nested model whose second range was many times the sites' width had a standard error of a twentieth of the dense one, by either product.
Found by a search among those cases.

**Cause.** The information is the landmarks' own, which is exact, plus the rest, from the probes. Those two add up only if the landmarks' part lies within the space that
is measured. Under REML it was projected on the contrasts of all sites, so it no longer did, and a cross term was lost. That term is what cancels a derivative that is nearly a term of the mean.

**Fix.** Under REML the landmarks' part is that of the contrasts among the landmarks themselves.

**Test.** `test_reml_takes_the_mean_out_of_a_field_that_is_nearly_constant` in `tests/test_gradient.py`.

Cost: none.
