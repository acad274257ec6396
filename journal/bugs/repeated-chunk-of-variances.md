# A repeated call could spoil kept variances

**Found by.** An independent review, as a lead.

**How it showed.** It was not seen on a cluster. The file's checksum would have failed, so the next map would have been made afresh.

**Cause.** A chunk was appended, whatever its offset.

**Fix.** It is written at its offset.

**Test.** `a_chunk_that_comes_twice_is_kept_once` in `node/src/variances.rs`.

Cost: none.
