"""data.md: "Python refuses [a formula] that would not mean what it reads as, such as `height ^ 2`". It refuses
`I(height ^ 2)`. But `value ~ height + height ^ 2`, `height ** 2` and `1 / height` are all fitted as `value ~
height`, without a word.

A right program refuses these, or fits what they read as.
"""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Dense, Findings, advised, agrees, node, survey
from verdict import verdict

table, findings = survey(120).assign(height=np.random.default_rng(1).uniform(1, 40, 120)), Findings(is_sound=True)
table["value"] += 0.002 * (table.height - 20) ** 2


def right(*powers):
    return Dense(table, design=np.power.outer(table.height.to_numpy(), [0, *powers])).loglik


def loglik(terms):
    return cholla.Model(table, f"value ~ {terms}").loglik(PARAMETERS)


def check(terms, remedy, *powers):
    findings.loglik(terms, advised(lambda: loglik(terms), "I()", lambda: loglik(remedy)), right(*powers))


with node():
    assert agrees(loglik("height + I(height ** 2)"), right(1, 2))
    check("height + height ^ 2", "height + I(height ** 2)", 1, 2)
    check("height ** 2", "I(height ** 2)", 2)
    check("height * height", "I(height * height)", 2)
    check("1 / height", "I(1 / height)", -1)
verdict(findings.is_bug, findings.seen)
