"""Under `spelling ignore`, terms of several columns whose parts cut a label up, fold its case, or hand it on. Where the
first rows have capitals, some were wrong in silence and some were refused (N59).

A right program gives the means of the clean file, in either order of the rows.
"""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Findings, accept_refusals, node, r, sites, survey, unless_refused
from verdict import verdict

TERMS = {
    'kind + " " + season == "rural winter"': 'paste(kind, season) == "rural winter"',
    'kind.str.startswith("rur") | season.str.startswith("win")': 'startsWith(kind, "rur") | startsWith(season, "win")',
    '(h > 0.8) | (kind == "Rural") | (kind == "rural")': 'h > 0.8 | kind == "Rural" | kind == "rural"',
    '((kind.str[0] + season.str[0]).str.upper() == "UW") | (kind == "rural")': (
        'toupper(paste0(substr(kind, 1, 1), substr(season, 1, 1))) == "UW" | kind == "rural"'
    ),
    '(kind.str.lower() == before.str.lower()) | (kind == "rural")': (
        'tolower(kind) == tolower(before) | kind == "rural"'
    ),
    '(kind != before) & (kind != "road")': 'kind != before & kind != "road"',
}
KINDS, random = ["urban", "rural", "road"], np.random.default_rng(1)


def labelled(rows):
    levels = {"kind": KINDS, "before": KINDS, "season": ["winter", "summer"]}
    rows = rows.assign(**{name: random.choice(own, len(rows)) for name, own in levels.items()})
    return rows.assign(h=random.random(len(rows)), traffic=random.random(len(rows)))


clean, cells = labelled(survey(90)), labelled(sites(30, 2))
clean.loc[clean["kind"] == "rural", "traffic"] = 0
messy = clean.copy()
for name in "kind", "before", "season":
    messy.loc[:12, name] = messy.loc[:12, name].str.title()

accept_refusals("spel")
findings = Findings(is_sound=True)
with node() as folder:

    def in_python(rows, term):
        model = cholla.Model(rows, f"value ~ I(({term}) * traffic + h)", reading={"spelling": "ignore"})
        return model.predict(PARAMETERS, cells).mean

    cells.to_csv(folder / "cells.csv", index=False)
    messy.to_csv(folder / "data.csv", index=False)
    for term, of_r in TERMS.items():
        right = in_python(clean, term)
        for rows in messy, messy[::-1]:
            findings.means(term, unless_refused(lambda rows=rows, term=term: in_python(rows, term)), right)
        code = f"""f <- value ~ I(({of_r}) * traffic + h)
            predict(cholla(f, "data.csv", fixed = p, reading = list(spelling = "ignore")), "cells.csv")$mean"""
        findings.means(of_r, r(folder, code), right)
verdict(findings.is_bug, findings.seen)
