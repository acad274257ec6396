"""A fit with a formula that 2bd36ceb pickled cannot predict.

`predict`, `validate`, `loglik` and `fit` of such a pickle raised `AttributeError`. That broke P86.

Cause: `Formula` had gained an attribute that only `learn` sets, and no test loaded an earlier pickle.

A right program predicts what the earlier one did.
"""

import pickle
import tarfile

import numpy as np
import pandas as pd
from _maps_common import node
from old_sessions.saved_fits import FOLDER
from verdict import verdict


def failure(name):
    fit = pickle.loads((folder / f"python-{name}.pickle").read_bytes())
    try:
        means = fit.predict(folder / "sites.csv").mean
        fit.validate()
        fit.model.loglik(fit.parameters)
    except AttributeError as error:
        return repr(error)
    assert np.allclose(means, pd.read_csv(folder / f"python-{name}.csv")["mean"], rtol=1e-6)


with node() as folder, tarfile.open(FOLDER / "2bd36ceb.tar.xz") as archive:
    archive.extractall(folder, filter="data")
    assert not failure("columns"), "the control"
    failed = failure("formula")
verdict(bool(failed), f"a fit of a formula that 2bd36ceb pickled {f'fails with {failed}' if failed else 'works'}")
