"""After `cholla recover`, no new upload has the id of a lost one.

Tokens outlast a recovery, so a program goes on sending the parts of its lost uploads. None may end up in another
program's dataset.
"""

from _storage_nodes import Nodes, patiently
from samples import sites
from verdict import verdict

STRANGE, OWN = sites(50, 1), [sites(50, 2), sites(50, 3)]


def begin(nodes, node):
    return "/v1/uploads/" + patiently(lambda: nodes.request("POST", "/v1/uploads", {"parts": 2}, node), 60)["id"]


def second_programs_dataset(is_recovered):
    """Returns whether its upload had the id of an earlier one, and its content."""
    with Nodes(3, seeds=3) as nodes:
        nodes.found()
        nodes.upload(sites(10))
        nodes.kill(2)
        earlier = [begin(nodes, 0) for _ in range(40)]
        if is_recovered:
            nodes.kill(0, 1)
            nodes.wipe(0, 1)
            assert nodes.recover(2, 0, 1).returncode == 0
            nodes.start(0, 1)
        nodes.restart(2)

        upload = begin(nodes, 2)
        for path in earlier:
            patiently(lambda path=path: nodes.request("POST", f"{path}/parts/2", STRANGE, 2), 30)
        while missing := nodes.request("GET", upload, node=2)["missing"]:
            nodes.request("POST", f"{upload}/parts/{missing[0]}", OWN[missing[0] - 1], 2)
        dataset = nodes.request("POST", f"{upload}/finish", b"", 2)["id"]
        return upload in earlier, nodes.request("GET", f"/v1/datasets/{dataset}/content", node=2).encode()


assert second_programs_dataset(is_recovered=False) == (False, b"".join(OWN))
is_reused, content = second_programs_dataset(is_recovered=True)
verdict(
    is_reused or content != b"".join(OWN),
    f"the first upload after a recovery got {'a lost' if is_reused else 'a new'} id, and its dataset has "
    f"{'rows of another upload' if STRANGE in content else 'only its own rows'}",
)
