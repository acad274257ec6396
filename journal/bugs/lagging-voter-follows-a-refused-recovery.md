# A lagging voter followed a refused recovery

**How it showed.** Found by independent testing. A working cluster refused a later recovery, whose node kept running. All three voters were restarted, and the one that had missed the last result came first.
The cluster stayed down until the refused node was stopped and that voter was restarted. No result was lost or denied.

**Cause.** That voter had nothing with which to refuse the recovery, so it set its log aside. It then [turned back only to a living leader](wiped-voter-follows-a-refused-recovery.md), in case the recovery had worked meanwhile.
The other two could elect none without it. The recovered node knew that it had not worked, but did not say so.

**Fix.** A recovered node that a longer log has stopped, and that has never led, names its own recovery as refused in every greeting. That word holds for one failure timeout, which is how long the node listens once the objection ends.

- No node leaves a history that has had a leader for that recovery, so the lagging voter keeps its log.
- A node that had followed it before the objection turns back to the cluster that refuses it. It must then pass the gate as any empty disk.

The node of a rival recovery that has had no leader still gives way. Otherwise it could begin work without having heard of the longer log.

Letting every follower turn back was simpler, but could revive the old history beside a recovery that works. So a follower still needs a restart if the recovered node stops before it can say that it was refused.

**Tests.** `lost-data/a_lagging_voter_follows_a_refused_recovery`, and `a_lagging_voter_that_followed_a_recovery_before_its_refusal_turns_back` in the ledger's `tests/cluster/objections.rs`.

Cost: after an objector's folder is moved away, other nodes join up to one failure timeout later.
