# A map counts twice against the quota while it is stored

**How it showed.** Found by a tester of the runtime. Under a `storage` quota of 35 MiB, a map took 24. While its file was written, its owner's other evaluations were refused as `over_quota`. Before and after, they were accepted.

**Cause.** The evaluation is charged for its map when it is submitted. The file is then received as any upload is, and charged again (`node/maps.rs`). The first charge is given back only with the verdict.

**Fix.** The file arrives without a charge, and its record gives back the evaluation's in the same step. A new field of the command says so, and older logs replay as they did.

**Test.** `memory/a_map_counts_twice_while_it_is_stored.py`.
