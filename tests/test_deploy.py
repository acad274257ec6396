"""The files in deploy/, and a node under the limits that a scheduler sets."""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import tempfile
from pathlib import Path

import pytest
import yaml
from cluster import BINARY, Cluster, as_flags, cholla, free_address, history, printed, wait_until
from lone_node import KEYS, lone_node
from samples import POINT, sites

DEPLOY = Path(__file__).parents[1] / "deploy"
FLAGS = as_flags(POINT)

# Three machines on this one, each with a loopback address of its own. Nothing here needs munge or cgroups.
MACHINES = ["m2", "m3", "m4"]
SLURM_CONF = """
ClusterName=test
SlurmctldHost={host}(127.0.0.1)
AuthType=auth/none
CredType=cred/none
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
SelectType=select/cons_tres
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0
StateSaveLocation={folder}
SlurmdSpoolDir={folder}/%n
SlurmctldPidFile={folder}/controller.pid
SlurmdPidFile={folder}/%n.pid
NodeName=m[2-4] NodeAddr=127.0.0.[2-4] Port=[6002-6004] CPUs=1 RealMemory=1000
PartitionName=all Nodes=ALL Default=YES Hidden=YES
"""
TOPOLOGY = """
SwitchName=left Nodes=m[2-3]
SwitchName=right Nodes=m4
SwitchName=top Switches=left,right
"""


@pytest.fixture
def slurm(tmp_path, request):
    """Runs commands beside a private Slurm. That trusts everyone, so it has a network namespace to itself."""
    if not shutil.which("slurmctld") or subprocess.run(["unshare", "--net", "true"]).returncode:
        pytest.skip("needs Slurm, and the right to make a network namespace")
    folder, host = tmp_path / "s", socket.gethostname().split(".")[0]
    for machine in MACHINES:
        (folder / machine).mkdir(parents=True)
    topology = getattr(request, "param", "")
    (folder / "topology.conf").write_text(topology)
    plugin = "TopologyPlugin=topology/tree\n" if topology else ""
    (folder / "conf").write_text(SLURM_CONF.format(host=host, folder=folder) + plugin)
    env = os.environ | {"SLURM_CONF": str(folder / "conf"), "PATH": f"{Path(BINARY).parent}:{os.environ['PATH']}"}
    with contextlib.ExitStack() as stack:

        def start(*command):
            process = stack.enter_context(subprocess.Popen(command, env=env))
            stack.callback(process.terminate)
            return process

        def run(*command):
            return subprocess.run([*enter, *command], env=env, cwd=tmp_path, stdout=subprocess.PIPE, text=True).stdout

        holder = start("unshare", "--net", "sleep", "600")
        wait_until(lambda: Path(f"/proc/{holder.pid}/comm").read_text() == "sleep\n", "the namespace")
        enter = ["nsenter", "--net", f"--target={holder.pid}"]
        # The resolver finds no IPv4 address at all on a machine that has only 127.0.0.1.
        run("sh", "-c", "ip link set lo up && ip address add 127.0.0.2/8 dev lo")
        start(*enter, "slurmctld", "-D")
        for machine in MACHINES:
            start(*enter, "slurmd", "-D", "-N", machine)
        # A job outlives the daemons, so it must be gone before they are.
        stack.callback(wait_until, lambda: not run("squeue", "--all", "--noheader"), "the job to be cancelled")
        stack.callback(run, "scancel", "--name=cholla")
        wait_until(lambda: run("sinfo", "--all", "--noheader", "--format=%D %t").split() == ["3", "idle"], "idle machines")
        yield run


def node_with_data(folder):
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if f"--data\0{folder}\0".encode() in (process / "cmdline").read_bytes():
                return int(process.name)


def test_a_slurm_job_computes_and_outlives_a_node(slurm, tmp_path):
    (tmp_path / "data.csv").write_bytes(sites(500))
    os.mkfifo(tmp_path / "go")
    work = f"touch formed; read <go; cholla loglik data.csv {' '.join(FLAGS)} --json >answer.json"
    script = [DEPLOY / "cholla.sbatch", "bash", "-c", work]
    slurm("sbatch", "--nodes=3", "--export=ALL,CHOLLA_NODE_FLAGS=--threads=1", *script)
    wait_until((tmp_path / "formed").exists, "the cluster to form", 90)
    assert "3 of 3 nodes" in (tmp_path / "slurm-1.out").read_text()

    os.kill(node_with_data(tmp_path / "cholla-1/m4"), signal.SIGKILL)
    (tmp_path / "go").write_text("\n")

    wait_until(lambda: not slurm("squeue", "--all", "--noheader"), "the job to end", 90)
    assert "JobState=COMPLETED" in slurm("scontrol", "show", "job", "1")
    assert json.loads((tmp_path / "answer.json").read_text())["state"] == "saved"
    assert "stopped" in (tmp_path / "cholla-1/m2.log").read_text()


