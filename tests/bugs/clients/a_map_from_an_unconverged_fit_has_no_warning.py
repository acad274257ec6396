"""`predict --fit` and `validate --fit` take a fit that has not converged, and say nothing of it.

`cholla fit` warns once on standard error, and exits with 0. `SavedFit::read` looks only at the state, and drops
`converged` and `warnings` (crates/cholla/src/cli/given.rs). So in the README's own pipeline, the map's `warnings` are
empty.

A right program repeats its warning, on the screen and in the JSON. In the control the fit converges, and needs none.
"""

import json

import cluster
from _maps_common import node, survey
from verdict import verdict


def mapped(folder, *flags):
    fitted = cluster.cholla("fit", folder / "data.csv", "--json", *flags)
    (folder / "fit.json").write_text(fitted.stdout)
    told = set()
    for command in ["predict", "--grid=3"], ["validate"], ["loglik"]:
        done = cluster.cholla(*command, folder / "data.csv", "--fit", folder / "fit.json", "--json")
        assert done.returncode == 0, done.stdout
        told |= {"not converged" in text for text in (done.stderr, str(json.loads(done.stdout).get("warnings")))}
    is_told = told == {True}
    assert len(told) == 1, "only some outputs say so"
    return json.loads(fitted.stdout)["converged"], fitted.returncode, is_told


with node() as folder:
    survey(400).to_csv(folder / "data.csv", index=False)
    assert mapped(folder) == (True, 0, False), "the control"
    converged, status, is_told = mapped(folder, "--max-evaluations=2", "--covariance=nested")
    assert not converged
verdict(
    not is_told, f"the unconverged fit exits with {status}, and its map {'says so' if is_told else 'has no warning'}"
)
