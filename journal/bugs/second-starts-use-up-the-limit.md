# A small panel's second starts used up its limit of evaluations

**Found by.** Independent testing of the [fix for panels' plateaus](panel-plateaus.md).

**How it showed.** A panel's fit took 56 evaluations where 555d46dc took one. So a small `--max-evaluations` ended it unconverged.

**Cause.** A small panel's start is found on all its rows, and is the peak already. The second starts were still made as evaluations of the fit.

**Fix.** The warm start makes them itself, if its sample has all the rows, the mean has at most one term and the fit is not by REML (`Ground::summit`). Its likelihood takes the mean as known, so it is not trusted with more.
Of 100 drawn panels of 8 to 22 stations, none ended lower, and one ended 1.1 higher. The median number of evaluations fell from 17 to 1, and the largest from 117 to 22.

Any other panel still counts its second starts. We did not exempt them, since `max_evaluations` promises an end. Nor is a fit that skips them called converged, since one was 6.4 below its peak.

**Test.** `fits/a_small_panel_ends_unconverged_within_its_old_limit`.

Cost: the leads that are saved with such a fit have one more field, which earlier releases pass over.
