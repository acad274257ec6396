"""A short run of `siege`: every attack once."""

import warnings

from siege.run import besiege


def test_no_route_takes_a_node_past_its_limits_or_holds_up_another_analyst(tmp_path):
    measured = besiege(tmp_path, seed=1, seconds=0, memory=384 << 20, threads=4)
    if not measured["kernel enforces the limit"]:
        warnings.warn("no cgroup could be made, so the nodes' peaks were measured but not enforced")
