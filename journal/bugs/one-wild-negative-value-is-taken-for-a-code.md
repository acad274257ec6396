# One wild negative value is taken for a code

**Found** by the search among combinations, before any release had it.

**How it showed.** A value of -85552198550, whose row a huge known noise set aside, was refused as a code for gaps.

**Cause.** Any whole number below -100 that dwarfed its column had come to be doubted, even if it came once.

**Fix.** A lone one is doubted only if it is like -10000 or -32766.

**Test.** Case 4:22 of `tests/clients/test_combinations.py`.
