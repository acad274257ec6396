# A period whose end has no colon is a day too long

**Found** independently, by testing the clients and files.

**How it showed.** Four hours became 27.

**Cause.** A colon was taken for the sign of a time of day.

**Fix.** The parser says how many whole days a cell stands for.

**Test.** `tests/bugs/clients/a_period_whose_end_has_no_colon_is_a_day_too_long.py`.
