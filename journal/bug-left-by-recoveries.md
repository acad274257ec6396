# What the fixes for rival recoveries and new folders left

Found by independent testing of those fixes, at 8936046c. All are open, and no fix has been tried.

| How it shows | Cause | Case |
|---|---|---|
| A recovery from a shorter log waits while a survivor of an earlier release is up, and says to upgrade it. If that is stopped for 8 s to do so, the recovery begins, and a saved result is `not_found`. Recovering from the survivor before any new work brings it back | The wait lapses 4 s after the survivor was last heard (`ledger/src/context.rs`) | none, since it needs an earlier release's program |
| Three sound voters stay down until the node of a refused recovery is stopped, and one of them is restarted | A lagging voter follows that recovery, and turns back only to a leader | `a_lagging_voter_follows_a_refused_recovery` |
