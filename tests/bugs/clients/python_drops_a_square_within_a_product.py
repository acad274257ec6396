"""Between terms, `h*w*h` and `h*(h)` lose their square, as `h*h` would. They are refused."""

import cholla
import numpy as np
from _maps_common import Findings, accept_refusals, node, survey, unless_refused
from verdict import verdict

accept_refusals("is no arithmetic")


def model(terms):
    return unless_refused(lambda: cholla.Model(table, f"value ~ {terms}"))


findings, table = Findings(), survey(60).assign(h=np.arange(60) % 7, w=np.arange(60) % 11)
with node():
    assert all(map(model, ["h*w", "h + h:w", "(h + w)**2", "h*w - h", "h:w + w"]))
    for terms in "h*w*h", "h*(h)", "(h*w):h":
        findings.refusal(terms, model(terms))
verdict(findings.is_bug, findings.seen)
