"""What a node takes of its machine, together with the processes that it has started."""

import contextlib
import os
import threading
from pathlib import Path


def kibibytes(pid, field):
    """A size from a process's status, or 0 if it has ended."""
    with contextlib.suppress(OSError, IndexError):
        return int(Path(f"/proc/{pid}/status").read_text().split(f"{field}:")[1].split()[0])
    return 0


def is_alive(pid):
    return kibibytes(pid, "VmRSS") > 0


def readers(pid):
    """Its children that read a table. One that has not got so far still shares its parent's memory."""
    found = []
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            children = (thread / "children").read_text().split()
            found += [int(child) for child in children if b"read-table" in Path(f"/proc/{child}/cmdline").read_bytes()]
    return found


class Watch:
    """Notes the most that a node of a cluster and its children have had resident together."""

    def __init__(self, cluster, node=0):
        self.pid, self.highest, self.of_children = cluster.nodes[node]["pid"], 0, 0
        self.stop = threading.Event()
        self.thread = threading.Thread(target=self.run, daemon=True)

    def run(self):
        while not self.stop.wait(0.005):
            of_children = sum(kibibytes(child, "RssAnon") for child in readers(self.pid))
            self.of_children = max(self.of_children, of_children)
            self.highest = max(self.highest, kibibytes(self.pid, "VmRSS") + of_children)

    def peak(self):
        """In MiB."""
        return max(self.highest, kibibytes(self.pid, "VmHWM")) >> 10

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.stop.set()
        self.thread.join()


def cpu_seconds(cluster, node=0):
    fields = Path(f"/proc/{cluster.nodes[node]['pid']}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
