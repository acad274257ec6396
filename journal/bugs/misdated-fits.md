# One start with a clock ahead misdated every later fit

**How it showed.** Found by independent testing of the operator's tools. A fit's `created` stayed an hour ahead, though the clock was right again.

**Cause.** It was the record's time, which [never goes back](clock-ahead.md).

**Fix.** Before a write, a leader whose time of day is over ten seconds from the record's logs it, and each fit keeps the difference that held when it was created. Durations are as before.
Subtracting the present difference from all dates would have needed nothing stored, but would have misdated the earlier fits.
The command is of format 20. It is logged only once all members run one build, and then keeps earlier releases out.

**Test.** `hangs/one_start_with_a_clock_ahead_misdates_every_later_fit`, in `tests/bugs`.
