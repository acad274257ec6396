# Members with unlike kernels could choose different numbers of probes

**How it showed.** Once, an evaluation on a gang of unlike CPUs failed as `internal`. Found by the audit of 04f2766.

**Cause.** Each member runs the pilot by itself, and takes the budget and the number of probes from its guess. The pilot used the tile kernels, whose last bits depend on the CPU. So a guess
at a threshold could fall on either side of it, and the members then built different graphs.

**Fix.** In such a gang the pilot uses the small factorization that has the same bits on every CPU. The few elementary functions between the guess and the budget come from `libm`.

**Test.** `members_with_unlike_kernels_find_the_same`, in `crates/likelihood/src/policy/pilot.rs`.

Cost: on a gang of unlike CPUs the pilot is several times as slow. It usually takes milliseconds, and at most a tenth of a second, with the tile kernels.
