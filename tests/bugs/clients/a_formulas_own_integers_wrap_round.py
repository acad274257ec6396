"""In a Python formula, integers that come from dates or categories wrap round, and most sums of truth values are an `or`."""

import cholla
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, node, survey, unless_refused
from verdict import verdict

accept_refusals("adds truth values", "its integers cannot hold", "loses digits")

rng, findings = np.random.default_rng(1), Findings(is_sound=False)
day = pd.Timestamp("2020-01-01") + pd.to_timedelta(rng.integers(0, 1000, 120), "D")
table = survey(120).assign(day=day, doy=day.day_of_year, grade=pd.Categorical(rng.integers(0, 15, 120)), wet=rng.random(120) > 0.5, u=rng.random(120))
doy, wet, u = table.doy * 1.0, table.wet * 1.0, table.u
terms = {
    "control": ("doy**4", doy**4),
    "control, truths": ("wet + (u > 0.3)", wet + (u > 0.3)),
    "a. dates": ("day.dt.day_of_year**4", doy**4),
    "a. codes": ("grade.cat.codes**2", (table.grade.cat.codes * 1.0) ** 2),
    "a. within a step that takes no doubles": ("doy.pipe(lambda it: (it & 511) ** 9 / 1e23)", doy**9),
    "a. a method": ("day.dt.day_of_year.pow(4)", doy**4),
    "a. a shift": ("np.left_shift(doy, 60) * 1.0", doy),
    "b. not": ("~wet + (u > 0.3)", 1 - wet + (u > 0.3)),
    "b. and": ("(wet & (doy > 90)) + (u > 0.3)", wet * (doy > 90) + (u > 0.3)),
    "b. between": ("doy.between(90, 270) + wet", doy.between(90, 270) + wet),
    "c. half precision": ("u * np.exp(wet)", u * np.exp(wet)),
}
with node():
    for what, (term, right) in terms.items():
        found = unless_refused(lambda: cholla.Model(table, f"value ~ I({term})").loglik(PARAMETERS))
        findings.loglik(f"{what}, {term}", found, Dense(table, design=np.column_stack([np.ones(120), right / right.max()])).loglik)
    for term in "day.dt.day_of_year**2", "(doy & 511) * 2 + 1", "wet ^ (u > 0.3)", "1 * wet + (u > 0.3)", "np.log(doy)", "doy.astype('int16') - 400":
        ready = table.assign(it=eval(term, {"np": np}, dict(table.items())) * 1.0)
        found = cholla.Model(table, f"value ~ I({term})").loglik(PARAMETERS)
        findings.loglik(f"sound, {term}", found, cholla.Model(ready, "value ~ it").loglik(PARAMETERS))
    early = cholla.Model(table[table.doy < 200], "value ~ I(day.dt.day_of_year**4)")
    findings.refusal("only at new sites", unless_refused(lambda: early.predict(PARAMETERS, table).mean))
verdict(findings.is_bug, findings.seen)
