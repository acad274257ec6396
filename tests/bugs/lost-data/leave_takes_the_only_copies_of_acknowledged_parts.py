"""A node that leaves hands over the parts of unfinished uploads before it ends with status 0.

All three holders of 15 acknowledged parts leave at once, and their folders are then destroyed.
"""

import time

from _unfinished_upload import NODES, nearly_sent
from cluster import wait_until
from verdict import verdict


def retire_the_holders(is_finished_first):
    with nearly_sent() as (nodes, upload):
        if is_finished_first:
            upload.finish()
        retired, ids = upload.holders(), nodes.ids()
        staying = min(set(range(NODES)) - set(retired))
        for node in retired:
            nodes.request("POST", f"/v1/nodes/{ids[node]}/leave", b"", staying)
        wait_until(lambda: all(map(nodes.has_exited, retired)), "the nodes to end")
        assert not any(nodes.processes[node].returncode for node in retired)
        nodes.wipe(*retired)
        time.sleep(5)
        return upload.outcome(staying)


control = retire_the_holders(is_finished_first=True)
assert control == "whole", control
outcome = retire_the_holders(is_finished_first=False)
verdict(outcome != "whole", f"after its holders have left with status 0, the upload: {outcome}")
