# A bit that flipped in a running node gave a wrong log-likelihood (open)

**How it showed.** `python -m audit.corners 129713` flips bits in the memory of two nodes that compute, and spares the dataset's own numbers. At a3ae61e, one evaluation by the whole factor was saved as
-2777.7403263957854 with a bound of 1.4e-9. The dense value is -2777.020286686899, so it was off by 3e-04. Earlier runs on other seeds had found none.

**Cause.** Not known. The bit may have been in something that the check [takes on trust](check.md#faults-that-the-probes-cannot-see), such as a scaled copy of the data or the covariance's tables.

**What was tried.** Nothing yet: it was found by the last check, and there was no time.

**Test.** Only that corner, in which timing decides where the bits fall. No test in CI shows it.

Cost: none.
