"""Joint draws are refused if the matrix is singular in double, though double-double answers the same new sites.

A right program draws them.
"""

from _numerics_common import evaluate, one_node
from _smooth_field import DATA, NEW, point
from verdict import verdict

with one_node() as cluster:
    plain, answer = (
        evaluate(cluster, DATA, point(0) | {"range": 10}, predict=NEW.to_dict("list"), **it)
        for it in ({}, {"draws": 2})
    )

assert plain["state"] == "saved", plain
verdict(answer["state"] != "saved", f"the refusal: {answer.get('error')}")
