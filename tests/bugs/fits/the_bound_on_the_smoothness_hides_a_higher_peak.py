"""A fit of a grid ends on the least smoothness that the search tries, and the likelihood is a little higher beyond it.

The fit says that it is on that bound. A right program would have no higher point close by. This replays a case of the search among combinations.
"""

import subprocess
import sys

from verdict import needs, verdict

needs("R")
done = subprocess.run([sys.executable, "-m", "combinations", "--seed", "433138543", "--case", "2465"], capture_output=True, text=True)
assert "of 1 cases were wrong" in done.stdout, done.stderr
gains = [line.strip() for line in done.stdout.splitlines() if "a step in smoothness" in line]
verdict(bool(gains), "; ".join(gains) or "no step in the smoothness gains")
