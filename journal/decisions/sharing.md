# One analyst against the others

> Shares and quotas, so that one analyst cannot stall the others.

**Problem.** On fd1a3f4 every limit was for a node or for the cluster, and one token could reach each of them alone.
`tests/test_sharing.py` has one analyst attack three nodes while another uploads and evaluates through each.

| The attack | What the other analyst met on fd1a3f4 | Cause |
|---|---|---|
| 120 fits with `optimize` on 20,000 sites | no answer in 45 s | searches for a starting point filled the blocking threads, and could not be cancelled |
| uploads that declare much and send 40 kB/s | uploads refused | room was given by the declared length, to whoever came first |
| 2,100 long polls | waits refused | one pool of 2,048 |
| 200 fits with a slow evaluation each | still queued after 40 s | nodes were shared between fits, so more fits meant more nodes |
| 1,200 requests of 850 kB | each voter's ledger grew to 1.26 GB | Raft took a snapshot every 8,192 entries, whatever their size |

## Shares, for what is held for a while

We compared three rules by reasoning, and built only the last.

1. *A fixed part for each analyst.* A quarter leaves most of a node idle under one user, and four analysts still fill it.
2. *A rate for each token.* A rate does not bound what is held. The slow uploads send almost nothing.
3. **Three quarters of what the others leave** (`ledger/src/share.rs`). Routers share their buffers this way (Choudhury and Hahne's dynamic
   thresholds). It needs no setting and no count of analysts. Chosen.

A share cannot take back room that is already held. So an upload that is slower than 4 MB/s gives way when an analyst who holds nothing is waiting.
The oldest upload never does, or slow analysts could displace each other for ever.

Nodes are [divided between analysts first](admission.md#analysts-warm-nodes-bursts-and-slow-machines), and so are a node's workers.
A search for a starting point takes a turn on its node, counts as one node in that division, and looks for a cancellation at each step.

## Quotas, for what lasts

Quotas are checked while a command is applied. A check at the leader before it proposes would be simpler, but concurrent requests would pass it together.

The log is replayed at every start, so a new rule must not refuse an old command. Nor may counting begin at each voter's own snapshot, since
those are at different places in the log and the voters would disagree. So nothing is counted until the leader logs `OpenAccounts`, which carries the defaults.

The defaults are a judgement, and were not measured: room for eight files of 20 million rows, and for 2,000 fits. Optimizers beyond their quota
wait instead of being refused, because a client gives up after a minute and a fit can take longer. An operator's token is never refused, since it could raise its own quota.

**The log is now also compacted after every 32 MiB.** *Wrong guess:* that this was enough. With 128 MiB allowed in the queue, the file still reached
620 to 750 MB, probably because every snapshot held the queue. With 32 MiB it stays under the test's limit of 510 MB.

## Tokens

A token's secret is derived from its idempotency key, so that any node can answer a repeat. Once the ledger had forgotten the key, the same key gave the same
secret, and with it the first grantee's role. We first put the grantee into the derivation. That changed the answer to a request that was repeated across an
upgrade, which `tests/test_upgrade.py` caught. So the derivation stays, and a token that turns out to be someone else's is a `conflict`.

## What is left

- Several tokens with different names can fill a resource together.
- Reads and small writes of the ledger had no share. They got one with [the gate](gate.md).
- A deleted dataset leaves a small entry in the record for good, so uploading and deleting in a loop grows the record slowly.
- A run that is [past half its forecast](../bugs/long-run-keeps-its-memory.md) keeps its memory until it ends, whoever waits for it.
