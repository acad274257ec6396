# An attack on the handshake, on revocation, and on the fixes for hangs

> An attack on the handshake, on revocation, and on the fixes for hangs.

By someone who wrote none of those fixes, against real processes.

| Tried | Came to |
|---|---|
| A proof that is replayed, reflected, bound to another session or to none, for another node, or for another lane | refused. `test_fuzz_members.py` keeps these |
| The old plain greeting, in both directions, and TLS 1.2 | refused, and the dialler says nothing but its TLS hello |
| A dead voter's port passed on to a living one, while the third is paused | no quorum |
| A revoked token on a voter that was down meanwhile, alone or after a restart of all; on a deposed leader as it wakes; after a restore | no answer, or 401 |
| A token that was revoked *after* the backup was taken | **valid again.** Nothing in a backup can know of it. `cholla restore` and the manual now say so |
| An operator's idempotency key, sent by an analyst of the same name | [gave an operator's token](../bugs/keys-of-operators.md) |
| A column's name in a node's log | [kept its escapes](../bugs/terminal-escapes.md) |
| `--dir` or `--data` behind another user's folder or link in `/tmp` | [was taken](../bugs/open-folders.md) |
| The disk of the leader, a voter or another node hangs or fills during a map and a fit; then an upload and a backup through that node | all ended, within 30 s |
| 200 small uploads beside a hung disk | [hung every gang](../bugs/hung-saves.md) |
| 1.5 Mbit/s between nodes | [no dataset crossed](../bugs/slow-chunks.md) |
| Endless questions about a run's progress | [starved it](../bugs/frozen-heartbeats.md), in the executor's tests |
| The shell, Python and R, each stopped for 66 s, up to three times in a fit | all converged |
| Starved workers with tiles of 3,000, and all nodes paused for 25 s | neither `stuck` nor sick |

Detours were only read: a relay copies bytes, and the two ends make the same handshake through it. So was the choice of `https://` nodes in the three clients.

One weakness stays. Whoever listens on a dead node's port gets a dialler's proof, and can guess the secret against it at leisure. So the secret must be random, as `cholla up` and the manual make it.

## The institute, to its end

`bench/institute.py --drain inf --kill-at`, on 16 nodes of one thread and 2 GiB, on a crowded machine. One node was killed under full load. Nothing was refused or stuck. No answer had a second opinion.

| Seed | Work | Counted, all answered | Reports with a loss | Slowest |
|---|---|---|---|---|
| 770341 | evaluations of 50,000 to 150,000 sites | 53 | 1 | 322 s |
| 905113 | fits of the same sizes | 14 | 0 | 388 s |
| 418807 | fits of 15,000 to 40,000 sites | 19 | 0 | 175 s |
