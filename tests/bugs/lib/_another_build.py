"""An upgrade without a second release."""

import _storage_nodes
from builds import another_build


def upgrade(nodes):
    """Nodes that are started from now on run another build."""
    _storage_nodes.BINARY = another_build(_storage_nodes.BINARY, nodes.log(0), nodes.directory)
