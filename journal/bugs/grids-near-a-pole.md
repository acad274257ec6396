# Regular grids near a pole failed their check

**How it showed.** Six of eight global grids of 21,600 sites with a rough field, and three of eight polar ones, missed by 800 to 18,000 tolerances and went to the whole factor. No answer was wrong, but a large grid would have been refused.
ff42fc08 passed all nine, and 3b9f3e80 four. None of 24 sets of scattered sites failed.

**Cause.** The rough operator rounds its moments more coarsely the higher their degree. Without that rounding all nine pass, at 0.17 to 0.30 tolerances. We take it that a box near a pole spans so many longitudes that its table's coefficients grow with the degree, but did not measure them.

**Fix.** On the sphere nothing is rounded. Steps that follow each table would keep the saving, and were not built.

Cost: a gang sends the sphere's vectors and moments in full. The figures for the sphere in [the far field's bytes](../decisions/far-field-bytes.md) no longer hold.

**Later,** the rounding came back for all frames but those that span over 60 degrees of longitude. Those were indeed the cause ([the measurements](../decisions/packed-upper-levels.md#the-sphere)).

**Test.** `numbers/a_global_grid_falls_back_on_the_whole_factor.py`.

It also mended [two million scattered sites](../decisions/hundred-million.md#from-a-million-on-24-to-four-million-on-96), whose term for the passes was 4.8 tolerances and called for the quadratic forms.
`bench/growth.py sphere --seed 1 --sites 2000000` now passes at 0.46 in all, in 252 core-seconds on six nodes (one run).
With `--sites 4000000 --nodes 8`, the numerics of 38f60e09 pass at the first attempt, in 511 s on four crowded cores and at most 4.3 GB a node (one run). That is too large for a test.
