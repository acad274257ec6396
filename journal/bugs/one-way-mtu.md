# One link that drops full packets one way hangs evaluations

**How it showed.** Found by independent testing of the fixes for half-broken links. Evaluations stayed `running` for as long as the fault lasted, though a link that drops everything costs seconds.

**Cause.** The link did fall silent, at its first full packet. But a second direct connection is tried before a relay, and its short handshake succeeded. So the link went from one useless connection to the next.

**Fix.** A connection that is to replace a silent one, or to end a detour, must first echo 9 KiB (`transport/src/trial.rs`). A node of the earlier release answers that with a short sign of life, which tries one direction.

Our first version read the answer through a buffer, and then dropped that. If a short sign of life came first, the start of the echo went with it, and the connection broke on a checksum. An independent run of the checker on 18 nodes showed it.

**Test.** `hangs/one_link_that_drops_full_packets_one_way_hangs_evaluations`, and the unit test of `trial.rs`.

Cost: one more round trip for such a connection.
