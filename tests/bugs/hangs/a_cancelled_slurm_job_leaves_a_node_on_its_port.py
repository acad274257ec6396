"""A shared Slurm job is ended by a plain `scancel`. No node may outlive it (N65, N66).

SIGTERM kills the shell around each node, which traps only INT, so under proctrack/linuxproc Slurm frees the machines.
But a node goes on trying to leave for 20 s, and keeps its port. The next job takes that machine for dead, and runs
without it. In the control the job is ended by SIGINT.
"""

import os
import socket
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

from cluster import BINARY, wait_until
from test_deploy import DEPLOY, MACHINES, SLURM_CONF, node_with_data
from verdict import needs, verdict

needs("slurmctld", "ip", root=True)

if sys.argv[1:] != ["inside"]:
    os.execvp("unshare", ["unshare", "--net", sys.executable, __file__, "inside"])
subprocess.run("ip link set lo up && ip address add 127.0.0.2/8 dev lo", shell=True, check=True)

with tempfile.TemporaryDirectory() as name, ExitStack() as stack:
    folder = Path(name)
    conf = SLURM_CONF.format(host=socket.gethostname().split(".")[0], folder=folder)
    (folder / "conf").write_text(conf)
    (folder / "cholla").symlink_to(BINARY)
    env = os.environ | {"SLURM_CONF": str(folder / "conf"), "PATH": f"{folder}:{os.environ['PATH']}"}

    def run(*command):
        return subprocess.run(command, env=env, cwd=folder, stdout=subprocess.PIPE, text=True).stdout

    def has_ended():
        return not run("squeue", "--noheader")

    for machine in MACHINES:
        (folder / machine).mkdir()
    for daemon in [["slurmctld", "-D"], *(["slurmd", "-D", "-N", machine] for machine in MACHINES)]:
        process = stack.enter_context(subprocess.Popen(daemon, env=env, stderr=subprocess.DEVNULL))
        stack.callback(process.terminate)
    # A job outlives the daemons, so it must be gone before they are.
    stack.callback(wait_until, has_ended, "the job to be cancelled")
    stack.callback(run, "scancel", "--name=cholla")
    wait_until(lambda: run("sinfo", "--noheader", "--format=%D %t").split() == ["3", "idle"], "idle machines")

    def left_after(job, *signal):
        def living():
            return [machine for machine in MACHINES if node_with_data(folder / f"cholla-{job}/{machine}")]

        run(
            "sbatch",
            "--nodes=3",
            "--export=ALL,CHOLLA_NODE_FLAGS=--threads=1 --memory=512MiB",
            DEPLOY / "cholla.sbatch",
        )
        said = folder / f"slurm-{job}.out"
        wait_until(lambda: said.exists() and "3 of 3 nodes" in said.read_text(), "the cluster", 90)
        run("scancel", *signal, job)
        wait_until(has_ended, "the job to end")
        left = living()
        wait_until(lambda: not living(), "its nodes to end")
        return left

    assert not left_after("1", "--signal=INT"), "the control"
    seen = left_after("2")

verdict(bool(seen), f"after the job had ended, nodes still ran on {seen}; right is none")
