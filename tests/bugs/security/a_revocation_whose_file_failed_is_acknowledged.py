"""A cluster of one acknowledges a revocation although it could not write the token's file in `revoked/`. With an older
ledger the token then works again.

A right program refuses to acknowledge it, and does so once the folder can be written."""

import shutil

from _storage_nodes import Nodes, patiently
from verdict import verdict

with Nodes(1, seeds=1) as nodes:
    nodes.found()
    token = nodes.request("POST", "/v1/tokens", {"name": "ann"})
    nodes.kill(0)
    older = (ledger := nodes.data(0) / "ledger.redb").read_bytes()
    nodes.restart(0)

    def revoke():
        return isinstance(patiently(lambda: nodes.request("DELETE", f"/v1/tokens/{token['id']}"), 0), dict)

    def works():
        return isinstance(patiently(lambda: nodes.request("GET", "/v1/datasets", token=token["token"]), 0), dict)

    shutil.rmtree(obstacle := nodes.data(0) / "revoked", ignore_errors=True)
    obstacle.touch()
    is_acknowledged = revoke()
    assert not works(), "the ledger has the revocation all the same"
    obstacle.unlink()
    assert is_acknowledged or revoke()
    nodes.kill(0)
    ledger.write_bytes(older)
    nodes.restart(0)
    seen = works()
verdict(seen, f"after an acknowledged revocation, an older ledger {'accepts' if seen else 'refuses'} the token")
