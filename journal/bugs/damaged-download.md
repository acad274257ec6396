# A damaged piece was downloaded as sound, and a large map not at all

**How it showed.** A piece of a dataset came with a flipped bit and status 200. And a node without a copy fetched a whole map for each piece
of 4 MiB, so that a client's patience ran out before any piece came. Found by the audit of 04f2766.

**Cause.** The only check was the hash of the whole file. A piece rested on the check that was made when the file was opened, and a whole download
learnt of damage only after it had sent it. To make that check, a node needed the whole file.

**Fix.** A holder goes through its copy once, and notes a checksum of each part of 128 KiB (`node/datasets/parts.rs`). It trusts them only if the whole had the ledger's hash,
and compares each part with its checksum at every reading. A node that lacks a sound part asks the holders for just that part, even in the middle of an answer, and a
damaged copy is reported and replaced. The first pass goes on where it stopped if a client hangs up. Answers have a `Content-Length`, so that a proxy cannot pass off one
that broke off as whole. Backups and maps' files are sent by the same code.

Spare copies are still not scrubbed. They are never counted, and nothing is read from them unverified.

**Tests.** `tests/bugs/lost-data/a_damaged_copy_is_downloaded_as_sound.py`, `tests/bugs/hangs/a_large_map_can_never_be_downloaded.py`, `tests/test_downloads.py`.

Cost: a new question between nodes. A node keeps 8 bytes a part for up to 64 files. A download through a node without a copy takes a round trip for each part.
