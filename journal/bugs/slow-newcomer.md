# A former voter on a slow link never gets its vote back

**How it showed.** One node of three, on a link of 3 Mbit/s, lost its vote and then needed a snapshot. After 220 s the cluster could still lose no node. Found by the independent testing of the core under faults.

**Cause.** The leader gave a newcomer twelve seconds to catch up, however its bytes were flowing. One message took longer, so it was broken off each time.

**Fix.** The leader goes on while 256 KiB reach the newcomer in every twelve seconds, for up to 64 such spells (`ledger/src/leader/voters.rs`). If another node could take the seat, it first tries that one.

**Test.** `hangs/a_former_voter_on_a_slow_link_never_gets_its_vote_back`.

Cost: meanwhile the voters change otherwise only if one of them leaves or is evicted.
