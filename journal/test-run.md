# The test run: its time, and a bare machine

## Under fifteen minutes

**Problem.** `.ci/run` took 1,102 s on 32 cores, and the aim is 900. The Python tests' times add up to about 830 s, and most of
that is waiting: for failure timeouts in `test_links.py` (157 s) and the checker (124 s), and for SciPy's dense references in
`test_accuracy.py` and `test_fit.py` (100 s each). Cargo's four steps take the other 300 to 400 s. No test may be shortened.

**Chosen.** pytest-xdist, with a worker for each six cores and none below twelve. A file stays on one worker, because its tests
share a cluster. Clusters need no coordination: `cholla up` already claims its ports in blocks, and the tests that cut links have
namespaces of their own.

| `.ci/run` in a new clone, on 30 cores of a shared machine | Load average | Python tests | All |
|---|---|---|---|
| a5e66ec | 10 to 20 | 248 s | 566 s, one failure |
| 6ebff96 | 24 to 31 | 284 s | 680 s |

The failure was a race in `test_tls.py`, which asked a lone node for its members before it had joined itself. It now waits.

**Not tried.** Running cargo's tests beside the Python ones would save about 100 s, but they fill every core, and the fault tests
would then depend on what ran beside them. More workers would gain little, since one file takes 157 s.

## A bare machine

Every earlier run had Debian's packages in place. This one was in a new root (`debootstrap --variant=minbase`, Debian 12) with `gcc`,
`libc6-dev`, `python3`, `git`, certificates and the Rust toolchain, held to two cores by `taskset`.

`scripts/demo` worked, in 6 minutes. `scripts/test` did not: Debian ships `venv`'s installer apart from Python. The half-made `.venv`
would then have passed for a whole one, since the script looked only for its `python`. Both are fixed.

Both commands then passed at b80abcd, in another new root and a new clone, on two cores: the demo in 7 minutes and the tests in 31. Rust: 209
passed, and `full_size` is ignored. Python: 225 passed, three that need real data were skipped, and one of `test_memory.py` failed as it is
marked to ([admission](admission.md)). No fault was left out for want of namespaces.
