# An upload with slow copies was condemned while they were being made

**How it showed.** With links of 4 Mbit/s between the nodes, an upload of 450 MB was refused after 16 minutes, when all of it had been copied. Found by a tester of the cluster.

**Cause.** The leader gives up on an upload 900 s after its copies were announced, and they were announced only once.

**Fix.** The node announces them again every quarter of that time, for as long as they are being made. Copies that make no progress end by themselves, as before.
The project's own clients still [give a try at most 16 minutes of silence](../docs/api.md#retrying), so longer copies need a client that waits longer.

**Test.** `an_upload_is_kept_for_as_long_as_its_copies_are_being_made`, with a shorter patience.

Cost: one write to the ledger every 225 s of such an upload.
