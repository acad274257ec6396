"""A node does not end at SIGINT if its log has stalled, and standard output goes to the same place (N28).

The Slurm job and systemd both send the two streams to one place. With a full queue, `tracing-appender`'s guard prints
a line to standard output when it is dropped, and waits there for ever. The node has stopped working by then, and takes
no further SIGINT or SIGTERM.

A right node ends within seconds, with status 0. So does one that cannot start, with status 1, though it cannot say why.
"""

import contextlib
import fcntl
import os
import signal
import subprocess
import tempfile

from cluster import BINARY, DIRECT, free_address, wait_until
from verdict import verdict

# More than the pipe and the queue of 4,096 entries hold.
REQUESTS, SECONDS = 6000, 60
# The manual's setting for a line about each request.
LOG = "info,openraft=off,cholla::http=debug"
ENVIRONMENT = os.environ | {"CHOLLA_TOKEN": "the-token-of-this-node-alone", "CHOLLA_LOG": LOG}


def is_ready(http):
    with contextlib.suppress(OSError), DIRECT.open(f"http://{http}/v1/ready", timeout=10):
        return True


def status_of(node):
    with contextlib.suppress(subprocess.TimeoutExpired):
        return node.wait(SECONDS)


def fails_into_a_full_pipe():
    _reader, writer = os.pipe()
    os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
    with tempfile.NamedTemporaryFile() as no_folder:
        command = [BINARY, "node", "--data", no_folder.name, "--listen", free_address(), "--http", free_address()]
        with subprocess.Popen(command, env=ENVIRONMENT, stderr=writer, stdout=writer) as node:
            status = status_of(node)
            node.kill()
            return status == 1


def ends(shares_the_pipe):
    http, (_reader, writer) = free_address(), os.pipe()
    with tempfile.TemporaryDirectory() as folder:
        command = [BINARY, "node", "--data", f"{folder}/node", "--listen", free_address(), "--http", http]
        command += ["--threads=1", "--memory=512MiB"]
        stdout = writer if shares_the_pipe else subprocess.DEVNULL
        node = subprocess.Popen(command, env=ENVIRONMENT, stderr=writer, stdout=stdout)
        try:
            wait_until(lambda: is_ready(http), "the node")
            assert all(is_ready(http) for _ in range(REQUESTS))
            node.send_signal(signal.SIGINT)
            return status_of(node) == 0
        finally:
            node.kill()
            node.wait()


assert ends(shares_the_pipe=False), "the control: only standard error has stalled"
seen = ends(shares_the_pipe=True), fails_into_a_full_pipe()
verdict(not all(seen), f"the node ended after SIGINT: {seen[0]}; after a failure to start: {seen[1]}")
