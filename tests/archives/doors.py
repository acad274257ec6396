"""Each door fits the first of the `paths`, saves the fit, and maps the second at the third with it."""

import json
import os
import subprocess
import warnings

import cluster


def _assignments(values):
    return ",".join(f"{name}={value!r}" for name, value in values.items())


def shell(network, paths, folder, access):
    def run(*words):
        done = cluster.cholla(*words, "--drop-missing", "--json", env=access)
        assert done.returncode == 0, done.stdout
        return done.stdout

    named = network.marks | {"value": ",".join(network.values), "covariates": ",".join(network.covariates)}
    named |= {"covariance": network.covariance, "fix": _assignments(network.point)}
    flags = [f"--{name.replace('_', '-')}={value}" for name, value in named.items() if value]
    fit = run("fit", paths[0], *flags, "--intercept" if network.intercept else "--no-intercept")
    (folder / "fit.json").write_text(fit)
    found = run("predict", paths[1], "--fit", folder / "fit.json", "--at", paths[2])
    return json.loads(fit)["loglik"], json.loads(found)["prediction"]["mean"]


def python(network, paths, folder, access):
    import cholla

    connection = cholla.Cluster(access["CHOLLA_SERVER"].split(","), access["CHOLLA_TOKEN"])
    options = {name: getattr(network, name) for name in ("covariates", "intercept", "covariance")} | network.marks
    options |= {"value": network.values if len(network.values) == 2 else "pm", "drop_missing": True}
    with connection, warnings.catch_warnings(action="ignore"):
        fitted, later = (cholla.Model(path, **options, cluster=connection) for path in paths[:2])
        fitted.fit(fixed=network.point, progress=False).save(folder / "fit.zip")
        fit = cholla.load(folder / "fit.zip", cluster=connection)
        return fit.loglik, later.predict(fit.parameters, paths[2], progress=False).mean


def r(network, paths, folder, access):
    value = "cbind(pm, co)" if len(network.values) == 2 else "pm"
    terms = " + ".join([str(int(network.intercept)), *network.covariates])
    script = f"""library(cholla)
    fit <- cholla({value} ~ {terms}, "{paths[0]}", covariance = "{network.covariance}",
      {_assignments(network.marks)}, fixed = c({_assignments(network.point)}))
    fit <- unserialize(serialize(fit, NULL))
    cat(sprintf("%.17g", c(fit$loglik, predict(fit, "{paths[2]}", data = "{paths[1]}")$mean)))"""
    environment = os.environ | access | {"LC_ALL": "C.UTF-8"}
    done = subprocess.run(["Rscript", "-"], input=script, env=environment, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    loglik, *means = map(float, done.stdout.split())
    return loglik, means
