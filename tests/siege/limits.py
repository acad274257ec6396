"""The limits that the nodes must keep: of memory, which the kernel enforces where it may, and of the disks."""

import contextlib
import os
from pathlib import Path


def kibibytes(pid, field):
    line = next(line for line in Path(f"/proc/{pid}/status").read_text().splitlines() if line.startswith(field))
    return int(line.split()[1])


@contextlib.contextmanager
def memory_limit(pid, limit):
    """Puts a process in a cgroup of its own, below ours. Yields False if this machine does not let us make one."""
    groups = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
    if "memory" in groups:
        parent, files = Path("/sys/fs/cgroup/memory" + groups["memory"]), ["memory.limit_in_bytes", "memory.swappiness"]
    else:
        parent, files = Path("/sys/fs/cgroup" + groups.get("", "")), ["memory.max", "memory.swap.max"]
    group = parent / f"cholla-siege-{pid}"
    try:
        group.mkdir()
        # What the process has already stays charged to its former cgroup.
        (group / files[0]).write_text(str(limit - 1024 * kibibytes(pid, "RssAnon")))
        (group / files[1]).write_text("0")
        (group / "cgroup.procs").write_text(str(pid))
        is_enforced = True
    except OSError:
        is_enforced = False
    try:
        yield is_enforced
    finally:
        with contextlib.suppress(OSError):
            (parent / "cgroup.procs").write_text(str(pid))
        with contextlib.suppress(OSError):
            group.rmdir()


def bytes_of_datasets(node):
    """What a node's datasets take of its disk, with the files that have no name but are still open."""
    folder, sizes = Path(node["data"], "datasets").resolve(), {}
    # A voter keeps its note of the history even when it has no dataset.
    paths = [path for path in folder.glob("*") if path.name != "history.txt"]
    with contextlib.suppress(OSError):
        for descriptor in Path(f"/proc/{node['pid']}/fd").iterdir():
            with contextlib.suppress(OSError):
                paths += [descriptor] * os.readlink(descriptor).startswith(str(folder) + "/")
    for path in paths:
        with contextlib.suppress(OSError):
            status = path.stat()
            sizes[status.st_ino] = status.st_size
    return sum(sizes.values())
