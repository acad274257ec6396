# Copies went to every node, or missed those with room

**How it showed.** Found by independent testing of stored files. A slow repair, and parts that were uploaded again, ended up on every node. Uploads were refused though five nodes had room. A repeated part was over quota.

**Cause.** A repair was given up by the clock. Each upload drew a new team, and tried only its first few targets. A repeat was compared with datasets, but not with its own upload.

**Fix.** A repair is given up only if it stands still. A known part goes to its holders. An upload goes on to all other members. A part is compared with the one that is recorded in its place.

**Test.** `a_slow_repair_is_ordered_on_every_node`, `parts_that_are_uploaded_again_end_up_on_every_node`, `an_upload_never_finds_the_nodes_that_have_room` and `a_part_that_is_sent_again_is_over_quota`, in `tests/bugs`.
