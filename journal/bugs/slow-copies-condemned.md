# An upload with slow copies was condemned while they were being made

**How it showed.** With links of 4 Mbit/s between the nodes, an upload of 450 MB was refused after 16 minutes, when all of it had been copied. Found by a tester of the cluster.

**Cause.** The leader gives up on an upload 900 s after its copies were announced, and they were announced only once.

**Fix.** The node announces them again every quarter of that time, for as long as they are being made. Copies that make no progress end by themselves, as before.

The project's own clients still gave a try at most 16 minutes of silence, and a node is silent while it copies. While it is ready, their [tries now grow](../../docs/api.md#retrying) until they allow for copies at 50 kB/s.
Without any limit, a request that is never answered would have no end.

**Test.** `an_upload_is_kept_for_as_long_as_its_copies_are_being_made`, with a shorter patience. For Python and R, `tests/bugs/clients/slow_copies_outlast_the_clients_patience.py`, with a stand-in for the clock. `slow_copies_outlast_the_command_lines_patience.py` beside it does the same for the command line, and shows the bug on 4f559c5.

Cost: one write to the ledger every 225 s of such an upload. The clients take longer to give up on an upload of over 48 MB that a ready node never answers.
