# A stranger at a voter's address kept a stopped cluster down

**How it showed.** Found by the [review of changed tests](../runs/changed-tests.md). Two sound voters of three waited while the third machine ran another cluster, or had a folder that it refused.

**Cause.** Such a machine was taken for a silent voter, although it has no more to say than an empty disk.

**Fix.** It counts as an empty disk, unless the trouble may be a mistyped key ([why that is safe](../decisions/small-clusters.md)).

**Tests.** `a_stranger_at_a_voters_address_*`, `a_refused_folder_keeps_*` and `a_mistyped_key_*` in `lost-data/`.
