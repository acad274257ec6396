# The whole map was sent to every member of the gang

**How it showed.** A log had a dropped parcel with the `Map` tile, which is said never to travel. Found by the audit of 04f2766.

**Cause.** Each node's counters wait for the map, so as to be read last. They had a priority of the critical path, where inputs are sent unasked. So every member was sent
the map, of up to 400 MB, with no room reserved, and never read it. Once long messages go in pieces, the largest would have been sent too.

**Fix.** The counters have a routine priority, and are only told that the map is finished.

**Test.** `no_other_node_is_sent_the_map`, in `crates/likelihood/tests/maps.rs`.

Cost: none.
