# Python forgets the zone of moments that are objects

**Found** independently, by an attempt to break the fixes of the reader.

**How it showed.** A map for 08:00 was made for 01:00, and weekends were those of UTC.

**Cause.** Objects were converted to UTC, and PyArrow does the same with categories.

**Fix.** Both keep their zone.

**Test.** `tests/bugs/clients/python_forgets_the_zone_of_moments_that_are_objects.py`.
