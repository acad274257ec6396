# Reads of old results swamped the leader

**Problem.** On 24 overloaded nodes the [checker](../runs/audits.md#with-rolling-upgrades-ordering-by-the-gang-and-large-panels) got no answer to reads of ended evaluations for 70 s, while writes went on.

*Wrong guess:* that unpacking a page for each read was too dear. The time went on waiting. The store's one thread serves reads after each sync, and the leader let only two wait for it.
So a disk that never pauses, and takes 0.3 s over a sync, served seven reads a second. A caller gives up after 2 s and asks again, but its first request stayed in the queue. Past fourteen requests, every answer came too late, and the queue only grew.

`tests/bugs/hangs/reads_of_old_results_swamp_a_leader_with_a_slow_disk.py` has 72 readers on twelve nodes. At 3b9f3e80, 54 to 64 of them were told that there was no quorum, in each of four runs. Now none is, in four.
Five nodes with syncs of 0.2 s did not show it. Writers that waited for their answers showed it in one run of two: the queue drains in any pause between syncs.

| Option | |
|---|---|
| read on other threads | The watch for a hung disk counts on one thread. Not built |
| keep decoded pages | It helps only readers of the same pages, and a flipped bit in one would last. Not built |
| **bound the waiting reads by their packed bytes, and each wait for a turn by half a second** | Hundreds share one sync, and what is served still has a caller. The two parts were not tried apart |
