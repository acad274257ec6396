# Upgrades

> A stored format that later releases can read, and backups.

**The problem.** The ledger stored its types as postcard, which writes neither names nor types. Any added field made
every older file unreadable, so the format had reached number 8, and each release refused the folders of the one before.
A saved result must outlive an upgrade.

| Option | Why, or why not |
|---|---|
| postcard, and a converter for each change | every change needs a frozen copy of some forty types. Not built |
| Protocol Buffers | a second set of types beside the real ones, and openraft's types have only serde. Not built |
| JSON | has no byte strings, and some of the record's maps have hashes as keys. Not built |
| **MessagePack with names** | the same types, and a new field needs only `#[serde(default)]` |

Messages between nodes stay postcard, because nodes of two builds refuse each other anyway.

**Format 8 is converted once,** by a frozen copy of its declarations (`ledger/src/stored/format8.rs`). Each value is decoded
with those and written out with its names. The converter never touches the current types, so it need not change when they do.
The whole file is converted in one redb transaction: 36 ms for the test's file of 6.9 MB.

- **Pages of old results are not rewritten.** A page is named by its checksum, and snapshots on other voters hold that name.
  An old page is converted each time it is read.
- **Two voters may encode one page differently,** if one made it before the upgrade and the other makes it while replaying its log.
  So a page is dropped by its number alone. And where a page ends depended on `size_of::<Evaluation>()`, which is now a constant.
- **An attempt is not converted.** It holds the numerics' internal state, which changes often. It now begins with the hash of the
  build, and a node that meets another build's attempt starts again from the request, which is JSON. That costs at most the
  attempts already made. A prediction's new sites were only in its attempt, so it fails as retryable.
- **An idempotency key must still match its request.** The ledger keeps a hash of the request's bytes. Our first rule was that
  those bytes must never change, and the very next commit broke it: `"start": {"range": null, ...}` became `"start": {}`. The test of
  old folders caught that. Now, when the hashes differ, the node reads the first request with today's types and compares what the two say.

**The test** keeps folders that fd1a3f4 wrote (`tests/old_folders`), of one node and of three, killed in the middle of their work. Each kind
of record is there twice, in the snapshot and in the log. Every answer of the old release must come back bit for bit.
`strace` kills the node at each sync of the conversion, and at writes spread through it.

**A wrong guess.** We copied openraft's `SnapshotMeta` from its declaration, which has two fields. Its hand-written serializer writes a
third. The first run on a real folder found that, because the converter refuses a value with bytes left over.

## Backups

Copying a stopped voter's folder is not a backup: it stops the node, and in a cluster of more than three no node has every dataset.
So a voter copies its record and pages into a fresh ledger's file, once it has applied all that the leader had when asked.
`cholla backup` fetches that file, reads it through, and fetches the datasets that it names.

- **A backup has the layout of a data folder.** An archive format of its own would need converters of its own. This one is
  converted by the same code as any voter's file.
- **A restore founds a new cluster,** where `cholla recover` continues the old one. Nodes that meet a recovered cluster set their
  logs aside. If the old cluster were alive after all, a restore of last week's backup would then have replaced this week's results.
- **The restored cluster takes work with one node,** so that a backup can be opened on a laptop.
