# Empty cells that had lost their mark were fitted

**Found** by independent testing of the clients; a review of the tests found that their expected failures had been dropped.

**How it showed.** A band of bytes that was taken from its dataset had its 255 fitted.

**Cause.** Nothing but the numbers is left of such a layer. The reader refuses codes that stand apart, but 255 was not among them.

**Fix.** A spike at 255 in which whole numbers end is refused until `missing` settles it. A saturated image then needs `missing none`. So is a spike at a usual nodata that was divided by a power of ten, such as 2.55 or 6.5535.

A nodata of 0 is still fitted, and no fix can exist, so the manual states it as a limit: its case makes one and the same array from an image with that nodata and from one whose zeros are measured.

**Test.** `tests/bugs/clients/a_nodata_in_another_unit_is_fitted.py`, `tests/bugs/clients/a_band_taken_from_its_dataset_has_its_nodata_fitted.py`, `tests/bugs/clients/r_fits_empty_cells_after_a_step_in_terra.py`, `tests/bugs/clients/a_nodata_that_looks_like_data_is_fitted.py`.
