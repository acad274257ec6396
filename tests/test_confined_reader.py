"""A node starts a process for each table. That must work wherever the node itself does."""

import json
import os
import shutil
import subprocess
import tempfile
import urllib.request
from contextlib import suppress
from pathlib import Path

import pytest
import sound_inputs
from cluster import BINARY, free_address, wait_until

TOKEN = "the-token-of-a-confined-node"
NOBODY = 65534
# What deploy/cholla.service does, but for its filters of system calls: no privileges, and one folder to write in.
CONFINEMENT = f"""
mount --bind data data && mount -o remount,bind,ro / && mount --bind -o ro /proc/sys /proc/sys &&
exec setpriv --reuid={NOBODY} --regid={NOBODY} --clear-groups --no-new-privs --bounding-set=-all "$@"
"""


def may_unshare():
    return os.geteuid() == 0 and subprocess.run(["unshare", "--mount", "true"], check=False).returncode == 0


@pytest.mark.skipif(not may_unshare(), reason="needs root")
def test_tables_are_read_without_privileges_and_after_the_program_is_replaced():
    def ask(path, body=None):
        request = urllib.request.Request(f"http://{address}/v1/{path}", body, {"Authorization": f"Bearer {TOKEN}"})
        with urllib.request.urlopen(request, timeout=600) as answer:
            return json.loads(answer.readline())

    def is_ready():
        assert node.poll() is None
        with suppress(OSError):
            return ask("ready")

    def rows():
        return {ask("tables", body)["rows"] for bodies in sound_inputs.TABLES.values() for body in bodies()}

    # One of the tables is two files.
    counts = {len(sound_inputs.ROWS), 2 * len(sound_inputs.ROWS)}
    with tempfile.TemporaryDirectory() as name:
        folder, address = Path(name), free_address()
        folder.chmod(0o755)
        (folder / "data").mkdir(0o700)
        os.chown(folder / "data", NOBODY, NOBODY)
        program = Path(shutil.copy(BINARY, folder / "cholla"))
        command = ["unshare", "--mount", "sh", "-c", CONFINEMENT, "sh", program, "node", "--data", folder / "data"]
        command += ["--threads", "1", "--listen", free_address(), "--http", address]
        with subprocess.Popen(command, cwd=folder, env=os.environ | {"CHOLLA_TOKEN": TOKEN}) as node:
            try:
                wait_until(is_ready, "the node", 300)
                assert rows() == counts
                (folder / "newer").write_text("another release")
                (folder / "newer").replace(program)
                assert rows() == counts
            finally:
                node.kill()
