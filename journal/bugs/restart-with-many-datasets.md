# A restart with thousands of datasets took twice a node's memory

**How it showed.** With 4,500 tiny datasets, a node of 300 MiB had 626 at every start, and then refused ordinary work. Found by the audit of 04f2766.

**The cause.** A node that joins checks each of its copies, and has a task for each. Only a few copied at a time, but each task held the 130 kB of a copy's state while it waited.

**The fix.** That state is made once the task has its turn, and the reports of copies that are still lacking take turns too. The peak is now 132 MiB, as before the restart.

**Test.** `tests/bugs/memory/a_restart_with_many_datasets_outgrows_the_nodes_memory.py`.

Cost: none.
