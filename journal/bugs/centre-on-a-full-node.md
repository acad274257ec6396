# A full node could not find a centre

**How it showed.** While evaluations filled the nodes, an anisotropic fit without a `centre` was refused as `unavailable`, and so was making a Python model of that kind. Found by the developer who made
[fits leave a full node](search-on-a-full-node.md).

**Cause.** The centre was found from the parsed dataset, in the memory that runs have.

**Fix.** The centre is an exact sum, so it is taken while the file is read, a thousand rows at a time. That needs no more than the check of an upload, and takes the same turns. The fit is then opened unchecked, like any other.

**Test.** `tests/bugs/memory/a_full_node_cannot_find_a_centre.py`.

Cost: asking for a dataset's centre reads its file again, even if the node has it parsed.
