# A recovery named the shorter of two longer logs

**How it showed.** Found by independent testing. Two survivors objected to a recovery, and the operator recovered from the one that was named. The other was down by then, and a result that only it had was `not_found`.

**Cause.** The recovered node [kept both objections](objection-forgotten.md), but did not know which log was longer. A new recovery starts without objections.

**Fix.** Each objector says where its log ends, and the refusal names the longest (`ledger/src/dissent.rs`). A node that cannot read the recovery is named before any, since it may have the most.
The log, which advised recovering from each objector as it came, now refers to that refusal.
An objector that runs f8a83122 does not say where its log ends, and ranks last. So keep all survivors running while you recover.

**Test.** `lost-data/following_the_advice_forgets_a_second_objector`.

Cost: one more field in the answers to a stopped recovery, and in its file.
