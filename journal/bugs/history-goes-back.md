# A history that goes back gave ids out again, and revived tokens

> Every leader skips the ids to a clock. A recovery and a restore also suspend all issued tokens.

**Seen.** A cluster of one came back empty, or with an older ledger. An open Python model then gave another table's log-likelihood (-321.16 for -218.96), and `fit.delete()` erased another fit.
Three voters on old disks did the same. A recovery from a voter that had missed a revocation gave an operator's token its access back.

**Cause.** Each way of going back had its own cure, or none. A restore skipped ids and revoked tokens, a recovery only skipped ids, and the rest did nothing.
The rest cannot be detected: a disk that is rolled back in place looks sound, and an empty one looks new.

## Ids

Each leader logs `SkipIds` before it answers anyone. That costs one commit at each election.

| Option | Why not |
|---|---|
| Skip only when going back is detected | It cannot always be |
| Skip only after a start of the whole cluster | One lagging voter may run on while the others' disks go back |
| Let a new cluster begin at 1 | The folder that `cholla init` wrote can be put back too, and an emptied cluster of one keeps its token |
| Clients send the dataset's hash with each request | A script that sends bare ids would still be wrong |
| Skip by a random number under 1e9 | Short at first, but two histories of a million fits would meet once in 500 times |
| Microseconds since 1970, as a restore used | 16 digits for everyone |
| Milliseconds since 2026 | 11 digits, but a flood may open over 1,000 fits a second |
| **Tenths of a millisecond since 2026** | 12 digits until 2029, and 13 until 2057. Exact as a double even if the clock says 9999 |

So no id repeats while clocks go forward, and a leader gives out under 10,000 ids of a kind a second, on average over its term. Neither rate above was measured.
Where the ids are ahead of the clock, as after an earlier release's restore, they skip by the clock modulo 2^32. With a clock that has gone back, a repeat is unlikely but possible.

Amid an upgrade a leader skips only if a quorum can read the command, and no voter says that it cannot. Waiting for `AdoptFormat22` would not do: a new cluster that lacks one of its first voters has not adopted it.

**An evaluation's `seq`** counts 0, 1, 2 by the interface, so it cannot skip. Python and R compared the parameters of an answer with those that they had sent, which two maps of one fit share, and the shell compared nothing.
An unfinished evaluation now shows the `stamp` of its submission. All three send it when they wait, and the node compares it.
At first every evaluation showed it, and the clients compared. The checker refused that: amid an upgrade, a saved result then looked different from node to node.

## Tokens

`State::go_back` is the one step of a recovery and a restore. A suspended token is stored as revoked, with a flag that lets an operator undo it, so code that knows nothing of the flag refuses it.
Naming the doubtful tokens would have been a warning only. Revoking them all, as a restore did, makes every analyst fetch a new one amid an outage.

Suspending at every start would make a restart need an operator. So where going back cannot be seen, a revocation is lost with all else that was saved since.
One such case can be mended exactly: a cluster of one keeps an empty file for each revoked token, and repeats the revocations that its ledger lacks.
A mark of the log's length was the first idea. It must be reset after use, and then misses the same old ledger if that is put back twice.
