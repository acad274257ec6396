# Former voters brought an old ledger back (open in part)

**How it showed.** One voter crashed and was replaced. Its two fellows retired later, and their folders were emptied. When the three were
started before the present voters, they elected the first, showed none of the results saved since, and acknowledged work that then vanished. Found by the audit of 04f2766.

**Cause.** The gate opened whenever all the voters named in the newest log had answered, however many of them were empty. But an empty disk
cannot say that it has retired.

**Fix.** Every majority must include a disk with a log, also when all have answered (`seat/gate.rs`). The exception is a log with no command
in it, which is that of a cluster being founded. At first two voters that had held their seats all along could vouch for the log too, [which was wrong](suspended-voters.md).

Some old majorities cannot be told from sound ones: an old disk of two voters beside the other's empty one, say. So a log that lacks a committed change of voters is
*outdated*, whatever its term (`seat/outdated.rs`). It leads nobody, gets no vote and sets no floor, and is set aside when a leader's entries contradict what it has applied. A node that is not outdated refuses such a leader.

**What is left.** Such a majority answers until a node that knows of the change reaches it. If it changes its own voters before that, at a later index, it is not seen to be outdated.

**Tests.** `lost-data/former_voters_bring_back_an_old_ledger.py`, `empty_disks_do_not_vouch_for_one_that_may_be_a_former_voters` and `nor_does_one_that_an_emptied_former_voter_has_elected`.
`lost-data/an_old_disk_beside_an_empty_one_answers_for_former_voters.py` shows what is left, and is expected to fail.

Cost: availability. When two disks of three are lost at once, or three of five across a restart, the cluster waits for `cholla recover`. It used to go on,
and could lose results in silence. Protocol: a testimony has three more fields, and Raft's messages one.
