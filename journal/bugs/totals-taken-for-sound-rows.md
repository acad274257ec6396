# A square plot's means, and subtotals among names, were fitted

**Found** by independent testing of two fixes for needless refusals.

**How it showed.** The row of means below a square grid was fitted in 12 tables of 12. So was `Subtotal North` among the sites' names, if four rows followed the last subtotal.

**Cause.** Any sites that varied alike along both axes passed for spokes around a hub. Labels amid a table passed for names unless they repeated a word of the row above.

**Fix.** Spokes must vary alike in all directions, and their mean must be off the middle of their extent. They must also be as exact as the digits of their hub, so a triangular plot passes for them only if it is an exact lattice, whose centre may well be a site. Up to eleven spokes count (`the_hub_of_seven_spokes_is_refused_as_a_mean.py`).
Labels are subtotals if two of their rows hold the sums or means of the rows since the label before.

**Test.** `tests/bugs/clients/a_square_plots_row_of_means_is_fitted.py`, `tests/bugs/clients/subtotals_among_names_of_sites_are_fitted.py`.
