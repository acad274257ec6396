"""What a node says it can hold, and what it does when an evaluation outgrows the machine."""

import contextlib
import http.client
import json
import os
import subprocess
import time
import uuid
import warnings
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from cluster import Cluster, members, wait_until
from lone_node import lone_node
from samples import POINT, sites
from siege.limits import memory_limit

MIB = 1 << 20


def under_limit(limit):
    """A wrapper that shows a program this cgroup limit. No kernel enforces it, so the peak is checked."""
    if subprocess.run(["unshare", "-m", "true"], capture_output=True).returncode:
        pytest.skip("needs the right to make a mount namespace")
    file = "memory/memory.limit_in_bytes" if ":memory:" in Path("/proc/self/cgroup").read_text() else "memory.max"
    show = f"mount -t tmpfs none /sys/fs/cgroup && mkdir /sys/fs/cgroup/memory && echo {limit} >/sys/fs/cgroup/{file}"
    return ["unshare", "-m", "sh", "-c", show + ' && exec "$@"', "sh"]


def test_the_default_memory_is_as_documented(tmp_path):
    limit = 4096 * MIB
    with lone_node(tmp_path, "--threads", "1", "--receive-budget", "256MiB", wrapper=under_limit(limit)) as node:
        assert node["memory"] == limit * 7 / 8


def test_more_memory_than_there_is_counts_as_the_default(tmp_path):
    limit = 1024 * MIB
    with lone_node(tmp_path, "--memory", "4GiB", "--receive-budget", "2GiB", wrapper=under_limit(limit)) as node:
        assert node["memory"] == limit * 7 / 8


@pytest.mark.parametrize("nodes, n", [(1, 16_000), (3, 20_000)])
def test_an_admitted_evaluation_that_outgrows_its_nodes_is_stopped(tmp_path, nodes, n):
    """`--memory` promises more than there is."""
    limit = 512 * MIB
    cluster = Cluster(nodes, tmp_path, flags=["--memory", "4GiB"])
    cluster.command = under_limit(limit) + cluster.command
    with cluster:
        ids = {member["id"] for member in members(cluster).values()}
        error = cluster.evaluate(cluster.new_fit(cluster.upload(sites(n))), POINT, precision="double", nodes=nodes)["error"]
        assert (error["code"], error["retryable"]) == ("too_large", False)
        assert cluster.evaluate(cluster.new_fit(cluster.upload(sites(2000))), POINT, nodes=nodes)["state"] == "saved"
        after = members(cluster).values()
        assert {member["id"] for member in after} == ids
        peak = max(member["peak_rss_bytes"] for member in after)
        print(f"peak: {peak // MIB} MiB of {limit // MIB}")
        assert peak < limit


def test_a_point_that_outgrows_its_forecast_is_stopped_on_three_nodes_that_the_kernel_limits(tmp_path):
    """The test above is refused before it begins. This field is so smooth that its check often needs a second pass, which does not fit.

    About two datasets in five need it, and which ones turns on the factor's last digits. So we look for one.
    """
    limit, smooth = 512 * MIB, POINT | {"range": 0.3, "smoothness": 4.5, "nugget": 3e-7}
    with Cluster(3, tmp_path, flags=["--memory", limit]) as cluster, contextlib.ExitStack() as limits:
        if not all([limits.enter_context(memory_limit(node["pid"], limit)) for node in cluster.nodes]):
            warnings.warn("no cgroup could be made, so only the peaks are checked")
        ids = {member["id"] for member in members(cluster).values()}

        def stops():
            return sum(log.read_text().count("outgrew the memory") for log in tmp_path.rglob("*.log"))

        for seed in range(20):
            before = stops()
            ended = cluster.evaluate(cluster.new_fit(cluster.upload(sites(24_000, seed))), smooth, method="multiscale", nodes=3)
            if ended["state"] != "saved":
                break
        assert stops() > before
        assert (ended["error"]["code"], ended["error"]["retryable"]) == ("too_large", False)
        assert cluster.evaluate(cluster.new_fit(cluster.upload(sites(2000))), POINT, nodes=3)["state"] == "saved"
        after = members(cluster).values()
        assert {member["id"] for member in after} == ids
        peak = max(member["peak_rss_bytes"] for member in after)
        print(f"peak: {peak // MIB} MiB of {limit // MIB}")
        assert peak < limit


