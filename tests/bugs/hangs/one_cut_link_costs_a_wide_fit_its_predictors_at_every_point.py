"""While one link of a wide gang is cut, its fit can keep no predictors: each point stands for 12 s, and later ones have
other bits.

A path of three near points runs on 16 nodes, calm, as the control. Then the one link between the gang's first member
and another is cut, and the path runs again. No node is lost, and the tiles go round the cut. But each answer is held
for 12 s after it is ready, and is then saved without its predictors. The next point starts, finds none, starts again
with no entry in `retries`, chooses its own, and loses those too. That goes on for as long as the cut lasts. Gangs of
16 nodes or more are those of the main job.

Promises: P34 (a cut link is no loss: "their traffic goes through a third node"), P147 (a fit keeps its predictors at
any size) and P14 (the same points give the same bits, unless all copies of the predictors are lost).

Cause: `Service::carries_files` (crates/node/src/calls.rs:43) leaves out `Pieces` and `Predictors`, so those
questions never take a relay. `keep_pieces` (crates/node/src/anchors/pieces.rs:68) asks each piece's maker directly,
twice for 6 s, and one `None` discards the labels of all (anchors/mod.rs:100).

A right program sends these questions round a cut link as it does tiles, and gives the control's bits.
"""

from _record_nodes import Nodes, point, table
from verdict import needs, verdict

WIDTH = 16
needs("ip", "nft", "nsenter", root=True, gibibytes=8)


def path():
    fit = nodes.ask("POST", "/v1/fits", {"dataset": dataset})["id"]
    answers = [nodes.evaluate(fit, point(it), nodes=WIDTH) for it in (0.1, 0.103, 0.106)]
    assert all(it["state"] == "saved" and it["report"]["nodes_lost"] == 0 for it in answers), answers
    return answers


def shown(answers, field):
    return [it["report"].get(field) for it in answers]


with Nodes(WIDTH) as nodes:
    dataset = nodes.ask("POST", "/v1/datasets", table(21_000))["id"]
    calm, again = path(), path()
    assert shown(calm, "predictors_from") == [None, 0, 0], calm
    assert [it["loglik"] for it in calm] == [it["loglik"] for it in again], "the control does not repeat"
    first, *others = again[-1]["gang"]
    roles = nodes.roles()
    other = next(it for it in others[WIDTH // 2 :] if roles[it] == "other")
    nodes.net.cut([first], [other])
    nodes.net.cut([other], [first])
    cut = path()

changed = sum(one["loglik"] != twin["loglik"] for one, twin in zip(cut, calm, strict=True))
verdict(
    changed > 0 or shown(cut, "predictors_from") != [None, 0, 0],
    f"with one link cut, {changed} of 2 later points changed their bits; predictors_from "
    f"{shown(cut, 'predictors_from')}, "
    f"attempts {shown(cut, 'attempts')}, seconds {shown(cut, 'seconds')}; calm, [None, 0, 0] and "
    f"{shown(again, 'seconds')}",
)
