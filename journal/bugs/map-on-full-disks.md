# A map failed if all disks stayed full

**Found** by [the checker](../runs/promises-at-ed0e8cf2.md#what-did-not-hold), in two runs. All disks were full for 165 s, and two accepted maps failed as `unavailable`, while other accepted work went on or waited.

**Cause.** A run tries to store its map for 32 s. Only an outage of the quorum renewed that patience.

**Fix.** So do full disks now (`node/src/datasets/full.rs`): the ledger's word that it has no room, or a failure while the node's own disk takes no file at all. A map that is merely longer than the room left still fails, since to wait might never end.

We first asked the ledger whether it takes new work. That missed the case: voters with whole reserves do, while no dataset fits.

**Cost.** The run keeps its answer and its reservations until there is room, or it is cancelled. It tries every 5 s, also after an outage of the quorum.

**Test.** `hangs/a_map_fails_if_all_disks_stay_full`.
