"""`cholla restore b --dir b` adds a token, ports and a node's folder to the backup, which "is not changed".

A right program refuses any folder within the backup, by whatever name."""

from _storage_nodes import Nodes
from cluster import cholla
from samples import sites
from verdict import verdict

with Nodes(1, seeds=1) as nodes:
    nodes.found()
    nodes.upload(sites(30))
    backup, link = nodes.directory / "backup", nodes.directory / "link"
    assert nodes.command("backup", backup).returncode == 0
    link.symlink_to(backup)
    before = set(backup.rglob("*"))
    for target in ["--dir", backup], ["--dir", link / "new"], ["--data", backup / "new", "--token-file", link / "t"]:
        cholla("restore", backup, *target)
    added = sorted(path.name for path in set(backup.rglob("*")) - before)
    assert cholla("restore", backup, "--dir", nodes.directory / "backup-2").returncode == 0, "the control"
verdict(bool(added), f"restores have added {added} to their backup")
