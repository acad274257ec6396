"""New sites have the data's numeric labels, but through single precision: long ids in a frame, 0.1 in a file with 15
or 9 digits, and 51.1234567 as pandas writes its single. They passed for new levels, and lost their effects in silence
(N59).

A right program matches or refuses them. Ids and Julian days that follow the data's are new, and must be accepted."""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Findings, accept_refusals, node, sites, survey, unless_refused
from verdict import verdict

parameters = PARAMETERS | {"effect_variance": 9.0}
table = survey(180)
table["value"] += np.resize([5, -5, 0], 180)

accept_refusals("how its number is written")
findings = Findings(is_sound=False)
with node() as folder:
    for labels in [0.1, 0.2, 0.3], [51.1234567, 52.1234567, 53.1234567], [360610135, 360810124, 360050133]:
        model = cholla.Model(table.assign(group=np.resize(labels, 180)), effects="group")
        cells = sites(3, 2).assign(group=labels)
        right, rounded = model.predict(parameters, cells).mean, cells.astype({"group": "float32"})
        forms = {"a frame": rounded}
        for digits in None, 9, 15:
            forms[f"{digits} digits"] = path = folder / f"{digits}.csv"
            spelt = rounded["group"].map(lambda it, digits=digits: f"{it:.{digits}g}") if digits else rounded["group"]
            rounded.assign(group=spelt).to_csv(path, index=False)
        for form, new in forms.items():
            found = unless_refused(lambda model=model, new=new: model.predict(parameters, new).mean)
            findings.means(f"{labels[0]} in {form}", found, right)
    for labels in 360610135 + np.arange(40), 2460000 + np.arange(40) / 24:
        model = cholla.Model(table.assign(group=np.resize(labels[:30], 180)), effects="group")
        found = unless_refused(
            lambda model=model, new=labels[30:]: model.predict(parameters, sites(10, 2).assign(group=new))
        )
        findings.note(found is None, f"those after {labels[29]} are {'refused' if found is None else 'new'}")
verdict(findings.is_bug, findings.seen)
