"""R takes a grouping bar for a logical or.

`effects = ~ 1 | station` put all rows in one group, and so did `nugget_by` and `replicate`. `effects = ~ a + b`
meant their combinations. That broke P97.

Cause: the bar was worked out as R's "or", and a sum was joined for effects as it is for replicates.

A right program has the likelihood of the groups that are named, or refuses the bar.
"""

import numpy as np
from _maps_common import PARAMETERS, Findings, accept_refusals, agrees, covariance, node, r, survey
from verdict import verdict


def loglik(matrix):
    white = np.linalg.solve(lower := np.linalg.cholesky(matrix), np.c_[np.ones(len(table)), table.value])
    squares = np.linalg.lstsq(white[:, :1], white[:, 1], rcond=None)[1][0]
    return -(len(table) * np.log(2 * np.pi) + squares) / 2 - np.log(np.diag(lower)).sum()


accept_refusals("|")
random = np.random.default_rng(2)
table = survey(200).assign(
    station=random.integers(101, 121, 200), kind=random.integers(1, 3, 200), day=random.integers(1, 4, 200)
)
table["value"] += random.normal(0, 0.2, 121)[table.station] + random.normal(0, 0.5, 200) * (table.kind == 2)
field, nugget = covariance(table, table, PARAMETERS), PARAMETERS["nugget"] * np.eye(200)
alike = {name: np.equal.outer(*[table[name].to_numpy()] * 2) for name in ("station", "day")}

findings = Findings(is_sound=False)
with node() as folder:
    table.to_csv(folder / "data.csv", index=False)

    def fitted(option, groups, parameter):
        """The log-likelihood, and the estimate of the one parameter that is free."""
        code = f"""fit <- suppressWarnings(cholla(value ~ 1, read.csv("data.csv"), {option} = ~ {groups}, fixed = p))
        c(fit$loglik, sum(fit$parameters[names(fit$parameters) == "{parameter}"]))"""
        return r(folder, code)

    for option, column, parameter, matrix in [
        ("effects", "station", "effect_variance", lambda it: field + nugget + it * alike["station"]),
        (
            "nugget_by",
            "kind",
            "nugget2",
            lambda it: field + np.diag(np.where(table.kind == 2, it, PARAMETERS["nugget"])),
        ),
        ("replicate", "day", "", lambda _: field * alike["day"] + nugget),
    ]:
        control, estimate = fitted(option, column, parameter)
        assert agrees(control, right := loglik(matrix(estimate)))
        found = fitted(option, f"1 | {column}", parameter)
        findings.loglik(f"{option} = ~ 1 | {column}", None if found is None else found[0], right)
verdict(findings.is_bug, findings.seen)
