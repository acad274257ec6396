# A dense reference overflowed at distance zero

> The tests' Matérn correlations are now one function, which is checked against 40 digits.

`python -m audit --seed 10282 --minutes 6 --nodes 5` broke `right_number` by the audit's own fault. `dense_effects.correlation` put 1e-100 in place of a zero distance, and the Bessel function overflows there once the smoothness passes about 3.
Two more references put 1e-30 there. That overflows at a smoothness of 10, and at 0.05 it makes the diagonal 0.999.

All three, and the checker's, now call `reference.correlation`, which takes the limit where the formula overflows. `tests/test_references.py` holds it to 1e-13 from 0 to 1e300 ranges, at smoothnesses from 0.01 to 10.
The other formulas were read and left: `_fits_dense.py` works in logarithms and sets the diagonal apart, `bench/workload/field.py` begins its table at 2e-22, and the rest never meet a zero.
