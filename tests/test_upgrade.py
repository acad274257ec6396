"""This release opens the folders of every earlier one, with every result, dataset and token."""

import hashlib
import itertools
import shutil
import signal
import subprocess

import pytest
from cluster import Cluster, history, printed, refusal, wait_until
from old_folders import ARCHIVES, BACKUPS, FixedCluster, download, unpack
from samples import point
from test_parts import send, split

each_archive = pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name.removesuffix(".tar.xz"))


def cluster_on(directory, **options):
    return FixedCluster(len(list(directory.glob("node-*"))), directory, **options)


def assert_still_says(now, before, where):
    """A later release may add fields to an answer, but every earlier field must be there with every bit."""
    if isinstance(before, dict):
        for name in before:
            assert name in now, f"{where}: {name} is gone"
            assert_still_says(now[name], before[name], f"{where} {name}")
    elif isinstance(before, list):
        assert len(now) == len(before), where
        for index, pair in enumerate(zip(now, before)):
            assert_still_says(*pair, f"{where} {index}")
    else:
        assert now == before, where


def assert_files_are_unchanged(cluster, answers):
    for dataset in answers["got"]["/v1/datasets"]["datasets"]:
        content = download(cluster, dataset["id"], node=len(cluster.nodes) - 1)
        assert len(content) == dataset["bytes"]
        if "contents" in answers:
            assert hashlib.sha256(content).hexdigest() == answers["contents"][dataset["id"]]


def assert_nothing_is_lost(cluster, answers):
    assert_files_are_unchanged(cluster, answers)
    for path, answer in answers["got"].items():
        assert_still_says(cluster.request("GET", path), answer, path)
    for analyst in answers["analysts"]:
        own = cluster.request("GET", "/v1/datasets", token=analyst["token"])["datasets"]
        assert [dataset["id"] for dataset in own] == [analyst["dataset"]]
        assert refusal(cluster.request, "GET", "/v1/datasets", token=analyst["revoked"]).code == "unauthorized"
    for sent in answers["keyed"]:
        again = cluster.request("POST", sent["path"], sent["body"], key=sent["key"])
        assert [again.get(name) for name in ("id", "seq")] == [sent["answer"].get(name) for name in ("id", "seq")]
    assert not list(cluster.directory.glob("node-*/ledger.damaged"))


def assert_work_in_parts_goes_on(cluster, answers):
    (before,) = history(cluster, answers["network"])
    fit = cluster.new_fit(cluster.request("GET", f"/v1/fits/{answers['network']}")["dataset"])
    again = cluster.evaluate(fit, before["parameters"], covariance="network")
    assert again["loglik"] == pytest.approx(before["loglik"], rel=2e-8)
    path, parts = answers["unfinished"], split(3)
    wait_until(lambda: cluster.request("GET", path)["missing"] == [2], "the holders to check their parts")
    send(cluster, path, parts, [2])
    assert download(cluster, cluster.request("POST", f"{path}/finish")["id"]) == b"".join(parts)


@each_archive
def test_old_folders_open_and_their_work_goes_on(archive, tmp_path):
    answers = unpack(archive, tmp_path)
    is_large = any(dataset["n"] >= 80_000 for dataset in answers["got"]["/v1/datasets"]["datasets"])
    with cluster_on(tmp_path, memory="2GiB" if is_large else "1GiB") as cluster:
        cluster.start_all()
        assert_nothing_is_lost(cluster, answers)

        prediction = cluster.result(answers["busy"], 12)
        # Before format 16, only the release that took a request could read the sites that it listed.
        if int(archive.name.split("-")[1]) < 16:
            assert (prediction["error"]["code"], prediction["error"]["retryable"]) == ("unavailable", True)
        else:
            again = cluster.evaluate(answers["busy"], prediction["parameters"], predict={"x": [0.5], "y": [0.5]})
            assert prediction["prediction"]["mean"] == pytest.approx(again["prediction"]["mean"], rel=1e-6)
        resumed = history(cluster, answers["busy"])[:12]
        assert [it["state"] for it in resumed] == ["saved"] * 12
        afresh = cluster.evaluate(answers["busy"], point(11), precision="double")
        assert resumed[11]["loglik"] == pytest.approx(afresh["loglik"], rel=1e-10)

        def ended():
            fit = cluster.request("GET", f"/v1/fits/{answers['optimizing']}?wait=20")
            return fit["state"] != "running" and fit

        optimized = wait_until(ended, "the optimizer", 300)
        assert optimized["state"] == "done" or optimized["error"]["retryable"], optimized
        if "anchored" in answers:
            assert cluster.result(answers["anchored"], 2)["state"] == "saved"
        if "near" in answers:
            # It was submitted last, and may have been under way. Its neighbours' answers are the earlier release's.
            assert cluster.result(answers["near"], 3)["report"]["smoothed_from"] == 0

        # The folders now hold both what was converted and what this release wrote.
        cluster.kill_all()
        cluster.start_all()
        assert_nothing_is_lost(cluster, answers)
        for fit in answers["open"]:
            before = history(cluster, fit)[9]
            assert cluster.evaluate(fit, before["parameters"])["loglik"] == pytest.approx(before["loglik"], rel=2e-8)
        if "unfinished" in answers:
            assert_work_in_parts_goes_on(cluster, answers)


