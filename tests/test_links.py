"""A cut link between two living nodes costs only time."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from cluster import BINARY


@pytest.mark.parametrize("method", ["cholesky", "multiscale"])
def test_gangs_go_round_cut_links_and_are_never_refused(tmp_path, method):
    command = [sys.executable, Path(__file__).with_name("silent_links.py"), "--method", method, "--out", tmp_path]
    environment = os.environ | {"CHOLLA_BIN": str(Path(BINARY).resolve())}
    done = subprocess.run(command, capture_output=True, text=True, env=environment)
    assert done.returncode == 0, done.stdout + done.stderr
    if "SKIPPED" in done.stdout:
        pytest.skip("cutting links needs root, namespaces, ip and nft")
