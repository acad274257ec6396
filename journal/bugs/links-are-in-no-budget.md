# Links counted towards neither memory nor open files

**Found by** the independent testing of limits.

**How it showed.** Among 500 nodes of 128 MiB the leader had 158 MiB. Among 100 nodes with 512 open files it took no client for over a minute.

**Cause.** Each service has a connection to each peer, in each direction, for two minutes after its last use. One held two read buffers, a channel with room for 32 frames, and the futures of its handshake and of every rare path.

**Fix.**

- A connection has one read buffer, and only while that holds bytes. Large futures are boxed. Among 48 nodes the median one went from 37 KiB to 13.
- An endpoint counts its connections. Beyond three eighths of the open files, or a sixteenth of the memory, those that have been idle for longest close (`transport/src/census.rs`).
  A listener cannot know whether a request is on its way, so it asks the dialler to close. An earlier release passes over that, and is hung up on after 5 s.
- Those beyond 256 count in the node's account: as a cache once they have been idle for 10 s, and until then as occupied memory, which admission avoids (`node/src/links.rs`).
- A node that could not hold a link from each member says so in its log.

The leader of those 500 then had 99 MiB, and that of 40 had 90.

| Option that lost | Why |
|---|---|
| One connection a peer, for all services | A file would delay a heartbeat, and earlier releases could not take part |
| Refusing connections at the limit | Members' held heartbeats would lock Raft out |
| A shorter idle time | A chore of 1,000 members comes every 80 s, and would need a handshake each time |
| A fixed part of `--memory` | Every small cluster would lose it for runs |

**Cost.** A link that was closed takes a handshake at its next use. Clients get a quarter of the open files, where they had half. Links that are in use may still pass the limit.

**Tests.** `hangs/a_leader_runs_out_of_open_files_after_wide_evaluations`, `memory/hundreds_of_members_take_their_leader_beyond_its_memory`, and `idle_connections_beyond_the_limit_close_and_nothing_is_lost_by_that` in `transport`.
