"""The fits that a release's clients saved, and their maps.

To add a release, from `tests`: python -m old_sessions.saved_fits NAME COMMIT PROGRAM
"""

import json
import os
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import numpy as np
import pandas as pd

FOLDER = Path(__file__).parent / "fits"
# The first release here has neither scales nor slopes.
FIRST = "2bd36ceb"

PYTHON = """
import pickle, sys, cholla
models = {
    "plain": {},
    "columns": {"covariates": ["h", "kind", "lon"]},
    "formula": {"value": "log(value) ~ poly(h, 2) + C(zone) + I(lon**2) + kind"},
}
if sys.argv[1] == "richer":
    models["scale"] = {"value": "value ~ scale(h)", "scale": "scale(h) + kind + lon"}
    models["listed"] = {"scale": ["h", "kind", "lon"]}
    models["slope"] = {"value": "value ~ scale(h) + kind", "slopes": ["scale(h)"], "knots": 900, "nugget_by": "zone"}
for name, options in models.items():
    fit = cholla.Model("data.csv", **options).fit(fixed={"smoothness": 0.5, "range": 400})
    fit.save(f"python-{name}.cholla")
    with open(f"python-{name}.pickle", "wb") as file:
        pickle.dump(fit, file)
    fit.predict("sites.csv").to_frame().to_csv(f"python-{name}.csv")
"""
R = """
library(cholla, lib.loc = "library")
models <- list(plain = list(value ~ 1), formula = list(log(value) ~ poly(h, 2) + factor(zone) + I(lon^2) + kind))
if (commandArgs(TRUE) == "richer") {
  models$scale <- list(value ~ splines::ns(h, 2), scale = ~ splines::ns(h, 2) + kind + lon)
  models$slope <- list(value ~ scale(h) + kind, slopes = ~ scale(h), knots = 900, nugget_by = ~ zone)
  models$joint <- list(value ~ 1, effects = ~ kind:zone)
}
for (name in names(models)) {
  fit <- do.call(cholla, c(models[[name]], data = "data.csv", fixed = list(c(smoothness = 0.5, range = 400))))
  saveRDS(fit, sprintf("r-%s.rds", name))
  write.csv(predict(fit, "sites.csv"), sprintf("r-%s.csv", name))
}
"""
SHELL = {"columns": ["--covariates=h,kind,lon", "--factors=zone"]}
RICHER_SHELL = {"scale": ["--scale=h,kind,lon"], "slope": ["--slopes=lon", "--knots=900", "--nugget-by=zone"]}


def rows(count, seed):
    draw = np.random.default_rng(seed)
    table = pd.DataFrame(draw.uniform([240, 35, 0], [265, 48, 900], (count, 3)), columns=["lon", "lat", "h"])
    table = table.assign(kind=draw.choice(list("abc"), count), zone=draw.choice([2, 5], count))
    wave = np.sin(table.lon / 3) + table.h / 500 * np.cos(table.lat / 2)
    return table.assign(value=9 + wave + draw.normal(0, 0.3 + table.h / 2000)).round(4)


def main(release, commit, program):
    with tempfile.TemporaryDirectory() as name:
        folder, is_richer = Path(name), release != FIRST
        variables = os.environ | {"CHOLLA_BIN": os.path.abspath(program), "PYTHONPATH": "clients/python/src"}

        def run(*command, **options):
            return subprocess.check_output(command, cwd=folder, env=variables, **options)

        run("tar", "-x", input=run("git", "-C", FOLDER.parents[2], "archive", commit, "clients"))
        rows(100, 1).to_csv(folder / "data.csv", index=False)
        rows(8, 2).drop(columns="value").to_csv(folder / "sites.csv", index=False)
        (folder / "library").mkdir()
        run("R", "CMD", "INSTALL", "--library=library", "clients/r")
        run(sys.executable, "-c", PYTHON, kind := "richer" if is_richer else "plain")
        (folder / "analyst.R").write_text(R)
        run("Rscript", "analyst.R", kind)
        for model, flags in (SHELL | (RICHER_SHELL if is_richer else {})).items():
            fit = run(variables["CHOLLA_BIN"], "fit", "data.csv", *flags, "--fix=smoothness=0.5,range=400", "--json")
            (saved := folder / f"shell-{model}.json").write_text(json.dumps(json.loads(fit)))
            where = ["--at=sites.csv", f"--out=shell-{model}.csv"]
            run(variables["CHOLLA_BIN"], "predict", "data.csv", "--fit", saved, *where)
        with tarfile.open(FOLDER / f"{release}.tar.xz", "w:xz") as archive:
            for path in sorted(it for it in folder.iterdir() if it.is_file() and it.suffix != ".R"):
                archive.add(path, path.name)


if __name__ == "__main__":
    main(*sys.argv[1:])
