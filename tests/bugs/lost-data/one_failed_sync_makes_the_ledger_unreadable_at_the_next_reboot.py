"""After one failed sync a node goes on acknowledging results on a ledger that is not on its disk. At the next reboot,
however much later and however orderly, the whole file fails its checksums, and every result is gone: also those from
before the fault.

The fault is an ordinary one. The disks are ext4 on a thin-provisioned pool, which is full for a moment. Any write error
of the device does the same. Linux then reports the error to one `fdatasync`, marks the pages clean, and keeps them in
its cache.

The store closes, and 4 s later the node opens the file again (crates/ledger/src/seat/mod.rs). `CheckedFile::open`
(crates/ledger/src/disk/checked.rs) reads it through the cache, so the failed transaction passes its checksums, and redb
builds on it. Those of its pages that no later transaction replaces are never written again. Later syncs succeed.

A cluster of one then refuses to start. Voters that share the pool, as virtual machines do, all fail in the same
transaction. They say that they can lose a node, and after a restart of their machines two or all three ledgers are
damaged. With two the cluster waits for `cholla recover`. With three no log is left to recover from.

It breaks P44 and P45 (what is acknowledged is on the disks, and survives a loss of power on all), B5 and N31. A right
program reads the file from the disk after a failed write, as `Disk::inspect` does for datasets with `uncache`, or
writes it anew. It then still has every acknowledged result after the reboot."""

import contextlib
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count

from _storage2_disks import Ext4, fill, free, isolate, run
from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import point, sites
from verdict import verdict

LISTED = {"x": [step / 4000 for step in range(4000)], "y": [0.5] * 4000}
MKFS = ["-J", "size=4", "-E", "nodiscard,lazy_journal_init=0,lazy_itable_init=0"]
# The file system's own tables and its journal lie here. They are provisioned, so only writes of data fail.
METADATA = 13 << 20
TRIES = 2


def thin_disks(nodes, stack, pool):
    pool.mkdir()
    run("mount", "-t", "tmpfs", "-o", f"size={64 * nodes.seeds}m", "tmpfs", pool)
    stack.callback(subprocess.run, ["umount", "--lazy", pool])
    disks = [Ext4(stack, nodes.data(node), pool / f"{node}.image", 128, MKFS) for node in range(nodes.seeds)]
    for disk in disks:
        with disk.image.open("r+b") as image:
            os.posix_fallocate(image.fileno(), 0, METADATA)
    stack.callback(lambda: nodes.kill(*nodes.processes))
    return disks


def scene(size, pool_fills):
    """Counts the acknowledged results, those that are there after a reboot, and the damaged ledgers."""
    with Nodes(size, seeds=size) as nodes, contextlib.ExitStack() as stack, ThreadPoolExecutor(8) as analysts:
        pool, everyone, steps = nodes.directory / "pool", range(size), count()
        disks = thin_disks(nodes, stack, pool)
        nodes.found()
        fit = nodes.new_fit(nodes.upload(sites(30)))
        saved = [nodes.evaluate(fit, point(next(steps))) for _ in range(3)]

        def batch():
            def predict(step):
                return patiently(lambda: nodes.evaluate(fit, point(step), key=str(step), predict=LISTED), 60)

            return [analysts.submit(predict, next(steps)) for _ in range(8)]

        if pool_fills:
            fill(pool)
        work = batch()
        if pool_fills:

            def has_failed(node):
                return "cannot write the ledger's file" in nodes.log(node).read_text()

            with contextlib.suppress(TimeoutError):
                wait_until(lambda: all(map(has_failed, everyone)), "a failed sync on each node", 3)
            free(pool)
        saved += [it.result() for it in work]
        saved += [nodes.evaluate(fit, point(next(steps))) for _ in range(3)]
        assert all(isinstance(it, dict) and it["state"] == "saved" for it in saved), saved
        for node in everyone:
            nodes.await_ready(node)
        wait_until(lambda: nodes.status()["can_lose"]["nodes"] == size // 2, "a calm cluster")

        nodes.kill(*everyone, sent=signal.SIGINT)
        for disk in disks:
            disk.reboot()
        nodes.start(*everyone)
        time.sleep(3)
        damaged = sum((nodes.data(node) / "ledger.damaged").exists() for node in everyone)

        def read(it):
            return patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/{it['seq']}"), 0)

        is_up = nodes.state(fit, seconds=3 if damaged > size // 2 else 60) == "saved"
        return len(saved), sum(read(it) == it for it in saved) if is_up else 0, damaged


isolate()
seen = []
for size in (1, 3):
    acknowledged, left, damaged = scene(size, pool_fills=False)
    assert (left, damaged) == (acknowledged, 0), "the control, in which the pool has room, lost results"
    for _ in range(TRIES):
        acknowledged, left, damaged = scene(size, pool_fills=True)
        print(f"{size} nodes: {left} of {acknowledged} results are left, and {damaged} ledgers are damaged", flush=True)
        if left < acknowledged:
            seen.append(f"{damaged} of {size} ledgers are damaged and {left} of {acknowledged} saved results are left")
            break
verdict(bool(seen), f"after one failed sync and a later, orderly reboot, {'; '.join(seen) or 'every result is there'}")
