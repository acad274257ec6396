"""A deleted dataset's file stays for good in an older copy of a node's folder that is put back, once the cluster has forgotten it.

The record forgets deleted datasets when there are a thousand, and a node erases only files that the record condemns.
A right program erases that file, as it does one that was deleted just now. See journal/bugs/deleted-datasets-stay-in-the-ledger.md.
"""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from _storage_nodes import Nodes, patiently
from cluster import Refused, wait_until
from samples import sites
from verdict import verdict

FORGOTTEN, RECENT = sites(50), sites(60)


def has(folder, csv):
    return any(patiently(file.read_bytes, 0) == csv for file in folder.glob("datasets/*"))


def upload_and_delete(csv):
    nodes.request("DELETE", path := f"/v1/datasets/{nodes.upload(csv)}")
    return path


with Nodes(2, seeds=2, flags=["--failure-timeout=1"]) as nodes:
    nodes.found()
    time.sleep(3)
    first, second = (f"/v1/datasets/{nodes.upload(csv)}" for csv in (FORGOTTEN, RECENT))
    nodes.processes[1].send_signal(signal.SIGSTOP)
    old_disk = shutil.copytree(nodes.data(1), nodes.directory / "old-disk")
    nodes.processes[1].send_signal(signal.SIGCONT)
    assert has(old_disk, FORGOTTEN) and has(old_disk, RECENT)

    nodes.request("DELETE", first)
    with ThreadPoolExecutor(12) as pool:
        list(pool.map(upload_and_delete, (b"x,y,value\n0,0,%d\n" % number for number in range(1000))))
    wait_until(lambda: isinstance(patiently(lambda: nodes.request("DELETE", first), 30), Refused), "the dataset to be forgotten")
    nodes.request("DELETE", second)

    nodes.kill(1)
    shutil.rmtree(nodes.data(1))
    old_disk.rename(nodes.data(1))
    nodes.restart(1)
    wait_until(lambda: not has(nodes.data(1), RECENT), "the node to erase what was deleted just now")
    time.sleep(3)
    stays = has(nodes.data(1), FORGOTTEN)

verdict(stays, f"the forgotten dataset's file is {'still there' if stays else 'gone'}")
