# Accepted work used up the ledger's reserve

**How it showed.** Found by independent testing against a record of requests. The disks filled while 35 predictions waited. Their answers took every voter's reserve, and nothing could be read or deleted.

**Cause.** [The first fix](all-disks-full.md) refused five kinds of order, and let all else be written without limit: answers, uploads that then failed, refusals under keys, and snapshots of any size.

**Fix.** On full disks the leader logs freely only what frees something or keeps the cluster whole (`needs.rs`). Outcomes have a ration of 512 KiB, after which it starts no run, and recalls each that reports. (To start none at all left the last accepted evaluation waiting, which `another_program_fills_every_disk` showed.) The rest shares as much again under each leader. A snapshot that may not fit waits, and small ones come sooner, so that the log's room is used again.

The leader also learned of full disks too late, or not that they had room again. A voter now looks at its disk at each heartbeat, and beats at once when it is full. At most 1 MiB of requests and answers is on its way into the log at a time.

**Cost.** A recalled run is computed again. A record too large for a snapshot in the reserve keeps its log, which then grows by some hundred bytes with each deletion, restart or backup.

**Test.** `accepted_work_outgrows_the_reserve_and_full_disks_stop_the_cluster`, in `tests/bugs`.
