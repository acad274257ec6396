"""A few draws of `tight_nodes.py`."""

import pytest
import tight_nodes


@pytest.mark.parametrize("seed", [2, 103, 204, 206])
def test_a_node_that_only_just_admits_a_request_keeps_within_its_memory(seed):
    assert not tight_nodes.faults(seed)
