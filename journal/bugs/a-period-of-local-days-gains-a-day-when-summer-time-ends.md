# A period of local days gains a day when summer time ends

**Found** independently, by an attempt to break the fixes of the reader.

**How it showed.** 28 to 30 October in Berlin had four times, of which two were at 23:00.

**Cause.** A step of a day was always 24 hours.

**Fix.** In a zone that is known by name, whole days are counted on its clock, unless the data's own times are days of UTC.

**Test.** `tests/bugs/clients/a_period_of_local_days_gains_a_day_when_summer_time_ends.py`.
