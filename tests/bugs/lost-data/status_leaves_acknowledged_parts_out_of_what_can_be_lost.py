"""The acknowledged parts of an unfinished upload survive whatever the status says that the cluster can lose.

Two of their three holders are destroyed, and the third as soon as the status allows another loss.
"""

import time

from _unfinished_upload import NODES, nearly_sent
from cluster import wait_until
from verdict import verdict


def destroy_the_holders(is_finished_first):
    with nearly_sent() as (nodes, upload):
        if is_finished_first:
            upload.finish()
        *first, last = holders = upload.holders()
        staying = min(set(range(NODES)) - set(holders))
        wait_until(lambda: nodes.status(staying)["can_lose"]["nodes"] >= len(first), "the status to allow two losses")
        nodes.kill(*first)
        wait_until(lambda: len(nodes.status(staying)["nodes"]) == NODES - len(first), "their eviction")
        wait_until(lambda: nodes.status(staying)["can_lose"]["nodes"] >= 1, "the status to allow another")
        nodes.kill(last)
        nodes.wipe(*holders)
        time.sleep(8)
        return upload.outcome(staying)


control = destroy_the_holders(is_finished_first=True)
assert control == "whole", control
outcome = destroy_the_holders(is_finished_first=False)
verdict(outcome != "whole", f"after losses that the status allowed, the upload: {outcome}")
