"""A firewall closes the port of a node that does not vote, and a client uploads a dataset of several megabytes to it.

No holder can fetch the file from it. The upload must succeed, and the dataset must outlive that node.
"""

from urllib.request import Request, urlopen

from _firewalled_nodes import Wired
from cluster import Refused
from samples import sites
from verdict import verdict

with Wired(4) as nodes:
    nodes.begin()
    (leader,), (victim,) = nodes.having("leader"), nodes.having("other")
    nodes.upload(sites(900), victim)

    nodes.filter(victim, "iifname eth0 tcp dport 7400 drop")
    table = sites(60_000)
    try:
        dataset = nodes.upload(table, victim)
    except Refused as error:
        verdict(True, f"the upload was refused: {error}")
    nodes.kill(victim)
    url, headers = f"{nodes.urls[leader]}/v1/datasets/{dataset}/content", {"Authorization": f"Bearer {nodes.token}"}
    kept = urlopen(Request(url, headers=headers), timeout=90).read()
verdict(kept != table, f"the upload was saved, and {len(kept)} of its {len(table)} bytes outlived the node")
