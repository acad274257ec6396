# Python refuses a fit with a scale on its own rows in another order

**Found** by the independent testing of the clients.

**How it showed.** The manual's spline scale was refused on the same sensors in another order, and so was the likelihood of a plain scale.

**Cause.** Sums over the rows were compared to the last bit.

**Fix.** A basis has a digest of its cells that ignores their order, and centres may differ by rounding. A map takes the fit's basis for any rows. See [the design](../decisions/terms.md).

**Cost.** A variable that learns from its rows is worked out once more, and its columns are hashed.

**Test.** `tests/bugs/clients/python_refuses_a_fit_with_a_scale_on_its_own_rows_in_another_order.py`.
