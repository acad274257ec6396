# Two suspended voters brought an old ledger back

**How it showed.** Two voters of five were suspended, and replaced. The other three left properly, and their folders were destroyed. Later the present voters were down, the two woke up, and the three were started empty.
These five denied a saved result, and gave its fit's id to work that then vanished. No disk had gone back in time. Found by a tester of the core.

**Cause.** The gate had [one exception](former-voters.md) to the rule that every majority must have a disk with a log: two voters that had held their seats all along could vouch for three empty ones.
But a voter that hears nothing does not know that it has lost its seat.

**Fix.** The exception is gone. It cannot be narrowed to the sound case: two voters that were paused while the other three were wiped have the same disks, memory and messages as two that slept while the cluster moved on.
Asking for recent word from a leader would not do either. To be safe, "recent" must be less than it takes to replace a voter, a few seconds, and no three machines get new disks in that time.

**Tests.** `lost-data/suspended_voters_bring_back_an_old_ledger.py` and `empty_disks_do_not_vouch_for_one_that_may_be_a_former_voters`. Two tests in `tests/test_founding.py` relied on the exception.
They now check that the two voters refuse, and that `cholla recover` on one of them brings every result back.

Cost: availability. When three disks of five are lost at once, the cluster waits for `cholla recover`, as it does for two of three. It used to go on if the other two had kept running, without whatever only the three had.
Protocol: a testimony has one field fewer.
