# Five wrong beliefs about other programs

> The log's guard, Kubernetes' rolling update, systemd's killing, and two of redb's habits.

They were found by reading each library's source or manual beside our comment on it. Only the first was seen to happen.

| We believed | In truth | Fix |
|---|---|---|
| Dropping the log's guard waits about a second | With a full queue, tracing-appender prints to standard output, which may be the same stalled pipe. A node that failed to start hung likewise, on its last message | A node that has ended exits after 5 s, whatever it is printing (`a_node_with_a_stalled_log_cannot_be_stopped`). Dropping the guard on another thread would have left the second hang |
| A new image takes one pod at a time | Under `Parallel`, a rolling update [passes over a pod that is down](https://github.com/kubernetes/kubernetes/issues/96218) | `OnDelete`, with a loop in the manual, and a disruption budget for drains. `OrderedReady` would never start, since no voter is ready alone. `maxUnavailable` [does not count old pods that are down](https://github.com/kubernetes/kubernetes/pull/137666) |
| A killed reader does not harm the node | systemd ends a unit when the kernel kills any of its processes | `OOMPolicy=continue` |
| A shortening of the ledger's file may be skipped | What a later growth adds must be zeros | That growth writes zeros over the tail |
| redb grows a file by at most 4 GiB | It adds the rest of a region and one more, if that rest is less than twice the value | The reserve of so long a file has that much more |

Neither the StatefulSet nor the unit was run under its real manager. Their tests read the settings.
