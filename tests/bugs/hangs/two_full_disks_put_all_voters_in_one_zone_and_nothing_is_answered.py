"""Five nodes are in zones of three, one and one. With three zones each holds every dataset, so the two lone disks are
the first to fill. Their votes then both go to the large zone. From then on the cluster answers nothing, though all
five nodes run and three have room: reads, the status and deletions all get "the cluster has no quorum". So nothing
can be deleted to end it either.

It breaks N108 (on full disks, reads, backups and deletions still work, and a refusal names the full disks) and N33
(among three zones none has half the voters).

Cause: `avoiding` (crates/ledger/src/leader/voters.rs:89) passes over full nodes whenever that costs no seat, even
if it costs a zone. `zones_required` (leader/zones.rs:38) still counts their zones, so `until_in_enough_zones` holds
every answer back for a second zone that is never sent the log.

A right program answers all three requests. The control has the same full disks, and all nodes in one zone.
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
FULL = (3, 4)


def outcome(zones):
    with Site(5) as site, contextlib.ExitStack() as undo:
        for node in FULL:
            site.data(node).mkdir()
            run("mount", "-t", "tmpfs", "-o", "size=64m,mode=700", "tmpfs", site.data(node))
            undo.callback(subprocess.run, ["umount", "--lazy", site.data(node)])
        site.more = [["--zone", zone] for zone in zones]
        site.found(*range(5))
        wait_until(lambda: not site.status()["can_lose"]["voters_are_moving"], "the voters")
        dataset = site.call("POST", "/v1/datasets", sites(100))["id"]
        spare = site.call("POST", "/v1/datasets", sites(101))["id"]
        fit = site.call("POST", "/v1/fits", {"dataset": dataset})["id"]
        for node in FULL:
            fill(site.data(node))
        with contextlib.suppress(OSError, Refused):
            for step in range(300):
                if all("reserve" in site.log(node).read_text() for node in FULL):
                    break
                site.call(
                    "POST", f"/v1/fits/{fit}/evaluations", {"parameters": point(step), "predict": PLACES}, seconds=0
                )
                site.call("GET", f"/v1/fits/{fit}/evaluations/{step}?wait=10", seconds=0)
        assert all("reserve" in site.log(node).read_text() for node in FULL)
        time.sleep(8)
        failures = []
        for method, path in (
            ("GET", f"/v1/fits/{fit}/evaluations/0"),
            ("GET", "/v1/status"),
            ("DELETE", f"/v1/datasets/{spare}"),
        ):
            try:
                site.call(method, path, seconds=15)
            except (OSError, Refused) as error:
                failures.append(f"{method} {path}: {error}")
        print(zones, failures, flush=True)
        return failures


isolate()
assert not outcome("aaaaa")
failures = outcome("aaabc")
verdict(
    bool(failures), f"with room on three nodes of five, {failures or 'all is answered'}; in one zone, all is answered"
)
