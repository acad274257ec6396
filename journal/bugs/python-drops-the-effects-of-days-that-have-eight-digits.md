# Python drops the effects of days that have eight digits

**Found** by the independent testing of the clients.

**How it showed.** With effects of `20240120`, new sites with `2024-01-20` were new levels.

**Cause.** Beside stored numbers, labels were matched only by value.

**Fix.** They are then matched by their moments too.

**Cost.** None.

**Test.** `tests/bugs/clients/python_drops_the_effects_of_days_that_have_eight_digits.py`.
