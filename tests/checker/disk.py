"""A node's disk, and the ways in which it can fail."""

import contextlib
import fcntl
import itertools
import os
import shutil
import struct
import subprocess

SIZE = 1 << 30
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2


class Disk:
    """A folder. After `mount` it is a file system of its own, which can fill up and lose power."""

    def __init__(self, root):
        self.root, self.data = root, root / "data"
        self.image, self.backup = root.with_suffix(".image"), root.with_suffix(".backup")
        self.is_mounted, self.archives = False, itertools.count()
        root.mkdir(parents=True)

    def mount(self):
        with self.image.open("wb") as image:
            image.truncate(SIZE)
        if shutil.which("mkfs.ext4") and subprocess.run(["mkfs.ext4", "-q", self.image]).returncode == 0:
            self.is_mounted = self._attach().returncode == 0

    def _attach(self):
        # Rare commits, so that little reaches the image unless the node syncs it.
        return subprocess.run(["mount", "-o", "loop,commit=300", self.image, self.root])

    def cut_power(self):
        """Drops every write that was not synced."""
        handle = os.open(self.root, os.O_RDONLY)
        fcntl.ioctl(handle, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(handle)

    def restore_power(self):
        subprocess.run(["umount", self.root], check=True)
        self._attach().check_returncode()

    def wipe(self):
        shutil.rmtree(self.data, ignore_errors=True)
        self._settle()

    def back_up(self):
        shutil.rmtree(self.backup, ignore_errors=True)
        shutil.copytree(self.data, self.backup)

    def archive(self):
        """A copy that no later one replaces."""
        return shutil.copytree(self.data, self.root.with_suffix(f".archive-{next(self.archives)}"))

    def go_back(self, copy=None):
        self.wipe()
        shutil.copytree(copy or self.backup, self.data)
        self._settle()

    def snapshot(self):
        """Copies the blocks beneath the file system, as a hypervisor would."""
        with self.frozen():
            subprocess.run(["cp", "--sparse=always", self.image, self.root.with_suffix(".snapshot")], check=True)

    @contextlib.contextmanager
    def frozen(self):
        """Every write waits."""
        subprocess.run(["fsfreeze", "--freeze", self.root], check=True)
        try:
            yield
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", self.root], check=True)

    def roll_back(self):
        """Unlike `go_back`, leaves no trace: inodes and times are as they were."""
        subprocess.run(["umount", self.root], check=True)
        self.root.with_suffix(".snapshot").replace(self.image)
        self._attach().check_returncode()

    def _settle(self):
        """Our own tampering must not be undone by a later loss of power."""
        if self.is_mounted:
            subprocess.run(["sync", "--file-system", self.root], check=True)

    def tear(self, rng):
        """Cuts the end off the file that was written last."""
        files = [path for path in self.data.rglob("*") if path.is_file()]
        newest = max(files, key=lambda path: path.stat().st_mtime_ns)
        os.truncate(newest, max(0, newest.stat().st_size - rng.randrange(1, 9000)))

    def fill(self):
        with (self.root / "ballast").open("ab") as ballast:
            for step in (1 << 26, 1 << 20, 1 << 12):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(ballast.fileno(), os.fstat(ballast.fileno()).st_size, step)

    def free(self):
        (self.root / "ballast").unlink()
        self._settle()
