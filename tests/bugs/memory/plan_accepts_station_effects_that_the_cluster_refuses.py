"""`cholla plan` says that 100 stations of 2,000 rows, with an effect for each, fit one node, which then refuses them as
`too_large`.

The refusal comes from admission, before any factor is made: the node's peak is 80 MiB. Without the effects the two
agree. The plan builds its request without the marks, such as the column of `--effects`
(crates/cholla/src/cli/plan.rs:169). So it lacks the 424 bytes a row that admission adds for them
(crates/node/src/memory/sizes.rs:97-100). That is by reading.

It breaks P76 ("What `cholla plan` says will fit is admitted, and no more"). A right program admits what it plans for.
"""

import bisect
import tempfile
from pathlib import Path

from _large_panels import panel
from _security import PARAMETERS, Analyst
from cluster import Cluster, as_flags, printed
from verdict import verdict

SIZES = range(192, 2048, 16)


def at_the_least_memory(path, further, **options):
    """The least --memory in MiB that the plan accepts, with one step to spare, and the evaluation on such a node."""
    words = [
        "plan",
        path,
        *as_flags(PARAMETERS),
        *(f"--with={name}={value}" for name, value in further.items()),
        "--nodes=1",
    ]
    words += as_flags(options)
    least = bisect.bisect_left(SIZES, True, key=lambda size: printed(*words, f"--memory={size}MiB")["fits_in_memory"])
    with tempfile.TemporaryDirectory() as own, Cluster(1, own, flags=["--memory", f"{SIZES[least + 1]}MiB"]) as cluster:
        ann = Analyst(cluster, "ann")
        return SIZES[least + 1], ann.evaluate(
            ann.open_fit(path.read_bytes()), 90, parameters=PARAMETERS | further, **options
        )


with tempfile.TemporaryDirectory() as folder:
    header, *lines = panel(100, 2000).split()
    rows = [header + b",station", *(b"%s,%d" % (line, nth // 2000) for nth, line in enumerate(lines))]
    (path := Path(folder, "stations.csv")).write_bytes(b"\n".join(rows))
    assert at_the_least_memory(path, {})[1]["state"] == "saved"
    size, evaluation = at_the_least_memory(path, {"effect_variance": 0.3}, effects="station")

error = evaluation.get("error") or {}
verdict(
    evaluation["state"] != "saved",
    f"the plan accepts {size} MiB, and such a node says: {error.get('message', evaluation['state'])}",
)
