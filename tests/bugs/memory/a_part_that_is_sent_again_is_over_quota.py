"""A part that is recorded already can be sent again however full the quota is, under its key or another, and the
upload then finishes.
"""

from _storage_nodes import Nodes, patiently
from samples import sites
from verdict import verdict

PARTS = [sites(7000, 1), sites(7000, 2)]

with Nodes(3, seeds=3) as nodes:
    nodes.found()

    def repeat_the_last_part(name, quota):
        token = nodes.request("POST", "/v1/tokens", {"name": name})["token"]
        nodes.request("POST", "/v1/quotas", {"name": name, "storage": int(quota * sum(map(len, PARTS)))})
        upload = "/v1/uploads/" + nodes.request("POST", "/v1/uploads", {"parts": 2}, token=token)["id"]

        def send(number, node, key="part"):
            return nodes.request(
                "POST", f"{upload}/parts/{number}", PARTS[number - 1], node, key=f"{key}-{number}", token=token
            )

        assert [send(number, 0)["missing"] for number in (1, 2)] == [[2], []]
        missing = patiently(lambda: send(2, 1)["missing"] + send(2, 2, "again")["missing"], 10)
        assert nodes.request("POST", f"{upload}/finish", b"", token=token)["n"] == 14_000
        return missing

    assert repeat_the_last_part("ann", quota=2) == []
    answer = repeat_the_last_part("bob", quota=1.25)

verdict(answer != [], f"with 80% of the quota in use, the repeat of a part is answered with {answer or 'its upload'}")