@pytest.mark.parametrize("archive", BACKUPS, ids=lambda path: path.name.removesuffix(".tar.xz"))
def test_old_backups_are_restored_and_their_work_goes_on(archive, tmp_path):
    answers = unpack(archive, tmp_path)
    printed("restore", tmp_path / "backup", "--dir", tmp_path / "new", "--nodes", 3)
    # This fit was opened after the backup.
    del answers["got"][f"/v1/fits/{answers['optimizing']}/evaluations/0"]
    with Cluster(3, tmp_path / "new") as cluster:
        copies = lambda: {dataset["copies"] for dataset in cluster.request("GET", "/v1/datasets")["datasets"]}
        wait_until(lambda: copies() == {3}, "three copies of each dataset")
        assert cluster.request("GET", "/v1/tokens")["tokens"] == []
        del answers["got"]["/v1/tokens"]
        assert_files_are_unchanged(cluster, answers)
        for name, analyst in zip(("ann", "bob"), answers["analysts"]):
            assert refusal(cluster.request, "GET", "/v1/datasets", token=analyst["token"]).code == "unauthorized"
            token = cluster.request("POST", "/v1/tokens", {"name": name, "inherit": True})["token"]
            assert [it["id"] for it in cluster.request("GET", "/v1/datasets", token=token)["datasets"]] == [analyst["dataset"]]
        for path, answer in answers["got"].items():
            assert_still_says(cluster.request("GET", path), answer, path)
        cluster.result(answers["backed_up_busy"], 23)
        assert [it["state"] for it in history(cluster, answers["backed_up_busy"])] == ["saved"] * 24
        for fit in answers["open"]:
            before = history(cluster, fit)[9]
            assert cluster.evaluate(fit, before["parameters"])["loglik"] == pytest.approx(before["loglik"], rel=2e-8)


def test_the_upgrade_step_lets_a_node_join_on_an_empty_folder(tmp_path):
    answers = unpack(next(path for path in ARCHIVES if "format-13-cluster" in path.name), tmp_path)
    with cluster_on(tmp_path) as cluster:
        shutil.rmtree(cluster.nodes[2]["data"])
        keyless = subprocess.run(cluster.nodes[2]["command"], capture_output=True, text=True, timeout=60)
        assert keyless.returncode == 1 and "`cholla key`" in keyless.stderr
        # A node that still has the bare secret works with those that have the key.
        cluster.nodes[1]["command"] += ["--secret-file", shutil.copy(tmp_path / "secret", tmp_path / "bare")]
        printed("key", "--data", cluster.nodes[0]["data"], "--secret-file", tmp_path / "secret")
        cluster.start_all()
        for fit in answers["open"]:
            path = f"/v1/fits/{fit}/evaluations/9"
            assert_still_says(cluster.request("GET", path, node=2), answers["got"][path], path)


def log_until_killed(cluster, call, count):
    """Starts the first node, and kills it as it makes that system call for the `count`th time."""
    strace = ["strace", "-f", "-o/dev/null", f"-etrace={call}", f"-einject={call}:signal=KILL:when={count}"]
    # A count beyond the conversion is reached too, because the folder has work to go on with.
    died = subprocess.run(strace + cluster.nodes[0]["command"], capture_output=True, text=True, timeout=120)
    assert died.returncode == -signal.SIGKILL, died.stderr
    return died.stderr


@pytest.mark.parametrize("call, counts", [("fdatasync", lambda k: k + 1), ("pwrite64", lambda k: 6 + k**3)])
def test_a_node_that_is_killed_while_converting_loses_nothing(call, counts, tmp_path):
    if not shutil.which("strace") or subprocess.run(["strace", "-o/dev/null", "true"]).returncode:
        pytest.skip("needs strace, and the right to use it")
    interrupted = 0
    for count in map(counts, itertools.count()):
        directory = tmp_path / str(count)
        answers = unpack(next(path for path in ARCHIVES if "format-8-node" in path.name), directory)
        with cluster_on(directory) as cluster:
            log = log_until_killed(cluster, call, count)
            if "converted the ledger" in log:
                break
            if "converting the ledger" in log:
                interrupted += 1
                cluster.start_all()
                assert_nothing_is_lost(cluster, answers)
    assert interrupted
