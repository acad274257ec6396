"""A screening flags hundreds of sound rows, or is refused, if some sensors have over half of their rows set aside
(P112, N81).

That is the next step after a first screening: models.md says to set a row aside by a huge known noise, and maps.md to
go again without the faults. Here 36 sound sensors measure for 24 days, and the first 14 days of six of them have a
noise of 1e30. The screening then flags a large part of the *other* rows, and advises to "drop the flagged rows". With
twelve such sensors it ends as `inaccurate`: "the covariance matrix is too ill-conditioned". Under `network` it says
that the intercept is collinear. A noise of 1e6 gives false flags too.

Cause: `modes` (crates/queries/src/screening/stretches.rs:54) gives each sensor the *median* noise of its rows. If that
is 1e30, so is the noise of all its rows in the variance of the whole sensor (`of_ends`), while its sum of `x` is that
of its sound rows. Its score is then about 1e15, and the search takes huge shifts off its values.

A right program flags nothing, as it does in the control, where those rows are deleted.
"""

from _maps_common import node
from _screened_network import POINT, network, screened
from dense_options import Dense
from verdict import verdict

FLAGS = "--effects", "none", "--noise", "noise"
random, table = network(1)
table["value"] = Dense(table).simulate(POINT, random, 10)

counts = []
with node() as folder:
    for sensors in (6, 12):
        table["noise"] = 1e30 * ((table["sensor"] < sensors) & (table["day"] < 14))
        assert screened(folder, table[table["noise"] == 0], POINT, *FLAGS).empty
        flagged = screened(folder, table, POINT, *FLAGS)
        counts.append("is refused" if flagged is None else f"flags {(flagged['noise'] == 0).sum()} sound rows")
verdict(
    counts != ["flags 0 sound rows"] * 2,
    f"with 14 days of six sensors set aside the screening {counts[0]}, and with twelve it {counts[1]}; with those "
    "rows deleted it flags none",
)
