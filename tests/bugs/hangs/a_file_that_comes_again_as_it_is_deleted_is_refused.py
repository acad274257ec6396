"""Two clients send the same file again and again, and have it deleted each time: new sites that are too many for the
ledger, and then a table on loan. Nothing fails, so every request must be acknowledged (P38).

If a file is deleted while its next upload is being copied, those copies do not count, and that upload is refused as
`unavailable`. In the control each client has a file of its own.
"""

from concurrent.futures import ThreadPoolExecutor

from _storage_nodes import Nodes, patiently
from cluster import Refused
from samples import POINT, sites
from verdict import verdict

ROUNDS, NEW_SITES = 40, 4096


def predict(client, seed):
    columns = {
        name: [(nth * step + seed) % 997 / 997 for nth in range(NEW_SITES)] for step, name in enumerate("xyab", 1)
    }
    seq = nodes.submit(fits[client], POINT, client, predict=columns, mean={"covariates": ["a", "b"]})
    nodes.request("POST", f"/v1/fits/{fits[client]}/evaluations/{seq}/cancel", node=client)


def borrow(client, seed):
    table = sites(3000, seed)
    dataset = nodes.request("POST", f"/v1/datasets?loan={client + 1}", table, client)["id"]
    assert nodes.request("GET", f"/v1/datasets/{dataset}/content", node=2).encode() == table
    nodes.request("DELETE", f"/v1/loans/{client + 1}", node=client)


def refusals(send, seeds):
    def rounds(client):
        return [patiently(lambda: send(client, seeds[client]), 0) for _ in range(ROUNDS)]

    with ThreadPoolExecutor() as pool:
        errors = [error for outcomes in pool.map(rounds, (0, 1)) for error in outcomes if error]
    assert all(isinstance(error, Refused) and error.code == "unavailable" for error in errors), errors
    return [str(error) for error in errors]


with Nodes(3, seeds=3) as nodes:
    nodes.found()
    header, *rows = sites(50).decode().split()
    dataset = nodes.upload(
        "\n".join([f"{header},a,b", *(f"{row},{nth % 7},{nth % 5}" for nth, row in enumerate(rows))])
    )
    fits = [nodes.new_fit(dataset), nodes.new_fit(dataset)]
    assert not refusals(predict, (1, 2)) + refusals(borrow, (1, 2)), "the control"
    listed, lent = refusals(predict, (1, 1)), refusals(borrow, (1, 1))

verdict(
    bool(listed + lent),
    f"{len(listed)} lists of sites and {len(lent)} tables were refused: {set(listed + lent)}; right is none",
)
