"""The command line as a user or a script meets it."""

import contextlib
import gzip
import itertools
import json
import os
import signal
import subprocess
from pathlib import Path

import pytest
from cluster import BINARY, Cluster, cholla, printed, wait_until
from samples import sites

POINT = ["--variance", 1, "--range", 0.1, "--smoothness", 0.5, "--nugget", 0.05]


def simulate(directory, sites):
    path = directory / "data.csv"
    assert cholla("simulate", "--sites", sites, "--seed", 1, "--output", path).returncode == 0
    return path


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    return simulate(tmp_path_factory.mktemp("small"), 800)


@pytest.fixture(scope="module")
def slow_data(tmp_path_factory):
    """Large enough that a fit is still running when a test interferes."""
    return simulate(tmp_path_factory.mktemp("large"), 12_000)


def access(cluster, nodes=slice(None)):
    return {"CHOLLA_SERVER": ",".join(cluster.urls[nodes]), "CHOLLA_TOKEN": cluster.token}


def refusal(*arguments, env=None):
    done = cholla(*arguments, "--json", env=env)
    assert done.returncode != 0 and "error" in done.stderr
    return json.loads(done.stdout)["error"]


def start(*arguments, env):
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    return subprocess.Popen([BINARY, *map(str, arguments)], env=os.environ | env, process_group=0, **pipes)


def processes_under(folder):
    """The ids of the living processes that were given this temporary folder."""
    found = []
    for environment in Path("/proc").glob("[0-9]*/environ"):
        with contextlib.suppress(OSError):
            if f"TMPDIR={folder}".encode() in environment.read_bytes().split(b"\0"):
                found.append(int(environment.parent.name))
    return found


def test_loglik_uses_every_node_and_leaves_nothing_behind(data, tmp_path):
    evaluation = printed("loglik", data, *POINT, "--nodes", 3, "--tile", 64, env={"TMPDIR": str(tmp_path)})
    assert (evaluation["state"], evaluation["report"]["nodes"]) == ("saved", 3)
    assert not processes_under(tmp_path) and not list(tmp_path.iterdir())
    assert f"{evaluation['loglik']:.3f}"[:-1] in cholla("loglik", data, *POINT).stdout


def test_a_gang_may_be_smaller_and_traced(data, tmp_path):
    flags = ["--nodes", 3, "--gang", 2, "--tile", 64, "--receive-budget", "8MiB", "--trace", tmp_path / "trace.json"]
    report = printed("loglik", data, *POINT, *flags)["report"]
    assert report["nodes"] == 2 and report["peak_receive_bytes"] <= 8 << 20
    assert json.loads((tmp_path / "trace.json").read_text())


