# The smallest nodes admitted more than they could hold

**Found** by the independent testing of limits, at 5f7bdd7f. `cholla plan` accepted a gradient of 4,200 sites on twelve nodes of 128 MiB, which tried six times and refused it. Nodes of 144 and 160 MiB did the same.

**Causes.**

- What a node leaves uncounted is cut to a quarter of its memory. That is 32 MiB here, and a voter of a small gang has about 60. So a run reached the ceiling within its forecast.
- A whole factor's forecast stops growing once it is dense. So the retries asked for no more, and ran on as few nodes, while two or three stood idle.

**Fix.** What a node admits runs to now ends 60 MiB below its ceiling, but is cut by at most a quarter. And from its third try, an attempt can use more nodes in proportion to the memory that it asks for.

**Cost.** In a cluster of several, a node of under 180 MiB has less for runs: 48 MiB of 128, where it had 64. Work whose forecast lies between those and is too high was answered before, and now needs a further node or is refused.
We found no way to tell it from the work that fails. A cluster of one is as it was.

**Test.** `tests/bugs/memory/plan_accepts_a_gradient_that_the_smallest_nodes_refuse.py`.
