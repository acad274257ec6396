# A node left before it had handed over

**How it showed.** Retiring three nodes in favour of one left no ledger anywhere, and retiring two of three stopped the cluster for good.
An outage or an eviction during the hand-over ended the old nodes with a dataset's only copies. All exited with status 0. Found by the audit of 04f2766.

**Cause.** The ledger let a node go "as nearly without harm as the others allow", and said yes of a member that it did not know. The node
took any error for leave to go.

**Fix.** A node goes when it has no runs, has no vote and is not about to get one, and two nodes that stay have each of its datasets.
The ledger tests that and strikes the node off in one command, `Retire`. Until then the node waits and logs the `Hindrance`; after an eviction it
rejoins as leaving. Any other end of a node that was told to leave has status 1. `cholla leave` is refused if two nodes would not stay.
Four further ways to the same loss are closed:

- The copies that stay count only once they have been hashed again. They may be damaged, or on a node that has just died.
- An upload that is under way does not count its copy on a node that leaves before it is recorded.
- A spare copy of a dataset that lacks copies is declared and handed over, and so is one that the ledger knows under another disk's id.
- The leader changes the voters only if a majority of the new ones has just taken an entry. Otherwise a vote could pass to a dead node, which stops the cluster.

At first the node that took the request counted those that stay. So several requests at once were all accepted, and no node was left to compute. The ledger now counts and marks in one command, `OfferToLeave`.

The command `cholla leave` still returns as soon as the node has agreed. It is the node's status that says that it has gone.

**Tests.** `tests/bugs/lost-data/leave_*`, `tests/test_leave.py`, and in the ledger `a_member_retires_only_when_nothing_depends_on_it`,
`an_upload_does_not_count_on_a_disk_that_has_left_meanwhile` and `a_vote_is_not_left_to_a_node_that_has_just_died`.

Cost: a cluster cannot shrink below two nodes, and a node that holds a dataset with no sound copy waits until that is uploaded again or deleted. Leaving has the other
holders hash the node's datasets. SIGTERM to one of two nodes takes its full 20 s. Format and protocol: the commands `Retire` and `OfferToLeave`, and a field of an upload that is under way.
