# The leader looked at every file for each part that it recorded

**How it showed.** Found by review of the record. Nothing failed, but an upload in parts cost the leader time in proportion to all the cluster's files.

**Cause.** A part's team depends on its stripe, so every part counted as one that may lack a copy. And each file with no living holder searched all files for a team.

**Fix.** A new part is held only against the first of its stripe (`record/src/state/spread.rs`). A file with no living holder looks at 64 others.

**Test.** `the_leader_looks_at_every_file_only_after_a_part_that_leaves_a_copy_missing`, in `record`. The limit of 64 has none.
