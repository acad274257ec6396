"""A panel of 2,400 stations is refused as `inaccurate` if those of one region all miss four of its ten times.

A right program answers it, by the method for many stations: a larger panel would be beyond the filter.
"""

from _large_panels import panel
from _numerics_common import one_node, outcome
from verdict import verdict

POINT = {"variance": 1, "range": 0.1, "smoothness": 0.5, "nugget": 0.1, "time_range": 3}


def evaluated(is_gap=None):
    fit = cluster.new_fit(cluster.upload(panel(2400, 10, is_gap).decode()))
    return cluster.evaluate(fit, POINT, covariance="separable")


with one_node("2GiB") as cluster:
    assert evaluated()["state"] == "saved"
    answer = evaluated(lambda x, hour: (x < 0.3) & (hour >= 3) & (hour < 7))

verdict(answer["state"] != "saved" or answer["report"]["method"] != "kronecker", outcome(answer))
