# The ledger checks the seal of every record

> A checksum on every record, checked before it is acknowledged or written.

**Problem.** An answer [had a checksum](../bugs/flipped-bit-in-an-answer.md), but only its reader looked at it. A bit that flipped on the way to the leader was acknowledged, and one that flipped in a
voter's memory went into its next snapshot. Either made the answer unreadable for good. Reading the code showed worse: a request, a fit's options and a fit's result had no checksum at all, so a
changed digit in an estimate would have been served.

**Chosen.** All four kinds of record end with the same 16 bytes: a mark and a checksum (`record/src/seal.rs`). The ledger can check that without reading JSON.

| Where | If the seal is broken |
|---|---|
| the leader takes a command | It is refused as `unavailable`. An answer is computed again, a search is replayed, and a client sends again |
| an entry is written to the log, or read for a follower | The voter gives up its seat, and reads its disk again |
| a page, a snapshot or a backup has been encoded | The same, before it is written |
| a reply leaves the leader | The same, and the caller asks the next leader |

A check comes after the copy that it guards, so no moment is left between the two.

**A wrong guess.** We took those four for all the ways from memory to disk. The test that changes every copy in memory then found the changed digit in the file: redb had copied a cached page
into its next transaction, under a fresh checksum. It now has no cache, so each page comes from the system's, [through our own hashes](../bugs/flipped-bit-in-the-ledger.md).

**Options that lost.**

- *A type that checks itself whenever it is serialized.* It would need no list of places. But its checksum would begin anew at each decoding, and serde's failure is a panic in our encoders.
- *The last JSON field of format 13, for all records.* The ledger would have to know the records' syntax, and a flip in the field's name passes for a record without a seal. With a mark and a
  checksum, one flip leaves the other to give it away.
- *Reloading for as long as a record is broken.* One that is broken on the disk would keep every voter down. So a process reloads once for each broken record, and then lets it pass.

**Cost.** The ledger alone (`throng 5 12 1 8`, alternately on 32 cores of an AMD EPYC) saves 1,148, 1,156, 1,258 and 1,309 evaluations a second, where it saved 1,579, 1,419, 1,397 and 1,531.
That is 2 ms more for each. We did not time the seals and the cache apart. Twelve analysts need about seven a second.
The seals take 16 bytes a record, where an answer had 26. A reload takes a voter away for one failure timeout. In the tests, with every copy in memory changed, the right answer came back with no restart, on one node and on three.

**Left.** A bit that flips before the first checksum looks like a computed one. The encoded snapshot that a voter holds in memory for followers [has since got a check](../bugs/unchecked-snapshot.md).
