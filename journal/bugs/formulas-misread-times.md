# Formulas take other hours than the data has

**Found** by independent testing of the fixes for tables and clients.

**How it showed.** Points with two offsets gave hours in UTC. R lost a workbook's hours if one was midnight, took `date + hour - 1` in days, and made a trend of a frame's dates where all else makes a factor.

**Cause.** pyogrio converts mixed offsets, and R had no check for them. The reader spelt each midnight as a bare date. R judged a sum by whether a `/` stood anywhere in it.

**Fix.** Both clients refuse to compute with moments of several offsets. A workbook's column is spelt in one way. Outside `I()`, each sum of columns in R's `time` must show a factor that suits the class of the other side. R asks whether a frame's dates are levels or a trend.

**Test.** `tests/bugs/clients/formulas_take_hours_in_utc_from_points_with_two_offsets.py`, `tests/bugs/clients/r_loses_a_workbooks_hours_if_one_is_midnight.py`, `tests/bugs/clients/r_adds_hours_as_days_beside_minutes_or_a_constant.py`, `tests/bugs/clients/dates_in_a_frame_of_r_become_a_trend.py`.
