# The order of two million rows decided a fit's centre

**Found by.** Independent testing of the numerics.

**How it showed.** An anisotropic fit of a global grid got a centre that was only the noise of a sample, and another for another order of the rows.

**Cause.** The centre was that of the thinned rows that a large search reads.

**Fix.** It is that of all the rows.

**Test.** `fits/the_order_of_two_million_rows_decides_the_centre`.

Cost: one pass over the sites.
