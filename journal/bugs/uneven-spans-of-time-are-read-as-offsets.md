# Uneven spans of time are read as offsets

**Found** independently, by an attempt to break the fixes of the reader.

**How it showed.** `06:00-08:00` and `08:00-09:00` were read as 14:00 and 17:00 in UTC.

**Cause.** Only spans of one length were doubted.

**Fix.** So are spans that follow one another.

**Test.** `tests/bugs/clients/uneven_spans_of_time_are_read_as_offsets.py`.
