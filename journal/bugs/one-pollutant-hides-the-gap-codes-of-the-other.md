# One pollutant hides the gap codes of the other

**Found** independently, by testing the clients and files.

**How it showed.** 999 among values of about 3 was fitted, beside a pollutant in the hundreds.

**Cause.** The columns were stacked before the reader screened them.

**Fix.** Each is read first.

**Test.** `tests/bugs/clients/one_pollutant_hides_the_gap_codes_of_the_other.py`.
