# One late row multiplied a period's times

**Found** by independent testing of the promises.

**How it showed.** Among daily rows at 07:00, one at 07:05 gave ten days 2,880 times. Data of July to September stepped on by 31 days.

**Cause.** The least gap between any two times counted as the data's spacing.

**Fix.** Without `--step`, that gap must be a common one at single sites, or where sites do not repeat, among all times. A few dates that may be months apart give no further times.

**Test.** `tests/bugs/clients/one_late_row_multiplies_a_periods_days_over_a_limit.py`.

Independent testing of the fix found that dates a day apart were always trusted, so one Tuesday among Mondays gave seven weeks 49 times. They are now exempt only if the data has three fifths of all its days: `tests/bugs/clients/one_late_day_multiplies_a_periods_weeks.py`.
