# No node could start once a seed's name was gone

**How it showed.** A seed's machine was lost, and its name with it. Another node was restarted beside two living seeds. It waited a minute, and exited. Found by a tester of the cluster.

**Cause.** A node needed the address of every seed.

**Fix.** It goes on at once with those that resolve, and looks the others up every second (`Seeds`). Founding takes every seed's answer, and so does a sole voter's start, so both wait for the names.
A node whose new folder has `found` exits after 15 failure timeouts, as does one that resolves no seed.

The first fix waited those 15 timeouts at each start, and then gave the name up for good. A tester of the fix broke it in three ways. A survivor was silent for that minute, so a recovery went on without its results.
A cluster whose last name came late was never founded. And emptied seeds did not heed their own cluster, since they had resolved fewer seeds than their callers. The names are now compared too.

A tester of operations then silenced the name server. Each lookup took 10 s, and the survivor was again too late. Names are now looked up side by side, and once one has resolved,
the rest have a quarter of a failure timeout before the node goes on without them.

The same tester pointed the real seeds' names at the machines of a drill, and an empty node of the drill joined the real cluster. Equal names now count only if most of their addresses agree.
And a sole voter that waited for a name said so only in its log. Its refusals now do too.

The tester of the first fix also retired all three seeds, and a new node then advised founding a cluster. It now says to name living nodes, and so does the manual.

**Tests.** In `lost-data`: `a_copy_with_the_same_seed_names_loses_a_node_to_the_cluster.py`, `a_sole_voter_does_not_name_the_seed_that_it_lacks.py`,
`a_lost_seeds_name_keeps_every_node_from_starting.py`, `a_lost_seeds_name_keeps_a_survivor_from_being_heard.py`, `a_silent_name_server_keeps_a_survivor_from_being_heard.py`, `a_late_seeds_name_keeps_a_cluster_from_being_founded.py` and `a_lost_seeds_name_keeps_emptied_seeds_out.py`.

Cost: a lookup a second and a warning a minute, until the name is taken out of `--seeds`. Protocol: a hash of the names, and up to five addresses, in the greeting.
