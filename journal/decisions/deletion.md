# Deleting datasets

> The process and its files.

Files are named by their hashes and shared between owners. Any node may have a copy, including one that is down when
the dataset is deleted. And the same bytes may be uploaded again at any moment: a script that uploads, fits and
deletes in a loop does just that. An upload saves its copies *before* the ledger hears of it, so a slow erasure could
take the copies of an upload that is about to be acknowledged.

| Option | Why not |
|---|---|
| Tell the holders to erase | misses nodes that are down, and those that only kept a copy after computing |
| Erase whatever the ledger does not list | takes uploads under way, and after `cholla recover` it could take the last copies |
| Spare files younger than some minutes | a paused node outlasts any such bound |

What was built has no clock in its safety:

1. Deletion is refused while a fit is at work on the dataset. When a file loses its last dataset it is *condemned*,
   its repairs are called off, and its *era* ends.
2. A node asks which of its files are condemned on joining, after each condemnation, and every ten minutes. It erases
   them only if it has begun no save since before it asked.
3. An upload first lifts the sentence, and notes the era. The ledger records it only in that same era; otherwise the
   client gets `unavailable` and retries.

So a save for an upload either begins after the node's question, and stops that erasure, or before it, and then the
answer is "not condemned" or the era has ended. The price is one more ledger write for each upload.

Review found three holes in the first version:

- Repairs had no era. One could save, be erased, and have its late report counted for a new upload. They carry it now.
- A disk that rolled back between an upload's save and its record escaped the recheck on joining. Each new holder now
  looks for its copy again, which the upload does not wait for.
- An upload repeated under its key after a deletion was given the dead id, and lifted the sentence for good. It is now
  a `conflict`, and the file is condemned again.

An upload that failed after step 3 began used to leave its copies on disk, and the sentence lifted for good, since without a
clock the ledger cannot tell it from a slow one. But it need not tell: condemning the file ends the era, so a slow upload is
refused and retried, never recorded without copies. The leader now gives up on an upload after 15 minutes, whether or not the
file was known before. Having the uploader report its failure would be quicker, but misses a crash or a dropped connection.
