"""The manual's machines `a`, `b` and `c`. Each has its own network, name, /etc, /var/lib and /usr/local/bin."""

import contextlib
import re
import shutil
import subprocess
from pathlib import Path

from cluster import BINARY

UNIT = (Path(__file__).parents[1] / "deploy/cholla.service").read_text().replace("\\\n", "")
ADDRESSES = {name: f"10.74.0.{nth}" for nth, name in enumerate("abc", 1)}
ETC = {
    "hosts": "127.0.0.1 localhost\n" + "".join(f"{address} {name}\n" for name, address in ADDRESSES.items()),
    "nsswitch.conf": "passwd: files\ngroup: files\nhosts: files\n",
    "passwd": "root:x:0:0::/:/bin/sh\ncholla:x:54321:54321::/:/usr/sbin/nologin\n",
    "group": "root:x:0:\ncholla:x:54321:\n",
    "ssl/openssl.cnf": "",
}
BOOT = """
for folder in /etc /var/lib /usr/local/bin /run; do mkdir -p .$folder; mount --bind .$folder $folder; done
hostname $0
ip link set lo up
read pid rest </proc/self/stat
echo $pid
while sleep 1000; do :; done
"""
# What systemd 249 does with the unit's lines. It has no %d.
SYSTEMCTL = """#!/bin/bash
case $1 in stop) signal={KillSignal};; restart) signal={RestartKillSignal};; esac
if [[ $signal ]]; then kill -s $signal $(</run/pid); flock /run/unit true; fi
[[ $1 == stop ]] && exit
export CREDENTIALS_DIRECTORY=/run/credentials
install -d -m 700 -o {User} /var/lib/{StateDirectory} $CREDENTIALS_DIRECTORY
for pair in {LoadCredential}; do install -m 400 -o {User} ${{pair#*:}} $CREDENTIALS_DIRECTORY/${{pair%:*}}; done
source {EnvironmentFile}
exec 9>/run/unit; flock 9; rm -f /run/pid
(setpriv --reuid={User} --regid={User} --clear-groups {ExecStart} & echo $! >/run/pid; wait $!; echo $? >/run/status) \\
    &>>node.log &
until [[ -s /run/pid ]]; do sleep 0.1; done
"""


def systemctl():
    lines = {"KillSignal": "SIGTERM"} | dict(re.findall(r"^(\w+)=(.*)", UNIT, re.MULTILINE))
    lines.setdefault("RestartKillSignal", lines["KillSignal"])
    lines["LoadCredential"] = " ".join(re.findall(r"^LoadCredential=(.*)", UNIT, re.MULTILINE))
    lines["ExecStart"] = lines["ExecStart"].replace("%S", "/var/lib").replace("%H", "$(hostname)")
    return SYSTEMCTL.format(**lines)


class Machine:
    """All its processes end with the first."""

    def __init__(self, root, stack):
        self.root = root
        for name, text in ETC.items():
            (root / "etc" / name).parent.mkdir(parents=True, exist_ok=True)
            (root / "etc" / name).write_text(text)
        command = ["unshare", "--mount", "--net", "--uts", "--pid", "--kill-child", "bash", "-ec", BOOT, root.name]
        self.first = stack.enter_context(subprocess.Popen(command, cwd=root, stdout=subprocess.PIPE))
        stack.callback(self.first.kill)
        self.pid = int(self.first.stdout.readline())
        shutil.copy(BINARY, root / "usr/local/bin/cholla")
        (root / "usr/local/bin/systemctl").write_text(systemctl())
        (root / "usr/local/bin/systemctl").chmod(0o755)

    def run(self, script):
        """As root. Returns what it prints."""
        enter = ["nsenter", f"--target={self.pid}", "--mount", "--net", "--uts", "--pid", "--wd"]
        variables = {"PATH": "/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"}
        command = [*enter, "bash", "-ec", script]
        return subprocess.run(command, env=variables, check=True, stdout=subprocess.PIPE, text=True, timeout=300).stdout


@contextlib.contextmanager
def machines(folder):
    with contextlib.ExitStack() as stack:
        a, b, c = (Machine(folder / name, stack) for name in ADDRESSES)
        a.run("ip link add eth0 type bridge")
        for other in b, c:
            link = f"to-{other.root.name}"
            pair = f"ip link add {link} netns {a.pid} type veth peer name eth0 netns {other.pid}"
            subprocess.run(["nsenter", f"--target={a.pid}", "--net", *pair.split()], check=True)
            a.run(f"ip link set {link} master eth0 up")
        for machine in a, b, c:
            machine.run(f"ip address add {ADDRESSES[machine.root.name]}/24 dev eth0; ip link set eth0 up")
        yield a, b, c
