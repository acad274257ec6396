"""Of three living nodes, two are a gang on 82,000 sites, and the link between them is cut as they begin to
order the dataset.

Its records must go through the third node. The evaluation is saved while the link is still cut.
"""

import time

from _cut_gang import cutter
from _numerics_common import outcome
from _runtime_scenes import FINAL
from verdict import verdict

with cutter() as evaluate:
    control, quick = evaluate(3, lambda _: True, 300)
    assert control["state"] == "saved", control
    time.sleep(10)
    ended, seconds = evaluate(2, lambda _: True, 300)

end = outcome(ended) if ended["state"] in FINAL else ended["state"]
verdict(
    ended["state"] != "saved" or seconds > 300,
    f"a gang of two, after {seconds} s: {end}; a gang of three was saved after {quick} s",
)
