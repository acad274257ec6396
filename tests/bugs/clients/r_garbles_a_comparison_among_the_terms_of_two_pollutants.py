"""R pastes `:pollutant` to each term's text, so `(soil == "clay")` becomes `soil == "clay":pollutant`, and is refused
with "NA/NaN argument". One pollutant takes the term.

A right program fits it as it does within `I()`.
"""

from _maps_common import Findings, node, r, survey
from verdict import verdict

table, findings = survey(60).rename(columns={"value": "pm"}), Findings(is_sound=True)
with node() as folder:
    table.assign(co=table.pm**2, soil=["clay", "loam", "sand"] * 20).to_csv(folder / "data.csv", index=False)

    def loglik(term):
        point = "c(p, scale2 = 6, correlation = 0.5, nugget2 = 1)"
        return r(folder, f'cholla_likelihood(cbind(pm, co) ~ {term}, "data.csv")({point})')

    assert r(folder, 'cholla_likelihood(pm ~ (soil == "clay"), "data.csv")(p)') is not None
    findings.loglik("a bare comparison", loglik('(soil == "clay")'), loglik('I(soil == "clay")')[0])
verdict(findings.is_bug, findings.seen)
