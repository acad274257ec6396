# Joins moved the votes off sound voters

**Found by** a run of 1,001 nodes on 255 machines, and by reading.

**How it showed.** The five first voters had a zone and a machine each. Six seconds after all had joined, four of their votes moved to shared machines, and every member dialled the new voters.

**Cause.** Voters are kept far apart in address, which stands in for racks that nobody has named. That rule also held where every rack had a name.

By reading, the deferral of such moves had two more faults. It ended for good after two minutes of joins. And it also deferred a move out of a zone that had most votes, while all answers waited for that move.

**Fix.** If every node has a named zone, and there are five or more, voters stay as far as the zones allow. The deferral begins again after each move (`ledger/src/leader/growth.rs`), and never holds up a move that lets the voters outlive any zone.

**Cost.** In such a cluster the voters may be neighbours in address. The status says so in `can_lose.neighbours`.

**Tests.** `sound_voters_in_five_named_zones_stay_however_near_their_addresses_are` and `endless_joins_move_the_votes_only_every_two_minutes_and_once_after_the_last`. The move out of one zone amid joins has no test.
