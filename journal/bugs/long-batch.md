# A long batch has other bits on another cluster

> A point learnt from whichever had just ended. The client now says how many count as ended.

Found by the independent testing of faults, at 5f7bdd7f: 8 of 48 points on 20,000 sites differed between one node and three.

**Cause.** The clients keep 32 points in flight, and the node took the teacher from the fit's state at that moment.

**Fix.** A submission takes `?ended=N`, and Python and R send the number that they have seen. Whole windows lost: they leave nodes idle, and a quick point can still end before its window is sent.

**Cost.** A point may learn from one that is a few places older than it could have.

**Tests.** `numbers/a_long_batch_from_python_has_other_bits_on_another_cluster`.
