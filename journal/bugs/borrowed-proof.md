# A stranger on a dead node's port became an operator

**How it showed.** Nodes keep dialling a dead node's port. Whoever listened there handed them a living node's greeting, passed their
proof on, and had an admitted connection. Five seconds later the ledger held an operator's token of theirs. Found by the audit of 04f2766.

**Cause.** Without TLS the proof was bound to no session and named no addressee, and the frames after it carried only a checksum.
TLS alone leaves a second hole: the stranger can pass a *whole* session on, unread, to another node or back to its dialler. One voter then answers for two.

**Fix.** The plain connection is gone. Both proofs cover keying material exported from the TLS session, and the address that was dialled. A listener
refuses an address that is neither the one it advertises nor the one on which the connection came in. Through a relay, both still hold end to end.
The listener's key is now wrapped in a certificate that names nobody, so that tests can connect with OpenSSL, which takes no bare keys.

**Tests.** `tests/bugs/security/stranger_on_a_dead_nodes_port_becomes_operator.py`, and the two in `transport/src/stream.rs`: a relay that decrypts, and one that
only copies. `tests/test_fuzz_members.py` derives the binding by itself, from the RFC. The ledger's tests cut links by who calls and what is said, so their relay now holds the secret (`transport::Tap`).

Cost: protocol (all nodes had to be of one build already). A seed can no longer be named by a forwarded port that it does not advertise. Measured on four busy cores:

| | Before | After |
|---|---|---|
| 24,000 sites on four nodes, multiscale (85 MB moved), CPU s | 4.9, 4.4, 5.2, 4.1, 2.8 | 4.6, 5.6, 3.4, 5.8, 5.1 |
| the same by the whole factor (270 MB), CPU s | 6.7, 7.5, 7.0, 6.3, 6.0 | 5.8, 6.7, 6.1, 7.9, 6.4 |
| 28 nodes form a cluster, s | 2.4 to 2.6 | 2.6 to 3.5 |
| a listener's memory for each of 1,000 connections | 18 KiB | 44 KiB |
| a node's memory after a gang of 28 | 30 MiB | 38 MiB |

The rate on a long stream is in [tls.md](../decisions/tls.md): about a core-second a gigabyte. A connection's read buffer went from 64 to 16 KiB, since with the larger one it
took 100 KiB. Connections between nodes are not in the memory account, so a leader of 1,000 nodes, with two from each, has about 50 MiB more outside it.
