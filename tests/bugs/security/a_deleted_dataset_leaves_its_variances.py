"""Deleting a dataset erases the variances that its large maps have kept (P51), also on a node that was down.

Those of another dataset stay. So do those of one that was only on loan, or the shell's next map could not use them.
"""

import maps
import regression
from _storage_nodes import Nodes, patiently
from cluster import as_flags, wait_until
from samples import sites
from verdict import verdict

with Nodes(3, seeds=3, memory="1GiB") as nodes:

    def kept():
        return set(nodes.directory.glob("node-*/variances/*"))

    def mapped(seed):
        dataset = nodes.upload(sites(20_000, seed))
        maps.run(nodes, nodes.new_fit(dataset), regression.PARAMETERS, regression.sites(60, 9), map_only=True)
        return dataset

    nodes.found()
    (lent := nodes.directory / "lent.csv").write_bytes(sites(20_000, 1))
    words = "predict", lent, *as_flags(regression.PARAMETERS), "--grid=8", "--out", nodes.directory / "map.csv"
    assert nodes.command(*words).returncode == 0
    mapped(2)
    others, files = kept(), set(nodes.directory.glob("node-*/datasets/*"))
    dataset = mapped(3)
    assert (len(others), len(kept())) == (6, 9), "the control"
    copies = {path for path in set(nodes.directory.glob("node-*/datasets/*")) - files if path.stat().st_size > 1e6}
    nodes.kill(2)
    assert isinstance(patiently(lambda: nodes.request("DELETE", f"/v1/datasets/{dataset}"), 60), dict)
    nodes.restart(2)
    wait_until(lambda: copies and not any(path.exists() for path in copies), "the sweeps")
    left = kept()
verdict(left != others, f"{len(left - others)} files of it are left, and {len(others - left)} of the others are gone")
