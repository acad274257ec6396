"""A long file goes to the cluster once, and no client has it in memory."""

import os
import shutil
import sys

import cholla
import numpy as np
import pandas as pd
import pytest
from asking import POINT
from cluster import BINARY, as_flags

NOTES = ",".join(["n" * 4000] * 100)
IN_R = f"c({', '.join(f'{name} = {it}' for name, it in POINT.items())})"


@pytest.fixture(scope="module")
def tables(tmp_path_factory, connection):
    """The same rows alone and among 400 MB of unused columns, and their log-likelihood."""
    folder, rng = tmp_path_factory.mktemp("long"), np.random.default_rng(1)
    frame = pd.DataFrame(100 * rng.random((1000, 4)), columns=["x", "y", "height", "value"]).assign(plot=[1, 2] * 500)
    frame.to_csv(folder / "short.csv", index=False)
    header, *rows = (folder / "short.csv").read_text().splitlines()
    with (folder / "long.csv").open("w") as file:
        print(header, *(f"note{nth}" for nth in range(100)), sep=",", file=file)
        file.writelines(f"{row},{NOTES}\n" for row in rows)
    yield (
        folder / "short.csv",
        folder / "long.csv",
        cholla.Model(frame, "value ~ height", cluster=connection).loglik(POINT),
    )
    shutil.rmtree(folder)


@pytest.mark.parametrize("interface", ["shell", "python", "r"])
def test_unused_columns_take_no_memory(interface, tables, cluster, run, r_library, tmp_path):
    python = f"import cholla, sys; print(cholla.Model(sys.argv[1], 'value ~ height').loglik({POINT}))"
    r = f"cat(format(cholla::cholla_likelihood(value ~ height, commandArgs(TRUE))({IN_R}), digits = 15))"
    command = {
        "shell": [BINARY, "loglik", "--covariates", "height", *as_flags(POINT), "--json"],
        "python": [sys.executable, "-c", python],
        "r": ["Rscript", "-e", r],
    }[interface]
    (short, long, loglik), access = tables, {"CHOLLA_SERVER": cluster.urls[0], "CHOLLA_TOKEN": cluster.token}
    measure = "import os, resource, sys; os.spawnvp(os.P_WAIT, sys.argv[1], sys.argv[1:]); "
    measure += "print('', resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)"

    def peak(path):
        printed = run(
            sys.executable,
            "-c",
            measure,
            *command,
            path,
            R_LIBS=r_library,
            PYTHONPATH=os.path.dirname(cholla.__path__[0]),
            **access,
        )
        assert f"{loglik:.12f}"[:9] in printed
        return 1024 * int(printed.split()[-1])

    growth = peak(long) - peak(short)
    assert growth < 100e6


def test_r_sends_each_file_once(tables, cluster, run, r_library):
    script = f"""library(cholla); path <- commandArgs(TRUE); sent <- 0
    count <- quote(if (path == "/v1/tables") sent <<- sent + size_of(body))
    invisible(trace("request", count, print = FALSE, where = asNamespace("cholla")))
    fit <- cholla(value ~ x + log(height) + factor(plot), path, fixed = {IN_R})
    stopifnot(nrow(predict(fit, path)) == 1000, nrow(cholla_read(path)) == 1000)
    cat(sent / file.size(path))"""
    access = {"CHOLLA_SERVER": cluster.urls[0], "CHOLLA_TOKEN": cluster.token}
    assert float(run("Rscript", "-e", script, tables[1], R_LIBS=r_library, **access)) == pytest.approx(3, abs=0.1)


def test_python_takes_no_groups_from_a_long_file_that_has_changed(tables, connection, monkeypatch, tmp_path):
    path = shutil.copy2(tables[0], tmp_path)
    held = cholla.Model(path, cluster=connection)
    monkeypatch.setattr(cholla.files, "MOST_HELD", 0)
    model = cholla.Model(path, cluster=connection)
    rows = model.validate(POINT, groups="plot").rows
    pd.read_csv(path, dtype=str)[::-1].to_csv(path, index=False)
    assert held.validate(POINT, groups="plot").rows.equals(rows)
    with pytest.raises(cholla.InvalidInput, match="has changed"):
        model.validate(POINT, groups="plot")
    os.remove(path)
    with pytest.raises(cholla.InvalidInput, match="cannot read"):
        model.validate(POINT, groups="plot")
    assert model.loglik(POINT) == held.loglik(POINT)
