# A screening left a row at eleven standard errors

**Found by.** Independent testing of an analyst's work.

**How it showed.** With one erratic sensor of 16, a row had `flagged` 0 beside a `z` of 11, and there was no warning.

**Cause.** The search judges mended values. The last round gives each unflagged row its own value back and drops its flagged neighbours, and its errors were never looked at.

**Fix** (`after_last_round`). The strongest row over the limit in each neighbourhood is flagged, and that round is made again, until there is none.

**Test.** `numbers/a_screening_leaves_a_row_at_eleven_errors`.

Cost: a few more rounds for such data, and at most 64.
