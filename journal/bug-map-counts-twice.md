# A map counts twice against the quota while it is stored (open)

**How it showed.** Found by a tester of the runtime. Under a `storage` quota of 35 MiB, a map took 24. While its file was written, its owner's other evaluations were refused as `over_quota`. Before and after, they were accepted.

**Cause.** The evaluation is charged for its map when it is submitted. The file is then received as any upload is, and charged again (`node/maps.rs`). The first charge is given back only with the verdict.

**Not fixed.** No fix was tried. The node could store the file without a charge, but it would still count twice from its record until the verdict. To end that changes how the ledger replays its log, and there was no time to test that.

**Test.** `memory/a_map_counts_twice_while_it_is_stored.py`, expected to fail.
