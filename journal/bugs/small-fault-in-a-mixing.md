# A small fault in a mixing moved an answer beyond its bound

**How it showed.** The paper listed it as possible, and no planted fault had shown it. We added 1.5e-12 to one entry of one mixed block, on 760 sites with a range of 30 widths, a smoothness of 1.5 and a nugget of 3e-8.
Five of twelve such answers passed with an error over their bound: up to 4.1e-9, or 1.13 bounds. With nuggets of 1e-7 and more, the worst was 0.55 bounds.

**Cause.** A mixing is tested by a sum that must allow for rounding. A fault within that allowance is magnified by the inverse of the noise.

**Fix.** A block whose mass is over half the sites times the usual noise is mixed twice, and the bits are compared. In a lighter one, a fault that passes moves the log-determinant by less than 1e-13 a site. All twelve faults are now caught.
Charging the allowance in the bound instead would have refused sound work.

**Cost.** With a nugget of a tenth of the variance, only the top level can be mixed twice. Below about 100 over the number of sites, every mixed block is. That was not timed.

**Left.** An error that comes out alike both times passes, as in a rotation. And 1e-13 a site could still matter to a log-likelihood below 1e-5 a site.

**Test.** `so_is_a_fault_in_a_mixing_that_is_as_small_as_its_rounding` in `crates/likelihood/tests/multiscale_tampering.rs`.
