# Accepted work ran out of memory

> Four causes, each with an entry of its own, and a search on the least memory that admits a request.

**Found** by the independent testing of limits, at 5f7bdd7f. No number was wrong.

- [One batch of a map collected all the rows](a-map-collects-all-rows.md).
- [Sites in towns filled one node of a gang](towns-fill-a-node.md).
- [Large tiles, and the tasks of the multiscale method, were not watched](unwatched-tiles.md).
- [The smallest nodes admitted more than they could hold](smallest-nodes.md).

`tests/least_memory.py` draws a layout, a model and a query, finds the least memory on which a gang accepts that, and kills a member. It fails at a refusal or an overrun.
