"""With `--effects day`, a screening flags up to a third of a sound network, if some sensors miss the first day (P112,
P90).

A level that all sensors share on one day is the usual term for the weather. The data is drawn from that model, with 15%
gaps and no fault, and is screened with the true parameters. About one such network in five (4 of 18) gets tens to
hundreds of rows flagged, after all 64 rounds, with the advice to "drop the flagged rows". The others take ten times as
long as they need.

Cause: `modes` (crates/queries/src/screening/stretches.rs:42 and 58) takes each sensor's level from its *first row*, and
counts `effect_variance` as lasting (line 127). Sensors that begin on different days thus seem to have large lasting
effects of their own, so the variances of their stretches and wholes are far off. `monitors` in series.rs knows of
"labels that only follow each other, such as days".

A right program flags next to nothing. The control is the same networks with no gap on the first day.
"""

from _maps_common import node
from _screened_network import POINT, network, screened
from dense_options import Dense
from verdict import verdict

# The one of the first ten that shows it.
SEEDS, WITH_DAYS = (9,), POINT | {"effect_variance": 4}

counts = []
with node() as folder:
    for seed in SEEDS:
        random, table = network(seed)
        is_kept = random.random(len(table)) >= 0.15
        table["value"] = Dense(table, effects="day").simulate(WITH_DAYS, random, 10)
        assert len(screened(folder, table[is_kept | (table["day"] == 0)], WITH_DAYS, "--effects", "day")) <= 2
        counts.append((len(screened(folder, table[is_kept], WITH_DAYS, "--effects", "day")), is_kept.sum()))
verdict(
    any(count > 2 for count, _ in counts),
    "; ".join(f"{count} of {rows} sound rows are flagged" for count, rows in counts)
    + "; with the first day complete, none",
)
