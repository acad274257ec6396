"""After a restore, the id of an upload that was opened since the backup is `not_found`.

If it named a new upload, a script that resumes the old one would make a dataset of two different tables.
"""

from _storage_nodes import Nodes, patiently
from samples import sites
from verdict import verdict

OZONE, DUST = [sites(40, 1), sites(40, 2)], [sites(40, 3), sites(40, 4)]


def begin(nodes, table):
    path = "/v1/uploads/" + nodes.request("POST", "/v1/uploads", {"parts": 2})["id"]
    nodes.request("POST", f"{path}/parts/1", table[0])
    return path


def resume(nodes, path, table):
    """As api.md advises after a fault."""
    for number in nodes.request("GET", path)["missing"]:
        nodes.request("POST", f"{path}/parts/{number}", table[number - 1])
    return nodes.request("GET", f"/v1/datasets/{nodes.request('POST', f'{path}/finish')['id']}/content").encode()


with Nodes(3, seeds=3) as nodes:
    nodes.found()
    nodes.token = nodes.request("POST", "/v1/tokens", {"name": "ann"})["token"]
    assert nodes.command("backup", nodes.directory / "backup").returncode == 0
    for _ in range(2):
        assert resume(nodes, begin(nodes, OZONE), OZONE) == b"".join(OZONE), "the control"
    old = begin(nodes, OZONE)

    nodes.kill(0, 1, 2)
    nodes.wipe(0, 1, 2)
    nodes.give(nodes.restore(nodes.directory / "backup", 0, 1, 2))
    nodes.restart(0, 1, 2)
    nodes.token = nodes.request("POST", "/v1/tokens", {"name": "ann", "inherit": True})["token"]
    for _ in range(60):
        if (new := "/v1/uploads/" + nodes.request("POST", "/v1/uploads", {"parts": 2})["id"]) == old:
            break
    nodes.request("POST", f"{new}/parts/1", DUST[0])
    got = patiently(lambda: resume(nodes, old, OZONE), 10)
seen = "a dataset of half of each table" if got == DUST[0] + OZONE[1] else got
verdict(getattr(got, "code", None) != "not_found", f"resuming {old} beside {new} gives {seen}")
