"""A plain fit of `network` to 2,100 stations at 40 times takes a node of 1,232 MiB to about 1,600, if the western half
had an outage.

Under a third of the pairs are gaps, as docs/network.md asks. The search for a starting point reserves 2.5 kB a row and
160 MiB a thread for its draft, whatever the gaps (crates/kronecker/src/draft.rs:23 and 40). An evaluation's forecast
has terms for the gaps and the square of their halo (algorithm.rs:121-126); the draft's has none, and nothing stops a
search that outgrows its reservation. That the gaps' systems are what grows is a guess. With one thread, a node of 591
MiB reached 761.

It breaks P68 ("A node's process never has more resident than --memory") and P69. A right program keeps within its
memory, or refuses the fit as `too_large`.
"""

from _large_panels import panel, peak_of_a_start
from verdict import verdict

MEMORY_MIB, OPTIONS = 1232, {"covariance": "network"}

usual = peak_of_a_start(panel(2100, 28), OPTIONS, MEMORY_MIB, 3, 30)
assert usual <= MEMORY_MIB
peak = peak_of_a_start(
    panel(2100, 40, lambda x, hour: (x < 0.55) & (8 < hour) & (hour < 32)), OPTIONS, MEMORY_MIB, 3, 60
)
verdict(
    peak > MEMORY_MIB,
    f"the node had {peak} MiB, and {usual} for as many rows without an outage; --memory is {MEMORY_MIB} MiB",
)
