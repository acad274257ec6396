"""Ordinary layouts of sites are answered by the multiscale method. `layouts.py` searches more and larger ones."""

from cluster import Cluster
from layouts import Layout, outcome


def test_layouts_with_cells_that_straddle_gaps_pass_at_once(tmp_path):
    """Roads, towns, grids and coasts, with territories, stations and mistyped coordinates. One is on the sphere."""
    with Cluster(1, tmp_path, threads=2) as cluster:
        for seed in 9, 15, 20, 27, 29, 39, 45, 59:
            layout = Layout.drawn(seed, [20_000, 60_000])
            ended, evaluation = outcome(cluster, layout)
            assert ended == "answered" and not evaluation["report"]["retries"], layout.name


def test_layers_with_wrong_heights_or_times_pass_at_once(tmp_path):
    with Cluster(1, tmp_path, threads=2) as cluster:
        for seed, layer in (1, "z"), (3, "time"), (20, "z"), (23, "time"):
            layout = Layout.drawn(seed, [20_000, 50_000], space=layer)
            ended, evaluation = outcome(cluster, layout)
            assert ended == "answered" and not evaluation["report"]["retries"], layout.name
