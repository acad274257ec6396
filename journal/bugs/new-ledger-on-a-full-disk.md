# A ledger that had to be made on a full disk

Found by independent testing of full disks. The cases are in `tests/bugs`.

| How it showed | Cause | Fix | Case |
|---|---|---|---|
| After `cholla recover` on full disks, nothing could be read or deleted | The second voter set its log aside with its reserve, and had no room for a new file | A file that is set aside gives its reserve up | `a_recovery_on_full_disks_leaves_the_reserve_in_the_old_log` |
| A new node made a `ledger.damaged.N` every 4 s | The file that it could not finish passed for a damaged one | Such a file is removed | `a_new_node_on_a_full_disk_sets_a_ledger_aside_every_few_seconds` |
| A cluster of one asked for a backup, though it had never run | The same | The same | `a_first_start_on_a_full_disk_spoils_a_cluster_of_one` |

Another program that is still writing can take the freed reserve first. Deleting `ledger.superseded` then makes room.
