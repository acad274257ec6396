# One empty disk founded a second cluster

**How it showed.** A cluster's only seed came back empty, a few seconds before the other nodes. It founded a new cluster, denied saved results, and gave their ids to other data.
Found by the audit of 04f2766.

**Cause.** Without `--explicit-founding`, empty seeds took 1.5 s of silence for a first start.

**Fix.** Seeds always need the file `found` (`Config::explicit_founding`). `cholla up` and the Slurm job write it themselves, and the systemd unit already needed it. A node without `--seeds`
still starts by itself, as a cluster of one. It admits no other node until it is restarted with seeds, so an empty disk cannot make it forget one.

**Tests.** `lost-data/one_empty_disk_founds_a_second_cluster.py`, and `test_a_node_without_seeds_admits_no_other`.

Cost: one more step, once, for a cluster that is started by hand.
