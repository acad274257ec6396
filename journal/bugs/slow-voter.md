# A voter on a slow link never catches up

**How it showed.** At 3 Mbit/s, the leader sent a voter the same mebibyte without end, and the next loss stopped the cluster. Found by the independent testing of the core under faults.

**Cause.** A message of Raft's had two seconds, however its bytes were flowing. Only long replies could renew a timeout.

**Fix.** The listener's signs of life now say how many bytes of calls it has read. Raft's messages, files and records share one timeout, which starts again while bytes arrive at either end (`Endpoint::transfer`).

**Test.** `hangs/a_voter_on_a_slow_link_never_catches_up`. It sends 3 MB for 3 MB of log.

Cost: none. An earlier release reports no bytes, so a voter that runs one times out as before.
