"""The files that the load and the nemesis write, and the judge reads."""

import json
import threading
import time
from pathlib import Path

_EPOCH = time.time() - time.monotonic()


def now():
    """Unix time that never steps, so the record's order is the real order."""
    return _EPOCH + time.monotonic()


class Log:
    """JSON lines, appended from any thread."""

    def __init__(self, path):
        self.file = Path(path).open("w", buffering=1)
        self.lock = threading.Lock()

    def write(self, **entry):
        with self.lock:
            self.file.write(json.dumps(entry) + "\n")


def read(path):
    with Path(path).open() as lines:
        return [json.loads(line) for line in lines if line.strip()]
