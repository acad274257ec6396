# A hung disk took all of a node's threads, and the node never fell sick

**How it showed.** After 200 small uploads beside one frozen disk, every evaluation with that node in its gang stood still. Found by [an attack on the fixes](../runs/attack-on-access.md).

**Cause.** Each request to save a copy kept one of the 66 threads for slow work, for good. With none left, no run was prepared. A sync may rightly take long, so it is not watched,
and a small file is never written in parts, which would have been. So the node did not count itself as sick.

**Fix.** At most 16 threads save or confirm files, and a save that gets no turn in a minute fails. A read for another node or for a download fails at once if the disk is known to hang, so those cannot pile up either.

**Test.** `tests/bugs/hangs/one_hung_disk_takes_all_the_threads_of_its_node.py`.

Cost: none on a sound disk.
