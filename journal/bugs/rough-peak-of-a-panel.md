# A weak panel converged on a very rough field, below a smooth one

**Found by.** The [calibration](../runs/calibration.md), in one of 300 panels, before any release.

**How it showed.** A `separable` fit in other units said `converged` at a smoothness of 0.02 and the longest range, 0.9 below the peak at a smoothness of 10.

**Cause.** It came with the [lower bound on the smoothness](least-smoothness.md). So rough a field is mostly a nugget. The second starts tried other ranges, but kept that smoothness, and so led back.

**Fix.** A panel whose peak has a smoothness below 0.2 is also started at 2.5, with a reach of half the region. That only adds a climb. Of 300 further panels, none then fell short.

**Test.** `fits/a_weak_panel_converges_on_a_rough_field_below_a_smooth_one`.

Cost: one more climb for such a fit.
