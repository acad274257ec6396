"""A backup goes into an empty mount point, or through a link. A restore changes nothing in the backup, and one that is
refused leaves no copy of the data. Neither it nor a node erases another program's unfinished download.
"""

import os
import subprocess
import sys

from _storage_nodes import Nodes
from cluster import cholla
from samples import sites
from verdict import needs, verdict

needs("mount", root=True)
if "--isolated" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, __file__, "--isolated"])


def restore(backup, data, token):
    return cholla("restore", top / backup, "--data", top / data, "--token-file", top / token)


faults = []
with Nodes(3, seeds=3) as nodes:
    top = nodes.directory
    nodes.found()
    nodes.upload(sites(30))
    for name in "mounted", "target":
        (top / name).mkdir()
    (top / "link").symlink_to("target")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=755", "tmpfs", top / "mounted"], check=True)
    for name in "plain", "mounted", "link":
        if (made := nodes.command("backup", top / name)).returncode:
            faults.append(made.stderr.strip())
            continue
        open_to_others = {path.name: path.stat().st_mode & 0o077 for path in (top / name).iterdir()}
        assert set(open_to_others) == {"datasets", "ledger.redb"}
        assert not (top / name).stat().st_mode & 0o077 or not any(open_to_others.values())
        assert restore(name, f"from-{name}", f"token-{name}").returncode == 0
    subprocess.run(["umount", top / "mounted"], check=True)

    foreign = [folder / "datasets/survey.csv.part" for folder in (top / "plain", nodes.data(2))]
    for path in foreign:
        path.parent.mkdir(exist_ok=True)
        path.write_text("x,y")
    assert "exists" in restore("plain", "refused", "token-plain").stderr
    faults += [f"a refused restore left {path.name}" for path in (top / "refused").iterdir()]
    nodes.kill(2)
    nodes.restart(2)
    faults += [f"{path.relative_to(top)} was erased" for path in foreign if not path.exists()]

verdict(bool(faults), f"the faults are {faults}")
