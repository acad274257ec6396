"""A cluster of one gets an older copy of its ledger back. The files of the datasets that this forgets must be set aside
(operations.md, The data folder).

Their only copies are erased if the old ledger knows the same bytes as a deleted dataset, as a loan, or as a part of an
unfinished upload. Only a recovery lists what passes, and `Lineage::includes` takes a date beyond the log's end for its
own. In the control the old ledger knows nothing of the table.
"""

from _forgotten_table import copies_left_by_an_older_ledger
from _storage_nodes import Nodes
from verdict import verdict


def is_set_aside(known_as):
    with Nodes(1, seeds=1) as nodes:
        return copies_left_by_an_older_ledger(nodes, known_as)


assert is_set_aside(None), "the control"
erased = [known_as for known_as in ("deleted", "loan", "part", "last part") if not is_set_aside(known_as)]
verdict(bool(erased), f"the only copy was erased where the old ledger knew it as: {erased}; right is nowhere")
