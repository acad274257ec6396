# R cannot simulate with a decimal comma

**Found** by the independent testing of the clients.

**How it showed.** Under `options(OutDec = ",")`, `simulate()` failed for `knots` or a centre that is not whole.

**Cause.** Those flags were written by `paste`, which also kept only 15 digits.

**Fix.** They are written exactly.

**Cost.** None.

**Test.** `tests/bugs/clients/r_cannot_simulate_with_a_decimal_comma.py`.
