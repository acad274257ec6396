# The transport

> The wire.

**Problem.** A node may have a thousand peers and one core. Tiles of up to 12 MB must not delay a heartbeat, an
urgent tile must overtake waiting ones, and a healed partition must heal quickly, although TCP's own retransmission
timer doubles up to two minutes.

## Decisions

**Plain TCP, one connection for each (peer, service), and one for tiles.** QUIC would give streams for free, but
encrypts every byte in user space, and bytes are what the small machines lack. It was not measured. Connections are
dialled on first use and closed after two idle minutes; each costs one task and an 8 kB buffer at either end.

**Silence alone never drops a connection.** The obvious rule, "reconnect after a second without an answer", cannot
tell a black hole from a busy core, and would throw away the tiles in flight exactly when the peer is loaded. Instead,
after 1.25 s of silence a *second* connection is dialled, and replaces the first only if it completes its handshake
while the first still says nothing. A busy peer answers on the old one first. The listener acknowledges bytes, not
frames, so a 12 MB body on a slow link is not silence.

With packets dropped one way by nftables in a network namespace, and a call every 100 ms, from the rule's removal to the
first answer (one run each):

| Cut lasted, s | 0.7 | 2.0 | 4.3 | 4.3, replies cut | 7.7 | 14.1, replies cut | 28 |
|---|---|---|---|---|---|---|---|
| Healed in, s | 0.72 | 0.23 | 0.61 | 0.62 | 0.57 | 0.67 | 0.67 |

**Silence is counted in ticks, not read from a clock.** A node that was paused for a minute would otherwise wake to
find all its peers a minute silent, and accuse them.

**Parcels are sent at most once.** The engine must ask again after a node's loss anyway, so a second retransmission
scheme would add memory and no guarantee. A dropped connection is reset, so that the kernel does not deliver its stale
frames after the network heals.

**The header has a CRC of its own.** With one CRC at the frame's end, a flipped length bit would allocate megabytes and
wait for bytes that never come. Lengths are bounded besides, and none is read before the peer has proven the secret.

**Unproven connections evict the oldest.** A bound that refuses newcomers would let 512 idle sockets lock a cluster out.

## Cost

`cargo run --release -p cholla-transport --example stream`, on the Xeon while it ran other builds; two runs. Sender,
receiver and both CRCs share one thread.

| Body | In flight | Time a parcel | Rate |
|---|---|---|---|
| none | 1 | 4.0, 6.9 us | |
| none | 256 | 0.46, 0.50 us | |
| 128 KiB | 16 | 62, 54 us | 2.1, 2.4 GB/s |
| 12 MiB | 4 | 10.3, 10.6 ms | 1.2, 1.2 GB/s |

Batching small parcels into one `writev` is worth about ten times. Large bodies are slower a byte, probably because they
leave the cache and land in fresh pages; that was not pursued, being five times what the test cluster's network carries.

## Known limits

- The handshake proves the secret, but frames carry only a CRC. So [every connection](../bugs/borrowed-proof.md) is now under [TLS](tls.md).
- A body that has begun is not interrupted, so an urgent parcel can wait for one tile and 256 kB in the kernel.
