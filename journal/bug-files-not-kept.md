# Acknowledged files are lost, and full disks stop the cluster

**How it showed.** Found by independent testing of stored files, the core under faults, the operator's tools and the journal's suspicions. Nodes left with the only copies of an upload's parts,
disks that were replaced by readiness lost datasets, an upload's id was given out twice, and full disks stopped all reading and deleting.

**Cause.** Each rule had its own idea of which files matter, a node never said what it had, and no room was kept for the ledger.

**Fix.** `record/src/state/kept.rs` says which files must be kept. A node declares its copies, and is ready only once the pending ones are made. Uploads' ids skip ahead. The ledger has a reserve of 16 MiB.

**Test.** Fourteen scripts passed once each. They are not yet in `tests/bugs`.
