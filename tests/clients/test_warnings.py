"""A warning about a prediction reaches the user of the shell, of Python and of R."""

import json

import cholla
import numpy as np
import pandas as pd
import pytest
from cluster import as_flags
from cluster import cholla as shell

# So smooth a field without noise has variances next to zero, which rounding hides.
SMOOTH = {"variance": 1, "range": 0.2, "smoothness": 2.5, "nugget": 0}
WARNING = "may be more than 1% too large"


@pytest.fixture(scope="module")
def files(tmp_path_factory):
    folder, rng = tmp_path_factory.mktemp("smooth"), np.random.default_rng(0)
    sites = pd.DataFrame(rng.random((1500, 2)), columns=["x", "y"])
    sites.assign(value=1e3 * np.sin(5 * sites.x) * sites.y).to_csv(folder / "data.csv", index=False)
    pd.concat([sites[:5], sites[:5] + 0.01]).to_csv(folder / "new.csv", index=False)
    return folder / "data.csv", folder / "new.csv"


def test_the_shell_warns(files):
    done = shell("predict", files[0], "--at", files[1], *as_flags(SMOOTH), "--draws", 2, "--seed", 1, "--threads", 2, "--json")
    assert WARNING in json.loads(done.stdout)["warnings"][0] and WARNING in done.stderr


def test_python_warns(files, connection):
    with pytest.warns(cholla.PredictionWarning, match=WARNING):
        cholla.Model(files[0], cluster=connection).predict(SMOOTH, pd.read_csv(files[1]), draws=2, seed=1)


def test_r_warns(files, run, r_library):
    fixed = ", ".join(f"{name} = {value}" for name, value in SMOOTH.items())
    script = f"""
        library(cholla)
        set.seed(1)
        fit <- cholla(value ~ 1, read.csv("{files[0]}"), ~ x + y, fixed = c({fixed}), cluster = cholla_local(nodes = 1, threads = 2))
        tryCatch(predict(fit, read.csv("{files[1]}"), nsim = 2), cholla_warning = function(it) cat(conditionMessage(it)))
    """
    assert WARNING in run("Rscript", "-e", script.strip(), R_LIBS=r_library)
