# The test run: its time, and a bare machine

> Tests side by side, on a bare machine, and thousands of times.

## One queue

**Problem.** By ff42fc08 `scripts/test` took 43 to 55 minutes on 32 cores. Cargo, pytest's files and the cases of bugs ran in turn, the last two on five workers.

**Chosen.** `tests/runner` starts each job as a process: a lint, a build, a test binary of Rust, a file of pytest's, or one long test. Jobs go longest first, and start when the cores and memory in
`demands.tsv` are free. Each has its own session, and Linux divides the cores evenly between sessions, so a build cannot starve a fault test's nodes. No fault test's limit, workload or seed was changed for this.

**The floor.** All jobs together take about 19,900 core-seconds, a quarter of it in the two builds. That is 620 s on 32 cores.

| Run, on 32 cores | Load average | Seconds |
|---|---|---|
| with guessed demands | 80 to 350 | 1,624 |
| with measured demands, the longest jobs divided, and part of the program already built | 30 to 170 | 858 |
| in a new clone, with the build of all dependencies, and little else running | 20 to 65 | 694 |

These differ in too much to say what each change gained by itself. Two are known: R's tests took 682 s in one job, and at most 348 by file. The 41 fits of the test of isotropy took 627 s in turn, and 276 four at a time.

**Options that lost.** Neither was built.

- *A scheduler inside pytest-xdist.* A worker must be given its next test before it runs the present one, so admission would be a step late. Cargo's jobs would have needed a second queue.
- *`cargo nextest`.* It is one more tool to install, and would not know what pytest's jobs hold.

**Wrong guesses.** We measured the first demands on a busy machine. A job then gets fewer cores than it would use, so the table understates it: we multiplied the cores by 1.2, or 1.8 for Rust's tests, and set those of the builds and the lints by hand.
We also took the processor for the only limit. The longest job is now the 30,000 uploads and deletions of `deleted_datasets_fill_a_voters_memory_for_good`, which wait for the disk: 627 s beside the builds, where a thousand take 2.6 s alone. Its folder has since moved into memory.

**Not shown.** A run on two cores.

## What takes the time at ed0e8cf2

The aim was three quarters of 2bd36ceb's time in a clean clone. **It is missed, and nothing was tried:** the last two clean runs took 1,264 and 1,300 s on 32 cores, and 2bd36ceb was not timed beside them.
A clean run of 088a714d used 32,400 core-seconds, so even a perfect queue would take 1,010 s. The table of demands divides its own, larger total so:

| Jobs | Share |
|---|---|
| the 774 cases of `tests/bugs`, most of which start their own cluster | 48% |
| the other tests of the program and the clients | 25% |
| the two builds and the lints | 20% |
| Rust's tests | 7% |

So a quicker build cannot reach the aim alone. The cases of bugs would have to share clusters, and many of them kill or damage theirs. The longest single job, `test_upgrade.py`, takes about 500 s.

## Under fifteen minutes, the first time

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

They passed again at 45aa4ee, the same way and at the first try, beside other work (load 1 to 20): the demo in 8 minutes, all but 8 s of it
the build, and the tests in 33. Rust: 216 passed, and `full_size` is ignored. Python: 229 passed, the same three were skipped, and none is marked
to fail any more. No fault was left out. The new version of mimalloc needs only the C compiler: the root had no `g++`, `make` or `cmake` when it was built.
`test_recovery.py` gained a test afterwards. That file alone, as of aa38d08, passed its five in the same root with the same program.

## Tests that fail now and then

**Problem.** One rare failure fails the whole run, and one run a day does not find it.

**Method.** Each Rust test ran alone in a network namespace, up to 200 at once, on a shared 32-core machine (load 9 to 230). Plain repetition
found only the deposed leader, which was known. So a preloaded library delayed 30% of the syncs and 5% of the socket calls, each by `limit * u^3` with
`u` uniform. That found two more within minutes. Except on two cores, the ledger's files were in memory.

| The ledger's 29 cluster tests | Runs before | Failures | Runs after | Failures |
|---|---|---|---|---|
| plain | 3,690 | 2 deposed leader | 6,550 | 0 |
| 12 to 14 at once on two cores | 534 | 1 deposed leader | 494 | 0 |
| syncs up to 100 ms, sockets 50 (after: 200 and 80) | 2,151 | 8 two old disks | 2,317 | 0 |
| syncs up to 20 ms, sockets 150 | 858 | 1 deposed leader, 2 two old disks | | |
| syncs up to 400 ms (after: and sockets 20) | 874 | 9 two old disks, 1 voter at the gate | 3,211 | 0 |
| all in one process, as cargo runs them | | | 30 of all | 0 |

Transport's tests passed 4,360 runs, 714 of them with delays. The property tests passed with 10,000 cases each. Of the Python tests, about half with delays, 2,323 runs passed and
one failed, the short gang; three more failed because our copy of the program was not called `cholla`. `test_accuracy.py`, the wheel, and
the integration tests of `likelihood` were not repeated.

**A voter at the gate: the system's fault.** A node joins by its heartbeat, and takes its seat beside that. With slow syncs, three nodes looked whole
while one had not passed [the gate](stale-disks.md). Another was killed, and the cluster waited for it for good, after a single loss. An operator who
waits for `/v1/ready` between restarts could meet the same. Now a node that is named as a voter is not ready until it has caught up, and `cholla up`
and the tests wait for that. This was one failure in 30 runs of its test, and none in 107 afterwards, so the evidence is more the log than the count.

**Two old disks: the test's fault.** `a_disk_that_nothing_gives_away_waits_for_the_third` rolls back two disks of three, and expects every result
from the third. But a result is saved on any two, and in 19 of 136 runs with delays the last was on just those. The test now makes a write that needs
the third disk before it stops the nodes. It then passed 386 runs of 386 with such delays.

**A short gang: the test's fault.** `silent_links.py` leaves three members one voter each, and expects two to be taken out. Once only one was. We
guessed that two of them had had nothing to say to each other, but the ledger on the kept disks showed a gang of eight from the start. A heartbeat is up to 2.5 s late
while it finds its voter, and admission passes over a node that has been silent for 2 s. With each cut slowed by 40 to 200 ms, 12 gangs of 48 began short. The scene
now waits until the three answer `/v1/ready`, and none of 48 did. Our first cure, staging it again after a miss, would have hidden real failures, and was withdrawn.

**Left as they are.**

- The checker's test needs some evaluation to end as `nodes_lost`. In 20 runs there were one to five, so on a loaded machine there may some day be none.
- A member learns of new voters with its next heartbeat. Left at once with only a voter that it does not know, it is evicted. That happened in one of 156
  runs of the scene above by itself, which then begins a second after the voters change. In the test it begins a minute later. It has [since been fixed](../bugs/unknown-voters.md).
