"""How a case ends. Any other exit status means that it could not be tried, which is not a pass."""

import os
import shutil
import subprocess
import sys

SHOWN, UNSUITED = 3, 77


def verdict(is_bug, seen):
    """Ends the script. `seen` is one line: what was got, beside what is right."""
    print(("BUG: " if is_bug else "right: ") + seen, flush=True)
    sys.exit(SHOWN if is_bug else 0)


def needs(*programs, root=False, gibibytes=0):
    """Skips the case on a machine that lacks one of these. Call it before anything is set up."""
    lacking = [program for program in programs if not shutil.which(program)]
    if root and (os.geteuid() or subprocess.run(["unshare", "-mn", "true"], capture_output=True).returncode):
        lacking.append("root, with the right to make namespaces")
    if os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") < gibibytes << 30:
        lacking.append(f"{gibibytes} GiB of memory")
    if lacking:
        print("needs " + " and ".join(lacking), flush=True)
        sys.exit(UNSUITED)
