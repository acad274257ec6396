# Three codes beside one negative reading are fitted

**Found** independently, by an attempt to break the fixes of the reader.

**How it showed.** Three cells of -1 among values of about 23 were fitted, if one reading was -0.3.

**Cause.** A code had to be over twice as common as the other negative numbers.

**Fix.** It need only be more common, if no number is from 0 to 1.

**Test.** `tests/bugs/clients/three_codes_beside_one_negative_reading_are_fitted.py`.
