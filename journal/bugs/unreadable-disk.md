# One disk that could not be opened kept the cluster down

**How it showed.** Three nodes restarted, and one could not open its ledger's file. The other two waited for it for ever, although it was running. Found by the audit of 04f2766.

**Cause.** A node without a store declined the gate's question, where one with an empty or damaged disk answers it.

**Fix.** It answers as an empty disk (`seat/survey.rs`). It is the one faulty disk that the gate outvotes, and it promises nothing until it has passed the gate itself.

**Test.** `lost-data/one_failed_disk_keeps_a_restarted_cluster_down.py`.

Cost: a disk that is full or unreadable now counts as the one faulty disk. With a second, old disk beside it, the cluster used to wait; now only
the nodes' memory of the last commit can stop it.
