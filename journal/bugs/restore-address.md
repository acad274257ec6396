# A restored or recovered cluster never started on a host with two addresses

**How it showed.** The host's name had an IPv4 and an IPv6 address. `cholla restore` and `cholla recover` succeeded, and the node then had no quorum, for ever. Found by a tester of operations.

**Cause.** The commands took the name's first address, and the node its least. So the only voter was at an address that no node had.

**Fix.** One function resolves for both (`node::address_of`). A node whose folder was restored or recovered for another address says so in its log, with the remedy.

**Test.** `lost-data/a_restore_on_a_dual_stack_host_never_starts.py`.

Cost: none.
