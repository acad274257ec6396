# Spares on disk kept uploads and their own map from being saved

**How it showed.** Two of three nodes restarted under a map, on disks with 100 MiB free. Uploads that would have fitted were refused, and the map failed at 99%. Found by independent testing of the operator's tools.

**Cause.** [Spares](bug-steady-replacement.md) took half of the free room, and never gave any back.

**Fix.** A file that lacks room has all of the node's spares on disk emptied first (`node/src/datasets/room.rs`). Any tile can be made again.

**Test.** `hangs/spares_and_an_upload_together_get_a_map_refused`.
