"""Five nodes are in zones of three, one and one, and each zone has a voter. One of the lone disks fills. Its vote goes
to the large zone, which then has two of three. When that zone is lost the cluster stays down, although both other
zones run and the full node still has most of its ledger's reserve.

It breaks N33 (among three zones none has half the voters) and P92 (a cluster in three zones outlives the loss of
any one, and goes on by itself). The status does name the zone as vital beforehand.

Cause: `avoiding` (crates/ledger/src/leader/voters.rs:89) passes over a full node whenever that costs no seat, even
if it costs a zone.

A right program still shows the saved result. The control loses the same zone, with no disk full.
"""

import contextlib
import subprocess
import time

from _operator_nodes import Site
from _storage2_disks import fill, isolate, run
from cluster import Refused, wait_until
from samples import point, sites
from verdict import verdict

# A long request with a long answer, which soon makes the ledger's file grow into its reserve.
PLACES = {"x": [nth / 4096 for nth in range(4096)], "y": [0.5] * 4096}
LONE = 3


def outcome(is_filled):
    with Site(5) as site, contextlib.ExitStack() as undo:
        site.data(LONE).mkdir()
        run("mount", "-t", "tmpfs", "-o", "size=64m,mode=700", "tmpfs", site.data(LONE))
        undo.callback(subprocess.run, ["umount", "--lazy", site.data(LONE)])
        site.more = [["--zone", zone] for zone in "aaabc"]
        site.found(*range(5))
        wait_until(lambda: site.status()["can_lose"]["zones"] == 1, "a voter in each zone")
        fit = site.call("POST", "/v1/fits", {"dataset": site.call("POST", "/v1/datasets", sites(100))["id"]})["id"]
        if is_filled:
            fill(site.data(LONE))
        for step in range(300):
            site.call("POST", f"/v1/fits/{fit}/evaluations", {"parameters": point(step), "predict": PLACES})
            assert site.ended(fit, step)["state"] == "saved"
            if not is_filled or "reserve" in site.log(LONE).read_text():
                break
        else:
            raise AssertionError("the ledger never needs its reserve")
        time.sleep(8)
        site.stop(0, 1, 2)
        try:
            return site.call("GET", f"/v1/fits/{fit}/evaluations/0", node=4, seconds=30)["state"]
        except (OSError, Refused):
            return site.readiness(4)


isolate()
assert outcome(False) == "saved"
seen = outcome(True)
verdict(seen != "saved", f"30 s after the loss of one zone of three, a result is '{seen}'; with no full disk, 'saved'")
