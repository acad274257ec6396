"""`cholla restore --dir` keeps a key and a token that it finds in that folder (P53 and P96).

An operator who runs nodes by hand keeps their folders beside the cluster's key and token, and may name that folder to
try a backup out. A restore that is refused leaves both files where they were.
"""

import tempfile
from pathlib import Path

from cluster import Cluster, cholla, free_address
from samples import sites
from verdict import verdict


def files_lost(home, backup, *target):
    """Founds a cluster in `home`, runs the restore, and counts which of its key and token are gone."""
    secrets, voters = [home / "secret", home / "token"], ",".join(free_address() for _ in range(3))
    files = ["--secret-file", secrets[0], "--token-file", secrets[1]]
    founded = cholla("init", "--data", home / "data", "--voters", voters, *files)
    assert founded.returncode == 0, founded.stderr
    before = {file.read_bytes() for file in secrets}
    restored = cholla("restore", backup, *target)
    places = home.rglob("*") if restored.returncode == 0 else secrets
    return len(before - {file.read_bytes() for file in places if file.is_file()})


with tempfile.TemporaryDirectory() as folder:
    backup, control, tried, mistyped = (Path(folder, it) for it in ("backup", "control", "tried", "mistyped"))
    with Cluster(1, Path(folder, "source")) as cluster:
        cluster.upload(sites(100))
        server = {"CHOLLA_SERVER": cluster.urls[0], "CHOLLA_TOKEN": cluster.token}
        assert cholla("backup", backup, env=server).returncode == 0
    assert files_lost(control, backup, "--data", control / "trial", "--token-file", control / "token") == 0
    lost = [files_lost(tried, backup, "--dir", tried, "--nodes", 3)]
    lost.append(files_lost(mistyped, f"{backup}s", "--dir", mistyped))

verdict(any(lost), f"of a key and a token, a restore erased {lost[0]}, and one that was refused {lost[1]}")
