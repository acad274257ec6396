"""A code such as -9999 in the dataset of `predict_at` is taken for a covariate, and 99999 for a region's weight, with
no warning.

api.md (N59): without `?missing=none` such numbers "refuse the upload, or the request that uses their column". The same
dataset is refused as a fit's data, and the shell refuses it for `--at`. Only the doubts of the fit's own dataset are
looked at.
"""

import random

from _storage_nodes import Nodes
from cluster import Refused
from samples import POINT
from verdict import verdict

MEAN, REGIONS = {"covariates": ["height"]}, {"column": "town", "weights": "people"}


def upload(height=120, people=40):
    draw = random.Random(1)
    cells = [(draw.uniform(100, 200), draw.randrange(10, 90)) for _ in range(200)]
    cells[3] = height, people
    rows = [f"{draw.random()},{draw.random()},{draw.gauss(5, 1)},{h},{p},1\n" for h, p in cells]
    return nodes.upload("x,y,value,height,people,town\n" + "".join(rows))


def outcome(data, **fields):
    try:
        answer = nodes.evaluate(nodes.new_fit(data), POINT, **fields)
    except Refused as refusal:
        return refusal.code
    return answer["error"]["code"] if "error" in answer else answer["state"]


with Nodes(1, seeds=1) as nodes:
    nodes.found()
    sound = upload()
    assert outcome(sound, mean=MEAN, predict_at=sound, regions=REGIONS) == "saved", "the control"
    assert outcome(upload(height=-9999), mean=MEAN) == "invalid_input", "the upload has noticed the code"
    assert outcome(upload(people=99999), mean={"covariates": ["people"]}) == "invalid_input", "and this one"
    seen = [
        outcome(sound, mean=MEAN, predict_at=upload(height=-9999)),
        outcome(sound, predict_at=upload(people=99999), regions=REGIONS),
    ]
verdict("saved" in seen, f"maps at a height of -9999 and with a weight of 99999 are {seen}; right is invalid_input")