def test_a_requeued_slurm_job_starts_and_keeps_the_earlier_folder(slurm, tmp_path):
    (tmp_path / "cholla-1/m2").mkdir(parents=True)
    (tmp_path / "cholla-1/m2/ledger").write_text("results")
    slurm("sbatch", "--nodes=3", "--export=ALL,CHOLLA_NODE_FLAGS=--threads=1", DEPLOY / "cholla.sbatch", "cholla", "status")
    wait_until(lambda: not slurm("squeue", "--all", "--noheader"), "the job to end", 90)
    assert "JobState=COMPLETED" in slurm("scontrol", "show", "job", "1")
    assert (tmp_path / "cholla-1.earlier/m2/ledger").read_text() == "results"


def test_a_slurm_job_that_exports_only_some_variables_starts(slurm):
    slurm("sbatch", "--nodes=3", "--export=PATH,SLURM_CONF,CHOLLA_NODE_FLAGS=--threads=1", DEPLOY / "cholla.sbatch", "cholla", "status")
    wait_until(lambda: not slurm("squeue", "--all", "--noheader"), "the job to end", 90)
    assert "JobState=COMPLETED" in slurm("scontrol", "show", "job", "1")


@pytest.mark.parametrize(
    "slurm, zones", [(TOPOLOGY, ["top.left", "top.left", "top.right"]), ("", [])], ids=["tree", "one"], indirect=["slurm"]
)
def test_a_slurm_job_takes_its_zones_from_the_topology_if_it_has_one(slurm, tmp_path, zones):
    """With no topology the job has one machine, and so is a cluster of one."""
    work = f"pgrep -af '^cholla node --data {tmp_path}/|/cholla node --data {tmp_path}/' >nodes"
    script = [DEPLOY / "cholla.sbatch", "bash", "-c", work]
    slurm("sbatch", f"--nodes={len(zones) or 1}", "--export=ALL,CHOLLA_NODE_FLAGS=--threads=1", *script)
    wait_until(lambda: not slurm("squeue", "--all", "--noheader"), "the job to end", 90)
    assert "JobState=COMPLETED" in slurm("scontrol", "show", "job", "1")
    assert sorted(re.findall(r"--zone=(\S+)", (tmp_path / "nodes").read_text())) == zones


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="needs systemd")
def test_the_unit_is_sound(tmp_path):
    unit = tmp_path / "cholla.service"
    unit.write_text((DEPLOY / "cholla.service").read_text().replace("/usr/local/bin/cholla", BINARY))
    verified = subprocess.run(["systemd-analyze", "verify", unit], capture_output=True, text=True)
    assert verified.returncode == 0 and "cholla.service" not in verified.stderr


def test_no_manager_stops_a_node_that_the_cluster_needs():
    """By default, systemd ends a unit when the kernel kills any of its processes, and a rolling update passes over a pod that is down."""
    assert "\nOOMPolicy=continue\n" in (DEPLOY / "cholla.service").read_text()
    specs = {it["kind"]: it["spec"] for it in yaml.safe_load_all((DEPLOY / "cholla.yaml").read_text())}
    assert specs["StatefulSet"]["updateStrategy"] == {"type": "OnDelete"}
    assert specs["PodDisruptionBudget"] == {"maxUnavailable": 1, "selector": specs["StatefulSet"]["selector"]}


