"""A model was pickled on a cluster that has since gone. A later program loads it, and evaluates it on the default
cluster, as documented. But its workers insist on the old address, wait out their whole patience, and raise. With the
client of 5f7bdd7f they answer at once.

It breaks `Model.cluster` ("A model that was unpickled uses the default cluster if its own is gone").

Cause: `Ticket.to_send` (placement.py) stamps the ticket with today's program, but keeps the `cluster` of the old
pickle, though the placement is on another. `_find_cluster` then takes that for the parent's, and never falls back.

A right program sends workers the cluster that the parent uses, and vouches for none that it has not used.
"""

import multiprocessing
import pickle
import tempfile

import cholla
from _clients_differences import field
from _maps_common import node
from cluster import Cluster
from verdict import verdict

POINT = [1, 15, 0.6, 0.1]

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder, Cluster(1, folder) as former:
        shared = cholla.Cluster(former.urls[0], former.token, patience=5)
        saved = pickle.dumps(cholla.Model(field(100), cluster=shared))
    with node(), multiprocessing.get_context("spawn").Pool(1) as pool:
        model = pickle.loads(saved)
        expected = model.loglik(POINT)
        assert pool.apply(cholla.Model(field(100)).loglik, [POINT]) == expected, "the control"
        try:
            found = pool.apply(model.loglik, [POINT])
        except cholla.ChollaError as error:
            found = error
    verdict(found != expected, f"the program got {expected}, and its worker {found!r}")