def test_an_idle_node_returns_what_it_has_freed(tmp_path, monkeypatch):
    monkeypatch.setenv("MIMALLOC_PURGE_DELAY", "1000")
    with Cluster(1, tmp_path) as cluster:
        assert cluster.evaluate(cluster.new_fit(cluster.upload(sites(8000))), POINT, precision="double")["state"] == "saved"
        peak, pages = members(cluster)[cluster.urls[0]]["peak_rss_bytes"], Path(f"/proc/{cluster.nodes[0]['pid']}/statm")
        wait_until(lambda: int(pages.read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") < peak / 2, "the pages to go")


def test_stopped_attempts_of_either_method_do_not_add_up(tmp_path):
    limit = 384 * MIB
    cluster = Cluster(1, tmp_path, flags=["--memory", "4GiB"])
    cluster.command = under_limit(limit) + cluster.command
    with cluster:
        fit = cluster.new_fit(cluster.upload(sites(30_000)))
        for method in ["multiscale", "cholesky", "multiscale"]:
            assert cluster.evaluate(fit, POINT, method=method)["error"]["code"] == "too_large"
        assert cluster.evaluate(cluster.new_fit(cluster.upload(sites(4000))), POINT)["state"] == "saved"
        assert members(cluster)[cluster.urls[0]]["peak_rss_bytes"] < limit


@pytest.mark.parametrize("threads, memory, work, workspaces", [(1, 3072, 2576, 0), (4, 3072, 2576, 3), (32, 3072, 2576, 5), (4, 384, 244, 0)])
def test_workspaces_are_set_aside_up_to_a_third(tmp_path, threads, memory, work, workspaces):
    with Cluster(1, tmp_path, threads, flags=["--memory", f"{memory}MiB"]) as cluster:
        assert members(cluster)[cluster.urls[0]]["memory"] == (work - 160 * workspaces) * MIB


def test_threads_that_take_turns_with_a_workspace_give_the_same_answers(tmp_path):
    def answers(threads):
        with Cluster(1, tmp_path / str(threads), threads, flags=["--memory", "900MiB"]) as cluster:
            dataset = cluster.upload(sites(3000))
            fits = [cluster.new_fit(dataset) for _ in range(3)]
            seqs = [cluster.submit(fit, POINT | {"nugget": 0.1 + i / 10}, method="multiscale") for i, fit in enumerate(fits)]
            return [cluster.result(fit, seq) for fit, seq in zip(fits, seqs)]

    for alone, crowded in zip(answers(1), answers(8)):
        assert alone["report"]["method"] == crowded["report"]["method"] == "multiscale"
        assert crowded["report"]["checksum"] == alone["report"]["checksum"]
        assert crowded["loglik"] == pytest.approx(alone["loglik"], rel=1e-12)


@pytest.mark.parametrize("tile", [1, 2])
def test_the_largest_evaluation_in_tiny_tiles_that_is_admitted_has_the_memory_that_it_needs(tmp_path, tile):
    with Cluster(1, tmp_path, flags=["--memory", "512MiB"]) as cluster:
        for tiles in range(300, 100, -5):
            ended = cluster.evaluate(cluster.new_fit(cluster.upload(sites(tile * tiles))), POINT, precision="double", tile=tile)
            assert "trying again" not in "".join(log.read_text() for log in tmp_path.rglob("*.log")), f"{tiles} tiles were stopped"
            if ended["state"] == "saved":
                break
            assert ended["error"]["code"] == "too_large"
        assert ended["state"] == "saved" and tiles < 300


def test_an_evaluation_within_its_reservation_is_saved_beside_another_analysts_maps(tmp_path):
    """The maps come one after another, so that one is at work while the evaluation holds the most."""
    with Cluster(1, tmp_path, 16, flags=["--memory", "1GiB"]) as cluster:
        bob = cluster.request("POST", "/v1/tokens", {"name": "bob"})["token"]

        def post(path, body):
            return cluster.request("POST", f"/v1/{path}", body, token=bob)

        bobs = post("fits", {"dataset": post("datasets", sites(2000))["id"]})["id"]
        small_map = {"parameters": POINT, "predict_at": post("datasets", sites(4100, seed=1))["id"]}
        fit = cluster.new_fit(cluster.upload(sites(9500)))
        for _ in range(2):
            seq = cluster.submit(fit, POINT, precision="double", tile=64)
            while cluster.request("GET", f"/v1/fits/{fit}/evaluations/{seq}")["state"] not in ("saved", "failed"):
                assert cluster.result(bobs, post(f"fits/{bobs}/evaluations", small_map)["seq"])["state"] == "saved"
            assert cluster.result(fit, seq)["state"] == "saved"
        assert members(cluster)[cluster.urls[0]]["peak_rss_bytes"] < 1024 * MIB


def test_a_dozen_analysts_idempotency_keys_stay_within_a_small_nodes_memory(tmp_path):
    limit, deadline = 128 * MIB, time.monotonic() + 90
    with Cluster(1, tmp_path, flags=["--memory", str(limit)]) as cluster:

        def peak():
            return members(cluster)[cluster.urls[0]]["peak_rss_bytes"]

        def open_and_delete_fits(name):
            token = cluster.request("POST", "/v1/tokens", {"name": name})["token"]
            fit = json.dumps({"dataset": cluster.request("POST", "/v1/datasets", sites(5), token=token)["id"]})
            connection = http.client.HTTPConnection(cluster.urls[0].removeprefix("http://"), timeout=60)

            def call(method, path, body=None):
                headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json", "Idempotency-Key": uuid.uuid4().hex}
                connection.request(method, path, body, headers)
                return json.load(connection.getresponse())

            while time.monotonic() < deadline and peak() <= limit:
                for _ in range(200):
                    call("DELETE", f"/v1/fits/{call('POST', '/v1/fits', fit)['id']}")

        with ThreadPoolExecutor(12) as pool:
            list(pool.map(open_and_delete_fits, [f"analyst{i}" for i in range(12)]))
        assert peak() <= limit


@pytest.mark.parametrize("threads, memory", [(16, 384), (64, 512)])
def test_searches_on_many_threads_stay_within_a_small_nodes_memory(tmp_path, threads, memory):
    with Cluster(1, tmp_path, threads, ["--memory", f"{memory}MiB"]) as cluster:
        dataset = cluster.upload(sites(2500))
        options = {"fixed": {name: POINT[name] for name in ("smoothness", "nugget")}, "max_evaluations": 2}
        for fit in [cluster.new_fit(dataset, optimize=options) for _ in range(6)]:
            ended = cluster.request("GET", f"/v1/fits/{fit}?wait=300", timeout=310)
            assert ended["state"] == "done", ended
        assert members(cluster)[cluster.urls[0]]["peak_rss_bytes"] <= memory * MIB


def test_draws_of_a_very_smooth_field_stay_within_a_small_nodes_memory(tmp_path):
    limit, smooth = 512 * MIB, {"variance": 1, "range": 0.03, "smoothness": 10, "nugget": 1e-3}
    table = pd.DataFrame(np.random.default_rng(0).random((7000, 3)), columns=["x", "y", "z"]).eval("value = sin(9 * x)")
    with Cluster(1, tmp_path, 4, ["--memory", limit]) as cluster, memory_limit(cluster.nodes[0]["pid"], limit):
        data, new = (cluster.upload(part.to_csv(index=False)) for part in (table[:1000], table[1000:]))
        ended = cluster.evaluate(cluster.new_fit(data), smooth, predict_at=new, draws=2, seed=1)
        assert ended["state"] == "saved" and not ended["prediction"].get("warnings"), ended
        assert members(cluster)[cluster.urls[0]]["peak_rss_bytes"] <= limit


def test_many_rows_at_a_few_stations_with_replicates_fit_a_small_node(tmp_path):
    rng, rows = np.random.default_rng(1), np.arange(200_000)
    table = pd.DataFrame({"x": rows % 2, "y": 0, "day": rows % 3, "value": rng.normal(size=len(rows))})
    with Cluster(1, tmp_path, flags=["--memory", "800MiB"]) as cluster:
        fit = cluster.new_fit(cluster.upload(table.to_csv(index=False)))
        assert cluster.evaluate(fit, POINT, replicate="day", method="cholesky")["state"] == "saved"


def test_rows_at_a_few_stations_in_time_are_counted_before_they_are_refused(tmp_path):
    rng, rows = np.random.default_rng(1), np.arange(200_000)
    table = pd.DataFrame({"x": rows % 20, "y": 0, "time": rows % 3, "hour": rows // 20, "value": rng.normal(size=len(rows))})
    point, way = POINT | {"time_range": 2}, {"covariance": "spacetime", "precision": "double"}
    with Cluster(1, tmp_path, flags=["--memory", "800MiB"]) as cluster:
        dataset = cluster.upload(table.to_csv(index=False))
        fit, new = cluster.new_fit(dataset), cluster.upload(table[:5].to_csv(index=False))
        counted, usual = cluster.evaluate(fit, point, predict_at=new, **way), cluster.evaluate(fit, point, covariance="spacetime")
        assert counted["loglik"] == pytest.approx(usual["loglik"], rel=1e-8)
        search = cluster.new_fit(dataset, optimize=way | {"fixed": {name: point[name] for name in point if name != "nugget"}})
        assert cluster.request("GET", f"/v1/fits/{search}?wait=300", timeout=310)["converged"]
        # These replicates leave no two rows at one station.
        assert cluster.evaluate(fit, POINT, replicate="hour", precision="double")["error"]["code"] == "too_large"


def test_many_repeated_rows_with_replicates_and_no_nugget_are_refused_as_singular(tmp_path):
    rng, rows = np.random.default_rng(1), np.arange(200_000)
    table = pd.DataFrame({"x": rows % 2, "y": 0, "day": rows % 3, "value": rng.normal(size=len(rows))})
    with Cluster(1, tmp_path, flags=["--memory", "800MiB"]) as cluster:
        fit = cluster.new_fit(cluster.upload(table.to_csv(index=False)))
        error = cluster.evaluate(fit, POINT | {"nugget": 0}, replicate="day", method="cholesky")["error"]
        assert error["code"] == "not_positive_definite" and "row 7 repeats that in data row 1," in error["message"], error
