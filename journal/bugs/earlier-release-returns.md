# A node of an earlier release joined after the upgrade

**How it showed.** A node of 555d46dc was down while the others were upgraded to 7ef64d60, and came back as it was. It joined, could not vote, and hung work on datasets of over eight parts.
Found by independent testing of the fixes for files.

**Cause.** Format 18's rules came into force once all members ran it. Nothing kept an earlier release from becoming a member afterwards, though it could read neither the log nor its assignments.

**Fix.** The record names the command that put its rules in force. The leader shows that command to each other build that sends a heartbeat, and refuses the heartbeats of one that cannot read it
(`ledger/src/leader/upgrades.rs`). Only members get work, votes and copies, so that covers them all. One that had joined already falls silent, and is evicted.
The refusal is one that earlier releases can read, so the node itself says that it must be upgraded.

Our first try kept out later builds too, as `test_rolling_upgrade` showed. It had copied its question from `Ledger::read_or`, which sent the command unencoded, so that every node said no.
There, a query of format 18 that was slow could be given its default though the leader knew it, and a node could so be ready too soon. All three places now ask through `Context::can_read`.

A number in the heartbeat would have been simpler, but an earlier leader refuses a heartbeat with a field that it does not know.

**Test.** `hangs/a_node_of_an_earlier_release_joins_after_the_upgrade.py`. `CHOLLA_EARLIER` gives it a real release.

Cost: amid an upgrade, a node of another build than the leader's joins only once the leader has reached one of that build. A file that only such a node has is out of reach until the node is upgraded.
