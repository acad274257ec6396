# Python spelt an integer as `2.0`

**How it showed.** `I(code.astype(str).str[-1].isin(['0', '5']) * 1.0 + code)` fitted another term than was written, in silence. So did any way to spell a number but `.astype(str)` or `.map(str)` of a bare column,
such as a lambda. Integers beyond 2^53 lost their last digits. Found by a developer of the clients, [by hand](integers-and-earlier-fits.md).

**Cause.** Integers become doubles lest they wrap round. A list of patterns named the exceptions, and a column stayed whole only if all its uses were on that list.

**Fix.** There is no list. Each step of an expression is tried with its operands as integers and as doubles (`integers.py`). If the two differ, the step needs doubles where integers cannot hold its result, and
otherwise it needs integers. A column that is needed both ways is refused, with the advice to write `.astype(float)` where it grows.

**Tests.** `tests/bugs/clients/an_integer_is_spelt_as_a_double.py`. In `test_python_frames.py`, `test_each_step_of_a_formula_*` and the one after it.

**Found by a tester of the fix.** A step that wrapped round within itself and returned doubles, as in `.pipe(lambda s: s**3 / 1e18)`, was taken to need integers. Where the two ways differ, Python's unbounded integers
now tell which is right. Test: `tests/bugs/clients/integers_wrap_round_within_a_step.py`.

**Found by a tester of that fix.** It refused `C(qa & 3)` and `np.where(code > 2, code, "other")`, because pandas and NumPy do other things with unbounded integers there. A step that fails with doubles now keeps its integers, and so does one
that makes labels, unless the unbounded integers agree with the doubles. Test: `tests/bugs/clients/bit_masks_are_refused.py`.

**Found by testers after that.** A step that fails with doubles kept its integers, so a wrap within it was not noticed, and `I(height^2)` was fitted as an exclusive or. Integers that came from dates or categories were never tried.
Most sums of truth values were an `or`, and `np.exp` of one was in half precision.

So each expression is now worked out once more with every operator and call watched, also within a lambda (`arithmetic.py`). It is refused if an integer result is beyond its type when the step is done in doubles,
if `^` has numbers, if truths are added or negated, or if digits are lost to a narrow type. New sites are checked too. A saved fit with such a term still loads, but does not predict. Code inside a library's function is judged only by its result.
Tests, in `tests/bugs/clients`: `a_formulas_own_integers_wrap_round` and `a_square_is_fitted_as_xor`.

Cost: an expression with integer columns is worked out a few more times. A formula that both spells a column and takes it beyond 2^63 needs that cast. A fit that was saved with such a wrong term now predicts with the right one, so fit it again.
