"""The file of a result cannot be deleted before its evaluation shows as saved.

Equal results share one file, and an outcome shows only after those before it in its fit. So an analyst who
deletes the file of an old validation may be deleting that of a new one, which waits behind a slow evaluation.
"""

from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import POINT, sites
from verdict import verdict

with Nodes(3, seeds=3, memory="1GiB") as nodes:
    nodes.found()
    dataset = nodes.upload(sites(1200))

    def download(evaluation):
        return patiently(lambda: nodes.request("GET", f"/v1/datasets/{evaluation['prediction']['file']}/content"), 10)

    def repeat_a_validation(is_deleted_meanwhile):
        """Returns the second one's file, or the refusal of it, and the first one's."""
        fit = nodes.new_fit(dataset)
        old = nodes.evaluate(fit, POINT, leave_one_out=True, nodes=1)
        expected, path = download(old), f"/v1/datasets/{old['prediction']['file']}"
        if not is_deleted_meanwhile:
            nodes.request("DELETE", path)
        # With such small tiles it takes over twenty times as long as the validation. Smaller ones do not fit.
        slow = nodes.submit(fit, POINT, precision="double", tile=3, nodes=1)
        seq = nodes.submit(fit, POINT, leave_one_out=True, nodes=1)
        wait_until(lambda: (it := nodes.status())["queued"] + it["running"] == 1, "the validation to be computed")
        if is_deleted_meanwhile:
            patiently(lambda: nodes.request("DELETE", path), 0)
        state = nodes.request("GET", f"/v1/fits/{fit}/evaluations/{seq}")["state"]
        assert state in ("queued", "running"), state
        nodes.request("POST", f"/v1/fits/{fit}/evaluations/{slow}/cancel")
        new = nodes.result(fit, seq)
        found = download(new)
        nodes.request("DELETE", f"/v1/datasets/{new['prediction']['file']}")
        return found, expected

    found, expected = repeat_a_validation(is_deleted_meanwhile=False)
    assert found == expected, found
    found, expected = repeat_a_validation(is_deleted_meanwhile=True)

verdict(
    found != expected,
    f"the file of a validation that was saved after the deletion is {'whole' if found == expected else found}",
)