@pytest.mark.parametrize("send", [os.kill, os.killpg])
@pytest.mark.parametrize("how", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_an_ended_command_leaves_nothing_behind(slow_data, tmp_path, send, how):
    command = start("fit", slow_data, "--nodes", 2, "--threads", 1, "--json", env={"TMPDIR": str(tmp_path)})
    assert command.stderr.readline().startswith("Fitting")
    assert len(processes_under(tmp_path)) >= 3
    send(command.pid, how)
    output, _ = command.communicate(timeout=30)
    assert command.returncode != 0
    if how != signal.SIGKILL:
        assert json.loads(output)["error"]["code"] == "cancelled"
    wait_until(lambda: not processes_under(tmp_path) and not list(tmp_path.iterdir()), "the clean-up")


def test_every_failure_is_one_json_object(data, tmp_path):
    for arguments, culprit in [
        (["loglik", data], "--variance"),
        (["loglik", data, *POINT, "--colour"], "--colour"),
        (["loglik", data, *POINT[:-1], -1], "nugget"),
        (["loglik", data, *POINT, "--nodes", 0], "--nodes"),
        (["loglik", tmp_path / "absent.csv", *POINT], "absent.csv"),
        (["fit", data, "--fix", "sill=1"], "sill"),
        (["fit", data, "--fix", "smoothness=11"], "smoothness"),
        (["simulate", "--sites", 10], "--output"),
        (["status", "--server", "ftp://somewhere"], "ftp"),
    ]:
        error = refusal(*arguments)
        assert error["code"] == "invalid_input" and culprit in error["message"]
    assert refusal("status", "--server", "127.0.0.1:1", env={"CHOLLA_TOKEN": "x"})["code"] == "unavailable"


def test_a_file_holds_what_its_name_says_or_is_refused_before_any_work(data, tmp_path):
    # The data is not even read.
    absent = tmp_path / "absent.csv"
    for *arguments, name, ending in [
        ("predict", absent, *POINT, "--grid", 3, "--out", "x.nc", ".csv"),
        ("predict", absent, *POINT, "--grid", 3, "--map", "x.jpg", ".png"),
        ("validate", absent, *POINT, "--out", "x.parquet", ".csv"),
        ("validate", absent, *POINT, "--sheet", "x.pdf", ".png"),
        ("simulate", "--sites", 10, "--output", "x.nc", ".csv"),
        ("loglik", absent, *POINT, "--trace", "x.csv", ".json"),
    ]:
        assert f"end the name in {ending}" in refusal(*arguments, tmp_path / name)["message"]
    assert not list(tmp_path.iterdir())
    for name in "x.csv", "x.CSV.gz":
        printed("predict", data, *POINT, "--grid", 3, "--threads", 1, "--out", tmp_path / name)
    assert gzip.decompress((tmp_path / "x.CSV.gz").read_bytes()) == (tmp_path / "x.csv").read_bytes()


def test_simulate_repeats_a_seed_and_completions_name_the_commands():
    draws = [cholla("simulate", "--sites", 50, "--seed", seed).stdout for seed in (1, 1, 2)]
    assert draws[0] == draws[1] != draws[2] and draws[0].startswith("x,y,value\n")
    assert "loglik" in cholla("completions", "bash").stdout


def test_simulate_like_a_dataset_advises_no_flag_that_it_refuses():
    assert "drop --json" in refusal("simulate", "--like", "sites.csv")["message"]


def test_tokens_are_issued_listed_and_revoked(cluster):
    token = printed("token", "issue", "ada", env=access(cluster))
    ada = access(cluster) | {"CHOLLA_TOKEN": token["token"]}
    assert printed("fits", env=ada) == {"fits": []}
    assert refusal("token", "list", env=ada)["code"] == "forbidden"
    listing = cholla("token", "list", env=access(cluster)).stdout
    assert "ada" in listing and token["token"] not in listing
    printed("token", "revoke", token["id"], env=access(cluster))
    assert refusal("fits", env=ada)["code"] == "unauthorized"


def test_a_fit_outlives_its_client_and_can_be_followed_or_cancelled(cluster, data, slow_data):
    env = access(cluster)
    fit = printed("fit", data, "--detach", env=env)["id"]
    assert printed("fits", "follow", fit, env=env)["converged"]
    assert "smoothness" in cholla("fits", "follow", fit, env=env).stdout

    command = start("fit", slow_data, "--json", env=env)
    command.stderr.readline()
    command.send_signal(signal.SIGINT)
    fit = json.loads(command.communicate(timeout=30)[0])["id"]
    assert {listed["id"]: listed["state"] for listed in printed("fits", "list", env=env)["fits"]}[fit] == "running"
    assert all(url in cholla("status", env=env).stdout for url in cluster.urls)
    assert printed("fits", "cancel", fit, env=env)["state"] == "cancelled"
    assert refusal("fits", "follow", fit, env=env)["code"] == "cancelled"


def test_the_client_survives_the_only_node_that_it_was_told_of(tmp_path):
    data = simulate(tmp_path, 3000)
    with Cluster(3, tmp_path / "cluster") as cluster:
        command = start("fit", data, "--json", env=access(cluster, slice(1)))
        command.stderr.readline()
        cluster.kill(0)
        output, errors = command.communicate(timeout=600)
        assert command.returncode == 0 and json.loads(output)["converged"], errors
        assert printed("loglik", data, *POINT, env=access(cluster))["state"] == "saved"


def test_up_brings_the_same_cluster_back(data, tmp_path):
    with Cluster(3, tmp_path) as first:
        fit = printed("fit", data, env=access(first))
        assert refusal("up", "--nodes", 3, "--dir", tmp_path)["code"] == "conflict"
        for private in "cluster.json", "secret", "token":
            assert (tmp_path / private).stat().st_mode & 0o777 == 0o600
        assert not any(first.token in word for node in first.nodes for word in node["command"])
    assert first.up.returncode == 0
    assert not any(Path(f"/proc/{node['pid']}").exists() for node in first.nodes)
    with Cluster(3, tmp_path) as second:
        assert (second.urls, second.token) == (first.urls, first.token)
        # Only the command that read the file knows the unit.
        del fit["range_unit"]
        assert printed("fits", "follow", fit["id"], env=access(second)) == fit


def test_a_log_hears_of_the_progress_of_a_long_fit(tmp_path):
    (tmp_path / "data.csv").write_bytes(sites(1500))
    endless = [BINARY, "fit", tmp_path / "data.csv", "--precision=double", "--tile=1", "--threads=1"]
    with subprocess.Popen(endless, stderr=subprocess.PIPE, text=True) as process:
        try:
            lines = list(itertools.takewhile(lambda line: "] evaluation 1: " not in line, process.stderr))
            assert process.poll() is None and not any("token" in line for line in lines), lines
        finally:
            process.terminate()
