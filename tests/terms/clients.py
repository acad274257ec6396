"""A case in each client. `fit` gives the parameters and the log-likelihood, and `use` the answer from those."""

import json
import os
import pickle
import subprocess
from dataclasses import dataclass

import cholla
import cluster
import pandas as pd
from r_package import r_library

from .drawn import DAYS, FIXED, KNOTS, TIME_RANGE


@dataclass
class Outcome:
    """A fit, and then its use: some `rows` and perhaps the log-likelihood `again`, or else a `refusal`."""

    id: str
    parameters: dict
    loglik: float
    rows: pd.DataFrame | None = None
    again: float | None = None
    refusal: str | None = None


def fixed(case):
    return FIXED | ({"time_range": TIME_RANGE} if case.has_time else {})


def right_side(case, term):
    return " + ".join(["g", *[term] * ("mean" in case.roles), *["soil"] * case.has_rare_soil])


def shell(*arguments):
    printed = json.loads(cluster.cholla(*arguments, "--json").stdout)
    if "error" in printed:
        assert printed["error"]["code"] == "invalid_input", printed
        raise cholla.InvalidInput(printed["error"]["message"])
    return printed


def used_in_shell(case, folder, outcome):
    """From fit.json."""
    given = [folder / "rows.csv", "--fit", folder / "fit.json"]
    where = ["--at", folder / "sites.csv", *[f"--period=1,{DAYS}"] * (case.use == "period")]
    try:
        if case.use == "folds":
            shell("validate", *given, "--group=fold", "--out", folder / "out.csv")
        else:
            shell("predict", *given, *where, "--out", folder / "out.csv")
        outcome.rows = pd.read_csv(folder / "out.csv")
        if case.use in ("reordered", "foreign"):
            outcome.again = shell("loglik", *given)["loglik"]
    except cholla.InvalidInput as refusal:
        outcome.refusal = str(refusal)
    return outcome


def in_shell(case, folder):
    term, flags = case.term.shell, [f"--fix={name}={value}" for name, value in fixed(case).items()]
    flags += ["--covariates=" + right_side(case, term).replace(" + ", ",")]
    flags += [f"--factors={term}"] * (term in ("zone", "code") and "mean" in case.roles)
    flags += [f"--{role.replace('_', '-')}={term}" for role in case.roles & {"scale", "effects", "nugget_by"}]
    flags += [f"--slopes={term}", f"--knots={KNOTS}"] * ("slope" in case.roles)
    flags += ["--covariance=spacetime", "--time=t"] * case.has_time
    (folder / "fit.json").write_text(json.dumps(fit := shell("fit", folder / "first.csv", *flags)))
    return used_in_shell(case, folder, Outcome(fit["id"], fit["parameters"], fit["loglik"]))


def in_python(case, folder):
    formula, options = f"value ~ {right_side(case, case.term.python)}", {}
    options |= {"scale": case.term.python} if "scale" in case.roles else {}
    options |= {role: case.term.factor for role in case.roles & {"effects", "nugget_by"}}
    options |= {"covariance": "spacetime", "time": "t"} if case.has_time else {}
    if "slope" in case.roles:
        options |= {"slopes": cholla.Model(folder / "first.csv", formula).coefficient_names[2], "knots": KNOTS}
    fit = cholla.Model(folder / "first.csv", formula, **options).fit(fixed=fixed(case))
    outcome, sites = Outcome(fit.id, fit.parameters._asdict(), fit.loglik), folder / "sites.csv"
    if case.use == "saved":
        fit.save(folder / "fit.cholla")
        fit = pickle.loads(pickle.dumps(fit)) if case.is_pickled else cholla.load(folder / "fit.cholla")
    try:
        is_other = case.use in ("later", "reordered")
        model = cholla.Model(folder / "rows.csv", formula, **options) if is_other else fit.model
        if case.use == "folds":
            outcome.rows = model.validate(fit.parameters, groups="fold").rows
        else:
            outcome.rows = model.predict(fit.parameters, sites).to_frame()
        if case.use == "reordered":
            outcome.again = model.loglik(fit.parameters)
    except cholla.InvalidInput as refusal:
        outcome.refusal = str(refusal)
    return outcome


IN_R = """
library(cholla, lib.loc = "{library}")
Sys.setenv(TZ = "America/New_York")
rows_of <- function(name, unit) {{
  if (!{has_units}) return(name)
  transform(read.csv(name), h = units::set_units(units::set_units(h, "m"), unit, mode = "standard"))
}}
first <- rows_of("first.csv", "m")
options <- list({options})
if ({has_slope}) options$slopes <- names(coef(cholla({formula}, first, fixed = c({plain}))))[3]
fit <- do.call(cholla, c(list({formula}, first, fixed = c({fixed})), options))
outcome <- list(id = fit$id, parameters = as.list(fit$parameters), loglik = fit$loglik)
saveRDS(fit, "fit.rds")
outcome <- c(outcome, tryCatch(cholla_invalid_input = function(refusal) list(refusal = conditionMessage(refusal)), {{
  rows <- rows_of("rows.csv", "km")
  sites <- rows_of("sites.csv", "m")
  found <- switch("{use}",
    folds = cholla_validate(fit, groups = read.csv(rows)$fold)$rows,
    later = , reordered = predict(fit, sites, data = rows),
    saved = predict(readRDS("fit.rds"), sites),
    predict(fit, sites)
  )
  write.csv(found, "out.csv")
  if ("{use}" == "reordered") {{
    list(again = do.call(cholla_likelihood, c(list({formula}, rows), options))(fit$parameters))
  }}
}}))
cat(jsonlite::toJSON(outcome, auto_unbox = TRUE, digits = I(17)))
"""


def in_r(case, folder):
    def listed(numbers):
        return ", ".join(f"{name} = {value}" for name, value in numbers.items())

    options = [f"scale = ~ {case.term.r}"] * ("scale" in case.roles) + [f"knots = {KNOTS}"] * ("slope" in case.roles)
    options += [
        f"{it} = ~ {'1 | ' * int(case.has_bar)}{case.term.factor}" for it in case.roles & {"effects", "nugget_by"}
    ]
    options += ['covariance = "spacetime", time = ~ t'] * case.has_time
    code = IN_R.format(
        library=r_library(),
        formula=f"value ~ {right_side(case, case.term.r)}",
        options=", ".join(options),
        has_units=str(case.change == "km").upper(),
        has_slope=str("slope" in case.roles).upper(),
        plain=listed(FIXED),
        fixed=listed(fixed(case)),
        use=case.use,
    )
    (folder / "case.R").write_text(code)
    variables = os.environ | {"CHOLLA_BIN": os.path.abspath(cluster.BINARY)}
    done = subprocess.run(["Rscript", "case.R"], cwd=folder, env=variables, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    outcome = Outcome(**json.loads(done.stdout))
    outcome.rows = None if outcome.refusal else pd.read_csv(folder / "out.csv")
    return outcome


def outcome_of(case, folder):
    case.write(folder)
    outcome = {"shell": in_shell, "python": in_python, "r": in_r}[case.client](case, folder)
    if case.use != "foreign":
        return outcome
    (folder / "fit.json").write_text(json.dumps(shell("fits", "follow", outcome.id)))
    return used_in_shell(case, folder, outcome)
