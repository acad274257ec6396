# A scale with a latitude and its square converged far below the peak

**Found by** the independent testing of statistics.

**How it showed.** `--scale lat,lat2` over one country said `converged` 30 below the peak that the centred form reaches, and blamed the data for the bound that it was on.

**Cause.** Each parameter was bounded by its own term's spread, though nearly collinear terms need large parameters that cancel. An evaluation likewise added up the terms' sizes, and refused a sum over 100.

**Fix** (`optimizer/src/orthogonal.rs`). The search moves the coefficients of orthogonal terms, with the fixed ones last, so a test of one parameter lets the others make up for it. An evaluation looks at each row's own exponent if the sum is too large.

At first all terms were made orthogonal. The independent testing of that found a factor of three levels, on a surface with several peaks, that then ended 13,000 below its earlier fit. So terms that each keep a quarter of their variance are searched as they are, on their earlier path. That restores the earlier result, and makes no search surer of the highest peak.
It also found that the new bounds did not hold the old ones, so that a very wide scale ended 41 lower in one order of its terms. A coordinate's bound now grows by its share of each later term.

**Left.** A dataset in the stored form has no node that holds all its rows, so there the sum still decides, and the refusal says to centre the column. Python's `bounds` for other optimizers are a box, and cannot follow such a ridge.

**Cost.** A pass over the rows for each evaluation whose terms cancel.

**Tests.** `fits/a_scale_with_a_latitude_and_its_square_converges_far_below_the_peak`, `fits/a_fit_of_a_scale_alone_converges_far_below_the_peak`, `fits/the_peak_of_a_wide_scale_depends_on_the_order_of_its_terms`, and the scene `scale_square` of `test_calibration.py`, which has years and their squares.
