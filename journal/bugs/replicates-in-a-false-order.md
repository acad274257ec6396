# A screening takes some replicates in a false order

> Open. No fix has been tried yet.

**Found** by the independent testing of [the last mend](screening-by-letters.md). One sensor of 14 is off for 20 of 60 months. With the right order one row is wrong, as it was with 5f7bdd7f if the file was in time order.

| Labels | Wrong rows, with no warning | Cause | A cure |
|---|---|---|---|
| `01.2015`, `012015`, `01122015` | 36 | `Levels::order` tries numbers first, and 1.2015 < 1.2016 < 2.2015 | If the labels are also months or dates, and the two orders differ, take the dates or call the order unknown |
| `Jan 2015` or `31/12/2015`, from the shell of 5f7bdd7f | 36 and 40 | By inference: that shell numbers labels by their letters. Its nodes went by the first rows, and today's go by the numbers | Count labels as an order only if the request says so |

**Tests.** `clients/a_screening_takes_months_with_a_dot_for_decimals` and `clients/an_earlier_shell_screens_dates_by_their_letters`, both expected to fail.
