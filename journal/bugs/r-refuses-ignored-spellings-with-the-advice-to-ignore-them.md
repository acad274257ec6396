# R refuses ignored spellings with the advice to ignore them

**Found** by the independent testing of the fixes to labels and regions.

**How it showed.** A label that matched two of a frame's spellings was refused under `spelling ignore`. So was a new hour among effects of Julian days. No release had either.

**Cause.** The wider rule for near misses did not heed that option, and took any two numbers that single precision merges for one.

**Fix.** It heeds the option, and merges only numbers of at most six digits.

**Cost.** None.

**Test.** `tests/bugs/clients/r_refuses_ignored_spellings_with_the_advice_to_ignore_them.py`.
