"""Over HTTP, regions whose numbers have over 16 digits and differ only in the last become one, with no warning.

api.md (N17, P26): new sites with the same number are one region. The shell and Python keep these apart, and the API
refuses such labels for replicates. A right program gives four rows, or refuses.
"""

from _storage_nodes import Nodes
from cluster import Refused
from samples import POINT, sites
from verdict import verdict


def regions(first, step=1):
    header, *rows = sites(200).decode().splitlines()
    cells = nodes.upload(
        f"{header},block\n" + "".join(f"{row},{first + nth % 4 * step}\n" for nth, row in enumerate(rows))
    )
    try:
        answer = nodes.evaluate(nodes.new_fit(cells), POINT, predict_at=cells, regions={"column": "block"})
    except Refused as refusal:
        return refusal.code
    if "error" in answer:
        return answer["error"]["code"]
    return nodes.request("GET", f"/v1/datasets/{answer['prediction']['file']}/content").count("\n") - 1


with Nodes(1, seeds=1) as nodes:
    nodes.found()
    assert regions(360610001001001) == 4, "the control"
    assert regions(202436061000100101, 1000) == 4, "long numbers that stay apart"
    count = regions(202436061000100101)
verdict(
    count not in (4, "invalid_input"),
    f"four regions with numbers of 18 digits gave {count} row; right is 4, or a refusal",
)
