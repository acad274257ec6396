"""A node holds, and is sent, little more than its share. Neither figure depends on how fast the machine is."""

import numpy as np
import pandas as pd
import pytest
from cluster import Cluster, cholla, members, metric, printed, wait_until
from test_parts import split, upload

MIB = 1 << 20
SITES, NODES = 200_000, 16
MODEL = {"variance": 1.0, "range": 0.1, "smoothness": 0.5, "nugget": 1.0}
WIDEST = {"nodes": NODES, "gradient": ["variance", "range", "nugget"]}


def strip(sites):
    """Noise on a long and narrow domain. No node's halo reaches both ends of it."""
    rng = np.random.default_rng(1)
    rows = np.column_stack([32 * rng.random(sites), rng.random(sites), rng.standard_normal(sites)])
    return "x,y,value\n" + "".join(f"{x},{y},{value}\n" for x, y, value in rows.tolist())


def sites_held(cluster):
    return sorted(metric(cluster, "peak_sites", node) for node in range(len(cluster.nodes)))


def nodes_that_ordered(cluster):
    logs = [cluster.directory / f"node-{node}.log" for node in range(len(cluster.nodes))]
    return [node for node, log in enumerate(logs) if "ordered a dataset" in log.read_text()]


def test_a_whole_fit_on_sixteen_nodes_stays_within_a_small_memory_and_moves_few_bytes(tmp_path):
    """Commit a2a83ec refuses this fit. Given more memory, each of its nodes makes the basis of all the sites."""
    data = tmp_path / "data.csv"
    assert cholla("simulate", "--case=medium", f"--sites={SITES}", "--seed=1", f"--output={data}").returncode == 0
    # With few cores for so many nodes, a node can be kept from its heartbeat for a long time.
    with Cluster(NODES, tmp_path / "cluster", flags=["--memory", "1GiB", "--", "--failure-timeout", "60"]) as cluster:
        # A square of so few sites is nearly all halo for the nodes that host its top levels.
        narrow = cluster.new_fit(cluster.upload(strip(SITES)))
        assert cluster.evaluate(narrow, MODEL, nodes=NODES, gradient=["range"])["report"]["nodes"] == NODES
        assert 0 < sites_held(cluster)[-1] < SITES / 2, sites_held(cluster)

        where = dict(env={"CHOLLA_TOKEN": cluster.token}, timeout=1800)
        fit = printed("fit", data, "--fix", "smoothness=0.5", "--server", cluster.urls[0], **where)
        assert fit["converged"]
        evaluations = cluster.request("GET", f"/v1/fits/{fit['id']}/evaluations")["evaluations"]
        assert max(it["report"]["nodes"] for it in evaluations) >= NODES - 2
        for evaluation in evaluations:
            report = evaluation["report"]
            assert (report["attempts"], report["method"]) == (1, "multiscale")
            assert sum(report["bytes_moved"].values()) < 8_000 * SITES
            # Admission leaves out a node that a busy machine gives far less of a core than the median's.
            assert report["nodes"] > NODES / 2
        widest = cluster.evaluate(
            cluster.new_fit(cluster.upload(data.read_bytes())), evaluation["parameters"], **WIDEST
        )["report"]
        assert (widest["nodes"], widest["attempts"], widest["method"]) == (NODES, 1, "multiscale")
        assert sum(widest["bytes_moved"].values()) < 8_000 * SITES
        assert sites_held(cluster)[NODES // 2] < 0.8 * SITES, sites_held(cluster)
        peaks = sorted(member["peak_rss_bytes"] for member in members(cluster).values())
        assert peaks[-1] < 1024 * MIB and peaks[NODES // 2] < 600 * MIB, peaks


def test_the_node_that_has_just_ordered_the_dataset_may_be_lost(tmp_path):
    """The others then have some of their chunks or none."""
    with Cluster(4, tmp_path) as cluster:
        dataset = cluster.upload(strip(90_000))
        fit = cluster.new_fit(dataset)
        seq = cluster.submit(fit, MODEL, nodes=4)
        victim = wait_until(lambda: nodes_that_ordered(cluster), "an orderer", 300)[0]
        cluster.kill(victim)
        other = (victim + 1) % 4
        harmed = cluster.result(fit, seq, other)
        calm = cluster.evaluate(cluster.new_fit(dataset, other), MODEL, other)
        assert (harmed["loglik"], harmed["report"]["retries"]) == (calm["loglik"], [])


def test_a_gang_that_has_lost_a_member_between_evaluations_gives_the_same_bits(tmp_path):
    with Cluster(5, tmp_path) as cluster:
        dataset = cluster.upload(strip(90_000))
        calm = cluster.evaluate(cluster.new_fit(dataset), MODEL, nodes=5)
        [first] = nodes_that_ordered(cluster)
        cluster.kill(first)
        other = (first + 1) % 5
        wait_until(lambda: len(members(cluster, other)) == 4, "the member to be evicted")
        again = cluster.evaluate(cluster.new_fit(dataset, other), MODEL, other, nodes=4)
        assert (again["loglik"], again["report"]["retries"]) == (calm["loglik"], [])
        assert nodes_that_ordered(cluster) == [first]


def test_a_gang_that_takes_in_newcomers_does_not_order_the_dataset_again(tmp_path, monkeypatch):
    """The homes of its pieces move, and so may the node that makes what everyone needs."""
    monkeypatch.setenv("CHOLLA_LOG", "info,openraft=off,node::datasets::members=debug")

    def readings():
        return sum(log.read_text().count("reading rows to order them") for log in tmp_path.glob("node-*.log"))

    with Cluster(6, tmp_path) as cluster:
        fit = cluster.new_fit(cluster.upload(strip(140_000)))
        first = cluster.evaluate(fit, MODEL, nodes=2)
        at_first = readings()
        assert [cluster.evaluate(fit, MODEL, nodes=nodes)["loglik"] for nodes in (3, 6)] == [first["loglik"]] * 2
        assert readings() == at_first > 0


# Each has its further parameters, its fields, and how many rows a site has.
RICHER = {
    "known noise, anisotropy": ({"ratio": 0.6, "angle": 10}, {"noise": "noise", "covariance": "matern,anisotropic"}, 1),
    "replicates, effects": ({"effect_variance": 0.3}, {"replicate": "day", "effects": "group"}, 1),
    "stations, known noise": ({}, {"noise": "noise"}, 2),
}


@pytest.mark.parametrize("name", RICHER)
def test_no_node_holds_half_the_rows_of_a_richer_model(name, tmp_path):
    """A node may borrow from two on either side, and five shares with a halo must be less than half."""
    (parameters, fields, each), sites, rng = RICHER[name], 163_840, np.random.default_rng(2)
    table = pd.DataFrame({"x": 32 * rng.random(sites), "y": rng.random(sites) / 2})
    table = pd.concat([table.assign(day=rng.integers(2, size=sites), group=rng.integers(3, size=sites))] * each)
    table = table.assign(value=rng.standard_normal(len(table)), noise=rng.random(len(table)))
    header, *rows = table.to_csv(index=False).encode().splitlines(keepends=True)
    with Cluster(NODES, tmp_path, flags=["--memory", "1GiB", "--", "--failure-timeout", "60"]) as cluster:
        fit = cluster.new_fit(upload(cluster, split(4, header, rows)))
        new = {"x": [3.0], "y": [0.25]} | ({"day": [1]} if "replicate" in fields else {})
        queries = {"mean": {}, "gradient": ["nugget"], "predict": new}
        answer = cluster.evaluate(fit, MODEL | parameters, nodes=NODES, **queries, **fields)
        assert (answer["report"]["nodes"], answer["report"]["retries"]) == (NODES, [])
        if "replicate" in fields and len(table) / 2 <= sites_held(cluster)[-1] < len(table):
            pytest.xfail("a known issue: journal/bugs/fullest-node.md")
        assert 0 < sites_held(cluster)[-1] < len(table) / 2, sites_held(cluster)


@pytest.mark.parametrize(("axes", "unit", "reach"), [(["x", "y"], 1, 0.005), (["lon", "lat"], 3, 1.65)])
def test_no_node_holds_half_the_rows_of_a_model_in_time(axes, unit, reach, tmp_path):
    """On a strip. One that goes round the globe has far wider halos, in space alone too."""
    sites, rng = 163_840, np.random.default_rng(2)
    table = pd.DataFrame(unit * rng.random((sites, 2)) * [32, 0.5], columns=axes)
    table = table.assign(time=rng.integers(4, size=sites), value=rng.standard_normal(sites))
    header, *rows = table.to_csv(index=False).encode().splitlines(keepends=True)
    with Cluster(NODES, tmp_path, flags=["--memory", "2GiB", "--", "--failure-timeout", "60"]) as cluster:
        fit = cluster.new_fit(upload(cluster, split(4, header, rows)))
        new = {axes[0]: [3.0 * unit], axes[1]: [0.25 * unit], "time": [1.0]}
        model = MODEL | {"range": reach, "time_range": 0.07}
        answer = cluster.evaluate(fit, model, nodes=NODES, covariance="matern,spacetime", mean={}, predict=new)
        assert (answer["report"]["nodes"], answer["report"]["retries"]) == (NODES, [])
        assert 0 < sites_held(cluster)[-1] < sites / 2, sites_held(cluster)


def test_many_rows_at_few_stations_are_counted_only_once(tmp_path):
    rng, site = np.random.default_rng(3), np.arange(90_000) % 900
    table = pd.DataFrame({"x": site % 30 / 30, "y": site // 30 / 30, "group": site % 4})
    table["value"] = rng.standard_normal(len(table))
    with Cluster(2, tmp_path) as cluster:
        fit = cluster.new_fit(cluster.upload(table.to_csv(index=False).encode()))
        grouped = cluster.evaluate(fit, MODEL | {"effect_variance": 1e-12}, effects="group")
        assert (grouped["report"]["attempts"], grouped["report"]["retries"]) == (2, [])
        assert grouped["loglik"] == pytest.approx(cluster.evaluate(fit, MODEL)["loglik"], rel=2e-8)
