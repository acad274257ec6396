"""The R package, installed once for all tests."""

import fcntl
import hashlib
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]


def r_library() -> str:
    """A library with the package as its sources now are. It is named by their hash, so it is never stale."""
    source, digest = ROOT / "clients/r", hashlib.sha256()
    for path in sorted(filter(Path.is_file, source.rglob("*"))):
        digest.update(path.name.encode() + path.read_bytes())
    library = ROOT / "target/r-libraries" / digest.hexdigest()[:16]
    library.mkdir(parents=True, exist_ok=True)
    with open(library / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (library / "installed").exists():
            command = ["R", "CMD", "INSTALL", "--no-lock", f"--library={library}", str(source)]
            done = subprocess.run(command, capture_output=True, text=True)
            assert done.returncode == 0, done.stderr
            (library / "installed").touch()
    return str(library)
