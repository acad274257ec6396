"""A `spacetime` fit of stations that ff42fc08's Python saved cannot be fitted again (N37, P86).

The cluster gives the sites effects, and Python refuses the answer for its `effect_variance`.
A right program returns the fit that a later release gives for the same data.
"""

import cholla
from old_sessions import upgraded
from verdict import verdict

with upgraded("555d46dc") as (_, folder, _):
    right = cholla.load(folder / "stations.cholla")
with upgraded("ff42fc08") as (cluster, folder, _):
    saved = cholla.load(folder / "stations.cholla", cluster=cholla.Cluster(cluster.urls[0], cluster.token))
    try:
        again = saved.model.fit(fixed={"smoothness": 1.5})
    except cholla.InvalidInput as error:
        verdict(True, f"fitting the loaded model again gave: {str(error)[:130]}")
    again.save(folder / "again.cholla")
    assert cholla.load(folder / "again.cholla").parameters == again.parameters
    assert abs(saved.model.loglik(saved.parameters) - saved.loglik) < 1e-6

is_right = again.parameters._fields == right.parameters._fields and abs(again.loglik - right.loglik) < 0.01
verdict(not is_right, f"it gave {again.loglik} at {again.parameters}; right is {right.loglik}")
