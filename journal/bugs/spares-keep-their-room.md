# Spares on disk kept uploads and their own map from being saved

**How it showed.** Two of three nodes restarted under a map, on disks with 100 MiB free. Uploads that would have fitted were refused, and the map failed at 99%. Found by independent testing of the operator's tools.

**Cause.** [Spares](steady-replacement.md) took half of the free room, and never gave any back.

**Fix.** A file that lacks room has all of the node's spares on disk emptied first (`node/src/datasets/room.rs`). Any tile can be made again.

**Test.** `only_a_dispensable_draft_is_emptied_for_a_file_that_lacks_room`, in `node`. In `hangs/spares_and_an_upload_together_get_a_map_refused` the gang now stays wide enough that its spares may not reach the disk.
