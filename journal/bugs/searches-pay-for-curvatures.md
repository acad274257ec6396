# Plain searches pay for curvatures

> Open. It came with [second differences in any coordinates](second-differences.md), which stay because the bug before was a wrong standard error.

**Found** by the independent testing of that change. No answer left its bound.

| Path, on 400 sites | Attempts before | Now |
|---|---|---|
| Nelder-Mead in two logarithms | 65 | 86 |
| Powell | 169 | 211 |
| A profile of the range by L-BFGS-B | 120 | 162 |

In such profiles the worst error of a slope grew from 1.6e-4 to 2.6e-3, or to 7e-3 with steps of 1e-6, where the score's deviation is about 10. The main job's whole paths have not been run since.

**Cause.** In `node/src/neighbours/second.rs` a side may be as short as 1e-7, so Brent's closing steps are an even row. A row may have any direction, so a simplex's points can be one.

**A cure, not tried.** Below 1e-5, demand sides within a factor of 100 of each other. Let a lone row wait for a second before it pays.

**Test.** `clients/plain_searches_pay_for_curvatures`, expected to fail. A search's path decides, so it may also pass.
The change made `forward_second_differences_share_one_curvature` weaker in this respect: the step that must pay nothing went from 1e-6 to 1e-8.
