"""Python refuses a new level of a term such as `C(height // 100)` by turning a warning into an error. But all threads share the filters of
warnings. If another leaves `warnings.catch_warnings` meanwhile, as every prediction does, the level is taken for the first. That breaks P22.
"""

import sys
import warnings

import cholla
from _maps_common import PARAMETERS, Findings, accept_refusals, node, sites, survey, unless_refused
from verdict import verdict

accept_refusals("not among its levels")


def as_another_thread(frame, event, _):
    """Puts the former filters back at the worst moment."""
    if event == "call" and frame.f_code.co_name == "encode_contrasts":
        warnings.simplefilter("ignore")
        moments.append(frame.f_code.co_name)


findings, moments = Findings(), []
with node():
    model = cholla.Model(survey().assign(height=range(300)), "value ~ C(height // 100)")
    predict = lambda height: unless_refused(lambda: model.predict(PARAMETERS, sites(2, 2).assign(height=[150, height])))
    findings.refusal("alone", predict(900))
    sys.setprofile(as_another_thread)
    assert predict(250) and moments
    findings.refusal("beside another thread", predict(900))
    sys.setprofile(None)
verdict(findings.is_bug, findings.seen)
