# Finding and replacing damaged copies

> Finding and replacing damaged copies.

**The problem.** A node checked its copies only when it joined. We changed one byte of a saved map on one node and removed the file
from a second. Both nodes served the map correctly, by fetching it from the third, and the first logged that its copy "will be fetched
again". But neither saved what it had fetched, and the listing still said `copies: 3`. When the third disk was lost, so was the map.

## What a node does

A node that finds its copy damaged or missing tells the ledger. The ledger stops counting the copy, and orders the node to fetch it,
exactly as it orders a copy after a loss. So a repair is retried until it succeeds, outlives the process, shows in `cholla_owed_copies`,
and goes to another node if this disk cannot take it. There are four ways to find damage:

| When | How |
|---|---|
| the node reads its copy | every reading hashes the file, or [each part of a download](../bugs/damaged-download.md) |
| another node reads it | that node gets a wrong hash, or no file, and asks the holder to check |
| the node joins | the ledger has it check all its copies, four at a time and without loading them |
| nobody reads it | the *scrub* hashes every copy in rounds |

The scrub asks the ledger which files the node should hold, because listing the folder cannot show a missing file. It drops each file
from the system's cache first, so that it reads the disk. It reads at most 16 MiB a second, and rests twenty times as long as a round took,
but at least four failure timeouts. By that rule, a node with one file of 46 MB checks it every minute, and one with 10 GiB every four hours.

## Options

| Option | Why not |
|---|---|
| Save the fetched file after a reading, and tell nobody | the count stays wrong when no sound copy is in reach, which is when it matters; a failed save is forgotten |
| Remove the node from the file's holders | a read error may pass, and the file may be the last copy. The node stays a source and is only not counted |
| Count only copies with no check outstanding | the ledger has every new holder check once more, so each upload would show no copies at first |
| Erase a damaged copy | a CSV file with one wrong byte is worth much more than none. It is only ever replaced, by renaming a sound file over it |
| A checksum for each chunk, to piece a file together from several damaged copies | it needs a second file beside each copy, and helps only if all three rot within one round |

None of these was built. `tests/test_scrub.py` has the case above, the same with no reading, and all three copies damaged.

**Left.** A node also keeps the datasets that it has computed on. Those spare copies are not counted, and are checked whenever they are read, and before they begin to count.
