# Full disks moved the votes into one zone

> Votes were taken off full disks with no regard to zones. The cluster then answered nothing, or could not outlive that zone.

**Found** by the independent testing of operations. In zones of three, one and one, the two lone disks filled. All five nodes ran, and every request got "no quorum", even a deletion. With one full disk, the large zone got the quorum.

**Cause.** `avoiding` passed over full nodes whenever that cost no seat. Answers still waited for a second zone, which was no longer sent the log.

**Fix.** It also keeps every zone below half the votes. If it cannot pass over all full nodes, it passes over those whose zones have others to take their seats.

**Tests.** `full_disks_lose_their_votes_unless_a_zone_would_then_have_half`, `hangs/two_full_disks_put_all_voters_in_one_zone_and_nothing_is_answered` and `hangs/one_full_disk_gives_a_zone_the_quorum_and_its_loss_stops_the_cluster`.
