# No node could start once a seed's name was gone

**How it showed.** A seed's machine was lost, and its name with it. Another node was restarted beside two living seeds. It waited a minute, and exited. Found by a tester of the cluster.

**Cause.** A node needed the address of every seed.

**Fix.** After 15 failure timeouts it goes on with those that resolve. Founding takes every seed's answer, and so does a sole voter's start, so such a node still exits (`founding::require_seeds`).

The same tester retired all three seeds, and a new node then advised founding a cluster. It now says to name living nodes, and so does the manual.

**Test.** `lost-data/a_lost_seeds_name_keeps_every_node_from_starting.py`.

Cost: none. Each start still waits that minute, until the name is taken out of `--seeds`.
