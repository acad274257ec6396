# A decimal comma multiplies a frame's numbers beside text

**Found** independently, by an attempt to break the fixes of the reader.

**How it showed.** A column of pandas with floats and one `No data` had 23.125 read as 23125.

**Cause.** Python printed the floats of a mixed column, and the reader judged them as text.

**Fix.** They are sent without any decimal mark, as `23125e-3`.

**Test.** `tests/bugs/clients/decimal_comma_multiplies_a_frames_numbers_beside_text.py`.