class UnitMachines(Cluster):
    """Three fresh machines, each a folder, whose nodes get the user, the state folder and the credentials of the unit."""

    USER = 54321

    def __init__(self, directory):
        self.directory = directory
        self.roots = [directory / name for name in "abc"]
        self.addresses = [free_address() for _ in self.roots]
        self.urls = [f"http://{free_address()}" for _ in self.roots]
        directory.chmod(0o755)
        self.program = shutil.copy(BINARY, directory / "cholla")
        for root in self.roots:
            for folder in "etc", "var/lib", "run":
                (root / folder).mkdir(parents=True)

    def as_root(self, root, script):
        script = re.sub(r"/(etc|var/lib)/cholla", lambda path: f"{root}{path[0]}", script)
        script = script.replace("a:7400,b:7400,c:7400", ",".join(self.addresses))
        script = script.replace(" cholla: ", f" {self.USER}:{self.USER} ")
        subprocess.run(["sh", "-ec", script], check=True, env={"PATH": f"{self.directory}:{os.defpath}"})

    @contextlib.contextmanager
    def serving(self):
        self.token = (self.roots[0] / "etc/cholla/token").read_text().strip()
        for root in self.roots[1:]:
            shutil.copytree(self.roots[0] / "etc/cholla", root / "etc/cholla", dirs_exist_ok=True)
        with contextlib.ExitStack() as stack:
            for root, address, url in zip(self.roots, self.addresses, self.urls, strict=True):
                data = root / "var/lib/cholla"
                command = [self.program, "node", "--data", data, "--seeds", ",".join(self.addresses), "--threads=1"]
                command += ["--listen", address, "--http", url.removeprefix("http://")]
                if not data.exists():
                    data.mkdir(0o700)
                    os.chown(data, self.USER, self.USER)
                for name in "secret", "token":
                    credential = shutil.copy(root / "etc/cholla" / name, root / "run")
                    os.chown(credential, self.USER, self.USER)
                    command += [f"--{name}-file", credential]
                node = stack.enter_context(subprocess.Popen(command, user=self.USER, group=self.USER, extra_groups=[]))
                stack.callback(node.kill)
            for node in range(3):
                self.await_ready(node)
            yield


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_the_manuals_founding_and_restore_work_as_written_for_the_units_user():
    blocks = re.findall(r"```sh\n(.*?)```", (DEPLOY.parent / "docs/operations.md").read_text(), re.DOTALL)
    found, move, restore = (next(it for it in blocks if word in it) for word in ["init --data", "mv ", "cholla restore"])
    assert found in (DEPLOY / "cholla.service").read_text().replace("#   ", "")
    # The folders above tmp_path are closed to other users.
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        machines = UnitMachines(Path(directory))
        first = machines.roots[0]
        machines.as_root(first, found)
        settings = (first / "etc/cholla").stat()
        assert (settings.st_uid, settings.st_mode & 0o777) == (0, 0o700)
        with machines.serving():
            fit = machines.new_fit(machines.upload(sites(100)))
            saved = machines.evaluate(fit, POINT)
            printed("backup", f"{directory}/backup", "--server", machines.urls[0], env={"CHOLLA_TOKEN": machines.token})
        for root in machines.roots:
            machines.as_root(root, move)
        machines.as_root(first, re.sub(r"/backups/\S+", f"{directory}/backup", restore))
        with machines.serving():
            assert saved["state"] == "saved" and history(machines, fit, 2) == [saved]


def test_a_node_takes_the_cores_of_its_cgroup(tmp_path):
    groups = [line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines()]
    own = next((path for _, names, path in groups if "cpu" in names.split(",")), None)
    if own is None or not os.access(f"/sys/fs/cgroup/cpu{own}", os.W_OK):
        pytest.skip("needs the right to make a cpu cgroup of version 1")
    group = Path(f"/sys/fs/cgroup/cpu{own}") / f"cholla-test-{os.getpid()}"
    group.mkdir()
    try:
        (group / "cpu.cfs_quota_us").write_text((group / "cpu.cfs_period_us").read_text())
        with lone_node(tmp_path, wrapper=["sh", "-c", f'echo $$ >{group}/cgroup.procs && exec "$@"', "sh"]) as node:
            assert node["threads"] == 1
    finally:
        group.rmdir()


@pytest.mark.parametrize("file", ["memory.max", "memory/memory.limit_in_bytes"])
def test_a_node_keeps_within_the_memory_of_its_cgroup(tmp_path, file):
    """The limit is shown to the node in a mount namespace of its own. No kernel enforces it, so the peak is checked."""
    controller = "::" if file == "memory.max" else ":memory:"
    if controller not in Path("/proc/self/cgroup").read_text() or subprocess.run(["unshare", "-m", "true"]).returncode:
        pytest.skip("needs this version of cgroups, and the right to make a mount namespace")
    limit = 512 << 20
    show = f'mount -t tmpfs none /sys/fs/cgroup && mkdir /sys/fs/cgroup/memory && echo {limit} >/sys/fs/cgroup/{file}'
    with lone_node(tmp_path, "--threads", "2", wrapper=["unshare", "-m", "sh", "-c", show + ' && exec "$@"', "sh"]) as node:

        def loglik(n):
            (tmp_path / "data.csv").write_bytes(sites(n))
            command = ["loglik", tmp_path / "data.csv", *FLAGS, "--precision=double", "--server", node["url"], "--json"]
            return json.loads(cholla(*command, env=KEYS).stdout)

        assert loglik(12_000)["error"]["code"] == "too_large"
        assert loglik(4_000)["report"]["peak_rss_bytes"] < limit


def test_the_later_of_two_flags_counts(tmp_path):
    """The unit puts an operator's FLAGS after its own."""
    with lone_node(tmp_path, "--threads", "1", "--threads", "3") as node:
        assert node["threads"] == 3
