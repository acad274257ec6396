# A slow link filled with copies of the same tiles

**How it showed.** At 100 Mbit/s an evaluation that needs 465 MiB sent 5.5 GB, and all but stopped. Found by the audit of 04f2766.

**Cause.** A reader that has got nowhere for half a second asks again, since any message may be lost. The owner could not tell a lost tile from a late one, and queued it again.

**Fix.** The listener's signs of life now count the parcels that it has taken. A sender keeps a parcel's *receipt* until then, or until the connection ends. Notes that ask again are marked as such.
An owner ignores them while the run has tiles, or long summaries, on their way to that reader. A reader does not send them while its last ones are on their way, or if they would wait behind a tile of its own.
If something really was lost, the reader is heard once the link is clear.

A tile can still be sent twice: if it was first ordered through a relay, or if a repeat crosses its last bytes.

**Tests.** `tests/bugs/hangs/a_slow_link_is_flooded_with_repeated_tiles.py`, `on_a_slow_link_a_tile_is_not_sent_again_and_its_sender_is_not_still` in the executor, and
`a_receipt_is_awaited_until_its_parcel_has_arrived_or_is_lost` in the transport.

Cost: the protocol between nodes has changed. A lost note is made good only when the run has no tile on that link.
