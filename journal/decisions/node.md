# The node: level-triggered, and with no state of its own

> The process and its files.

**The problem.** The node sits between the ledger, which may change leader at any time, and an executor that finishes
a small evaluation in 100 ms. It must add next to nothing, and lose nothing when it dies.

## Decisions

- **Whole lists, not commands.** The ledger hands each node everything that it should be doing, and the node starts
  and stops tasks until it matches. With start and stop messages, each lost one would need its own repair. The matching
  never waits: a run whose dataset is still on its way is left out, and the others start.
- **An optimizer is replayed, not checkpointed.** Each of its evaluations is submitted to a stated `seq`, and the ledger
  returns what is already there. A node that takes over starts from step 0. Checkpoints would have cost a write a step,
  and the optimizer library's state cannot be saved. Should another machine round a point differently, the recorded
  value is not used and the point is submitted anew: slower, but never a value for the wrong point.
- **Progress, busy time and traces stay out of the ledger.** They are asked of the nodes when a client wants them, so
  they cost nothing otherwise. A status of 100 local nodes took 42 ms.
- **Issued tokens are derived** from the cluster's secret and the idempotency key. The ledger holds only hashes, and yet
  any node can answer a repeated request with the same token.
- **SIGINT stops and SIGTERM leaves.** Leaving drains runs and hands over the vote, which is pointless when all nodes
  stop: with SIGTERM to all of 8 busy nodes, each took the whole 20 s. They restarted with nothing lost.
- **A version is a hash of every Rust source and the lock file** (`build.rs`), and is mixed into the handshake. At first it left out
  the `cholla` crate, though that has messages of its own and the optimizer, and the lock file, though `libm` decides the matrix's
  bits. A protocol number would allow more upgrades, but someone must remember to raise it. So a changed comment makes a new
  version: a needless refusal is logged and costs a restart, where a missed difference could hang a gang.

## Overhead

A one-site evaluation on 5 local nodes, from POST to `saved`, by a Python client with a new connection for each request.
Medians of 200, for each of the five nodes as the client's. The 32-core Xeon was heavily shared, so these are upper bounds.

| Data folders on | Load average | Submission acknowledged | Saved | 95th percentile |
|---|---|---|---|---|
| disk | 45 | 3.2-3.6 ms | 9.8-10.6 ms | 18.5 ms |
| disk | 87 | 2.6-3.6 ms | 8.5-9.9 ms | 19.0 ms |
| tmpfs | 87 | 1.9-2.6 ms | 4.8-6.0 ms | 12.4 ms |

About half is syncing three records: the submission, the gang and the result. Which node the client uses makes no
difference to speak of, so there is no local cache of fits or tokens, and a revocation takes effect at once.

## What the tests found

A node restarted right after `kill -9` sometimes died of "address already in use", because its predecessor was still
exiting. The first run of the test passed; the second did not. A starting node now waits up to 5 s for its ports and files.

Fuzzing (`tests/test_fuzz.py`; `CHOLLA_FUZZ_ROUNDS=4000`, seeds 2 to 4) found nothing. It mutates blindly, with no
coverage to guide it, and on the node port it gets no further than the handshake, as a stranger would not.

`tests/test_fuzz_members.py` proves the secret and goes on: frames with right checksums and wrong kinds or lengths, calls to all
twelve services, and parcels during an evaluation. Its bytes are mostly small numbers, so that many decode (12% of the calls to
the ledger's Raft lane, half of those to its surveys). It has found nothing. It does not speak as a real voter or member of a gang,
who are trusted, so Raft and the engine see little of it. The ledger's record is also fed such bytes directly.

A node with the wrong secret only ever logged that no leader answered, because the caller dropped the transport's reason. It now
logs that reason and the other node's address, once a minute.
