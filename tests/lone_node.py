"""One node started by hand as an operator or a scheduler would, and not by `cholla up`."""

import contextlib
import json
import os
import subprocess

from cluster import BINARY, free_address, wait_until

KEYS = {"CHOLLA_SECRET": "the-secret-of-a-lone-node", "CHOLLA_TOKEN": "the-token-of-a-lone-node"}


@contextlib.contextmanager
def lone_node(folder, *flags, wrapper=()):
    """Yields the first line of the node's log, which says how it has set itself up."""
    log = folder / "node.log"
    command = [*wrapper, BINARY, "node", "--data", folder / "data", "--log-json", *flags]
    command += ["--listen", free_address(), "--http", free_address()]
    with open(log, "w") as output, subprocess.Popen(command, stderr=output, env=os.environ | KEYS) as node:
        try:
            wait_until(lambda: "\n" in log.read_text(), "the node's first words")
            yield json.loads(log.read_text().splitlines()[0])["fields"]
        finally:
            node.kill()
