# Python drops a square that lacks its I()

**Found** independently, by testing the clients and files.

**How it showed.** `height ^ 2`, `height ** 2` and `1 / height` were fitted as `height`.

**Cause.** Between terms these cross and nest, and only calls were checked.

**Fix.** They are refused, with the advice of `I()`, unless they cross a sum or nest within a factor.

**Test.** `tests/bugs/clients/python_drops_a_square_that_lacks_its_i.py`.
