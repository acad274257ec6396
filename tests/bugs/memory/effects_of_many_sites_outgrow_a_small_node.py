"""A gradient with the effects of 500 sites at 24 times does not fit in 4 GiB, though it has only 12,000 rows.

A right program needs little more than it does without the effects.
"""

import tempfile
from pathlib import Path

from cluster import as_flags, printed
from samples import POINT
from verdict import verdict

rows = [
    f"{site % 25 / 25},{site // 25 / 20},{hour},{site * hour % 7},{site}\n" for site in range(500) for hour in range(24)
]
with tempfile.TemporaryDirectory() as folder:
    (path := Path(folder, "panel.csv")).write_text("x,y,time,value,site\n" + "".join(rows))
    words = ["plan", path, *as_flags(POINT), "--covariance=spacetime", "--gradient", "--nodes=1", "--memory=4GiB"]
    assert printed(*words, "--with=time_range=3")["fits_in_memory"]
    plan = printed(*words, "--with=time_range=3,effect_variance=1", "--effects=site")
verdict(not plan["fits_in_memory"], str(plan))
