"""The commands of docs/operations.md, as they stand there, on three machines that are namespaces of this one."""

import json
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from builds import another_build
from cluster import BINARY, as_flags
from manual_machines import machines
from samples import POINT, sites

MANUAL = (Path(__file__).parents[1] / "docs/operations.md").read_text()
SMALL = "--threads=1 --memory=512MiB"
LOGLIK = f"cholla loglik data.csv {' '.join(as_flags(POINT))} --json"


def block(words):
    """The manual's commands that have these words. Only the backup's folder is changed."""
    (found,) = (it for it in re.findall(r"```sh\n(.*?)```", MANUAL, re.DOTALL) if words in it)
    return re.sub(r"cholla-\d{4}\S+", "cholla-*", found).replace("/backups/", "backups/")


def copy_settings(first, others):
    for other in others:
        shutil.copytree(first.root / "etc/cholla", other.root / "etc/cholla", dirs_exist_ok=True)


def test_a_cluster_is_founded_backed_up_upgraded_and_restored_under_tls(tmp_path):
    if os.geteuid() or subprocess.run(["unshare", "-mnupf", "true"]).returncode:
        pytest.skip("needs root, with the right to make namespaces")
    check, upgrade = block("export CHOLLA_SERVER"), block("systemctl restart")
    access = "".join(re.findall(r"export .*\n", check))
    await_ready = upgrade.splitlines()[-1]
    with machines(tmp_path) as (a, b, c):
        a.run(block("cholla init --data"))
        (a.root / "etc/cholla/node.conf").write_text(f'SEEDS=a:7400,b:7400,c:7400\nFLAGS="{SMALL}"\n')
        copy_settings(a, [b, c])
        for step in "systemctl start cholla", await_ready:
            for machine in a, b, c:
                machine.run(step)
        a.run(check)
        (a.root / "data.csv").write_bytes(sites(200))
        fit = json.loads(a.run(access + "cholla fit data.csv --json"))["id"]
        export = f"cholla fits export {fit}"
        history, loglik = a.run(access + export), json.loads(a.run(access + LOGLIK))["loglik"]
        assert ",saved," in history
        a.run(access + "mkdir backups\n" + block("cholla backup"))

        later = another_build(BINARY, a.root / "node.log", tmp_path)
        for machine in a, b, c:
            (machine.root / "cholla").symlink_to(later)
            machine.run(upgrade)
            assert machine.run("cat /run/status") == "0\n"
        nodes = json.loads(b.run(access + "cholla status --json"))["nodes"]
        assert [node["build"][:8] for node in nodes] == ["upgraded"] * 3
        metrics = b.run(access + 'curl -fsS -H "Authorization: Bearer $CHOLLA_TOKEN" http://b:7401/metrics/cluster')
        assert "cholla_cluster_lost_nodes_total 0\n" in metrics
        assert b.run(access + export) == history

        for machine in a, b, c:
            machine.run("systemctl stop cholla\n" + block("mktemp"))
        # These nodes run without the unit, for which the manual says to leave out `chown`.
        a.run(re.sub("chown .*", "", block("cholla restore")))
        a.run("cd /etc/cholla\n" + block("openssl req"))
        copy_settings(a, [b, c])
        tls = "--tls-cert /etc/cholla/cert.pem --tls-key /etc/cholla/key.pem"
        for machine in a, b, c:
            machine.run(f"{block('--seeds a:7400').strip()} {tls} {SMALL} &>>node.log & echo $! >/run/pid")
        access = access.replace("http:", "https:") + "export SSL_CERT_FILE=/etc/cholla/cert.pem\n"
        for machine in a, b, c:
            machine.run(access + await_ready.replace("http:", "https:"))
        c.run(access + block("--inherit"))
        c.run(access + "mkdir backups\n" + block("cholla backup"))
        a.run("kill -KILL $(</run/pid)")
        assert c.run(access + export) == history
        assert json.loads(a.run(access + LOGLIK))["loglik"] == loglik
