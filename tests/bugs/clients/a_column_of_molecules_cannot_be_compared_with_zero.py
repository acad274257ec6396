"""A satellite's NO2 is about 1e16 molecules a square centimetre. `I(no2 == 0)` is refused as needing lost digits, in
Python and R, with advice to give it as text. No digit of it can matter, and 1503f7b6 answers.

Any `==` on a double from 2^53 on is refused, however far the other side is (arithmetic.py:68, digits.R:8).
"""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, node, r, survey, unless_refused
from verdict import verdict

FORMULA = "value ~ I(no2 == 0) + I(no2 / 1e15)"

accept_refusals("lost")
shares, findings = np.r_[np.zeros(5), np.random.default_rng(0).random(85)], Findings()
right = Dense(survey(90), design=np.c_[np.ones(90), shares == 0, shares]).loglik
with node() as folder:
    for most in 8e15, 2e16:
        assert not findings.is_bug, findings.seen
        survey(90).assign(no2=most * shares).to_csv(folder / "sites.csv", index=False)
        found = unless_refused(lambda: cholla.Model(folder / "sites.csv", FORMULA).loglik(PARAMETERS))
        findings.loglik(f"Python, {most:g}", found, right)
        findings.loglik(f"R, {most:g}", r(folder, f'cholla_likelihood({FORMULA}, "sites.csv")(p)'), right)
verdict(findings.is_bug, findings.seen)
