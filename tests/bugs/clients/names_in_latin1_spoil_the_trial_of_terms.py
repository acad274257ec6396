"""R refuses new sites if a term looks numbers up in a vector whose names are not UTF-8, as read.csv() leaves those of a Latin-1 file.

A right client answers as it does without the names.
"""

import os

from _maps_common import Findings, node, r, sites, survey
from verdict import verdict

os.environ["LC_ALL"] = "C.UTF-8"
findings = Findings(is_sound=True)
READ = 'd <- read.csv("data.csv"); n <- read.csv("new.csv"); s <- read.csv("soils.csv"); clay <- setNames(s$clay, s$soil)'
with node() as folder:
    survey(90).assign(k=[1, 2, 3] * 30).to_csv(folder / "data.csv", index=False)
    sites(12, 2).assign(k=[1, 2, 3] * 4).to_csv(folder / "new.csv", index=False)
    for encoding in "utf-8", "latin-1":
        (folder / "soils.csv").write_text("soil,clay\nL\u00f6ss,20\nSand,3\nTon,60\n", encoding)
        found, right = (r(folder, f"{READ}; predict(cholla(value ~ {it}, d, fixed = p), n)$mean") for it in ("clay[k]", "unname(clay)[k]"))
        findings.means(encoding, found, right)
verdict(findings.is_bug, findings.seen)
