"""A fit's parameters keep their meaning wherever they go: in the shell, Python, R and over HTTP."""

import json
import pickle
import subprocess
import warnings

import cholla
import numpy as np
import pandas as pd
import pytest
from cluster import BINARY, refusal
from cluster import cholla as shell
from r_package import r_library

FIXED = {"smoothness": 0.5}


@pytest.fixture(scope="module")
def table():
    draw = np.random.default_rng(0)
    x, y = draw.random((2, 120))
    columns = {
        "east": 5e4 * x,
        "north": 5e4 * y,
        "lon": 9 + 3 * x,
        "lat": 50 + 3 * y,
        "height": x * y,
        "day": np.arange(120) % 4,
    }
    return pd.DataFrame(columns).assign(zinc=np.exp(2 + np.sin(9 * x) * np.cos(3 * y) + draw.normal(0, 0.1, 120)))


@pytest.fixture
def ask(cluster):
    def ask(*arguments):
        done = shell(*arguments, "--json", "--server", cluster.urls[0], env={"CHOLLA_TOKEN": cluster.token})
        return json.loads(done.stdout)

    return ask


@pytest.fixture
def in_r(cluster, table, tmp_path):
    def run(code):
        table.to_csv(tmp_path / "data.csv", index=False)
        (tmp_path / "case.R").write_text(
            f'library(cholla, lib.loc = "{r_library()}"); d <- read.csv("data.csv"); held <- c(smoothness = 0.5)\n'
            "said <- function(call) tryCatch({ call; '' }, cholla_invalid_input = conditionMessage)\n"
            "refused <- function(words, call) stopifnot(grepl(words, said(call), fixed = TRUE))\n" + code
        )
        variables = [f"CHOLLA_SERVER={cluster.urls[0]}", f"CHOLLA_TOKEN={cluster.token}", f"CHOLLA_BIN={BINARY}"]
        done = subprocess.run(["env", *variables, "Rscript", "case.R"], cwd=tmp_path, capture_output=True, text=True)
        assert done.returncode == 0, done.stderr
        return done.stdout

    return run


def test_python_refuses_a_fit_in_every_form_and_use_where_it_would_mean_something_else(table, connection):
    def model(value="zinc", **options):
        return cholla.Model(
            table, value, **{"coordinates": ["east", "north"], "crs": "EPSG:25832"} | options, cluster=connection
        )

    fit = model().fit(fixed=FIXED)
    named = fit.parameters._asdict()
    forms = [
        fit.parameters,
        pickle.loads(pickle.dumps(fit.parameters)),
        named,
        pd.Series(named),
        np.array(fit.parameters),
    ]
    for words, other in {
        "were projected, and these are in degrees": model(coordinates=["lon", "lat"], crs=None),
        "units of 1 m, and these are in units of 0.3": model(crs="EPSG:2263"),
        "response was `zinc`, and not `log\\(zinc\\)`": model("log(zinc) ~ 1"),
        "response was `zinc`, and not `I\\(zinc / 1000\\)`": model("I(zinc / 1000) ~ 1"),
        "this model is of logarithms": model(transform="log"),
    }.items():
        for point in forms[: 4 if other.transform else 5]:
            for use in other.loglik, other.evaluate, other.validate, lambda it, other=other: other.predict(it, table):
                with pytest.raises(cholla.InvalidInput, match=words):
                    use(point)
        with pytest.raises(cholla.InvalidInput, match=words):
            other.fit(fixed=named)
    logs = model("log(zinc) ~ 1")
    assert logs.fit(start=named, fixed=FIXED | {"range": named["range"]}).converged
    assert np.isfinite(logs.loglik({name: float(f"{value:.10g}") for name, value in named.items()}))
    renamed = cholla.Model(
        table.rename(columns={"zinc": "value", "east": "x", "north": "y"})[["x", "y", "value"]], cluster=connection
    )
    assert renamed.loglik(fit.parameters) == pytest.approx(fit.loglik)


def test_only_a_map_moves_to_the_fits_centre_and_only_if_none_was_given(table, connection, ask, tmp_path):
    def model(**options):
        return cholla.Model(
            table[["lon", "lat", "zinc"]], "zinc", covariance="anisotropic", cluster=connection, **options
        )

    fit = model(centre=(40, 60)).fit(fixed=FIXED)
    assert model().validate(fit.parameters._asdict()).rows["mean"].to_numpy() == pytest.approx(
        fit.validate().rows["mean"].to_numpy()
    )
    for use in model().loglik, model(centre=(10, 51)).validate:
        with pytest.raises(cholla.InvalidInput, match="the fit has the centre 40,60"):
            use(fit.parameters)
    table.to_csv(data := tmp_path / "data.csv", index=False)
    (saved := tmp_path / "fit.json").write_text(json.dumps(ask("fits", "follow", fit.id)))
    assert ask("loglik", data, "--fit", saved)["loglik"] == pytest.approx(fit.loglik)
    assert "the fit has the centre 40,60" in ask("loglik", data, "--fit", saved, "--centre=10,51")["error"]["message"]


def test_what_python_makes_from_an_unconverged_fit_says_so(table, connection, tmp_path):
    model = cholla.Model(table, "zinc", coordinates=["east", "north"], covariance="nested", cluster=connection)
    with pytest.warns(cholla.FitWarning):
        model.fit(max_evaluations=2).save(tmp_path / "fit.cholla")
    fit = cholla.load(tmp_path / "fit.cholla", cluster=connection)
    assert fit.meaning["converged"] is False
    for made in (
        lambda: fit.predict(table).warnings,
        lambda: fit.validate(2).warnings,
        lambda: model.evaluate(np.array(fit.parameters)).warnings,
        lambda: fit.predict_regions(table, "day").attrs["warnings"],
        lambda: fit.predict(table, draws=5).regions(table["day"]).attrs["warnings"],
    ):
        with warnings.catch_warnings(record=True) as shown:
            warnings.simplefilter("always")
            assert "not converged" in made()[0]
        assert sum("not converged" in str(it.message) for it in shown) == 1


def test_the_shell_uses_a_fit_of_r_if_it_can_read_the_same_variables(in_r, ask, tmp_path):
    printed = in_r("""
      for (fit in list(
        cholla(zinc ~ height, d, ~ east + north, fixed = held, replicate = ~ day),
        cholla(zinc ~ 1, d, ~ I(east / 1000) + I(north / 1000), fixed = held),
        cholla(zinc ~ offset(lat), d, ~ east + north, fixed = held),
        cholla(zinc ~ lon + lat, d, ~ east + north, fixed = held),
        cholla(zinc ~ factor(day), d, ~ east + north, fixed = held)
      )) cat(fit$id, sprintf("%.17g\\n", fit$loglik))
    """)
    fits, answers = [line.split() for line in printed.splitlines()], []
    for fit, _ in fits:
        (saved := tmp_path / "fit.json").write_text(json.dumps(ask("fits", "follow", fit)))
        answers.append(ask("loglik", tmp_path / "data.csv", "--fit", saved))
    for nth in 0, 3:
        assert answers[nth]["loglik"] == pytest.approx(float(fits[nth][1]))
    assert "cannot compute the factors" in answers[4]["error"]["message"]
    assert (
        "`I(east/1000)`" in answers[1]["error"]["message"] and "`zinc - offset(lat)`" in answers[2]["error"]["message"]
    )


def test_r_refuses_estimates_that_would_mean_something_else_and_tells_of_an_unconverged_fit(in_r):
    in_r("""
      q <- coef(cholla(zinc ~ 1, d, ~ east + north, fixed = held), "covariance")
      refused("response was `zinc`", cholla_likelihood(log(zinc) ~ 1, d, ~ east + north)(unname(q)))
      refused("coordinates were", cholla_likelihood(zinc ~ 1, d, ~ I(east / 1000) + I(north / 1000))(q))
      refused("in degrees", cholla(zinc ~ 1, d, ~ lon + lat, fixed = q["range"]))
      stopifnot(cholla(log(zinc) ~ 1, d, ~ east + north, fixed = c(held, q["range"]))$converged)
      k <- 10
      scaled <- coef(cholla(zinc ~ 1, d, ~ I(east / k) + I(north / k), fixed = held), "covariance")
      k <- 1000
      refused("were `I(east/10), I(north/10)`", cholla_likelihood(zinc ~ 1, d, ~ I(east / k) + I(north / k))(scaled))
      turned <- cholla(zinc ~ 1, d, ~ lon + lat, covariance = "anisotropic", centre = c(40, 60), fixed = held)
      loglik <- cholla_likelihood(zinc ~ 1, d, ~ lon + lat, covariance = "anisotropic")
      refused("the fit has the centre 40,60", loglik(turned$parameters))
      stopifnot(all.equal(predict(turned, d, data = d)$mean, predict(turned, d)$mean))

      fit <- suppressWarnings(cholla(zinc ~ lon, d, ~ east + north, covariance = "nested", max_evaluations = 2))
      for (saved in list(fit, `[[<-`(fit, "meaning", NULL))) for (call in alist(
        predict(saved, d), predict(saved, d, data = d), cholla_validate(saved), simulate(saved),
        cholla_predict_regions(saved, d, d$day),
        cholla_regions(transform(predict(saved, d, nsim = 5), town = 1), d$day)
      )) {
        shown <- character()
        made <- withCallingHandlers(eval(call), warning = function(it) shown <<- c(shown, conditionMessage(it)))
        stopifnot(sum(grepl("not converged", shown)) == 1, isTRUE(grepl("not converged", attr(made, "warnings"))))
      }
      stopifnot(any(grepl("not converged", attr(suppressWarnings(anova(fit)), "heading"))))
    """)


def test_a_prediction_of_r_keeps_its_scale_or_is_refused(in_r):
    in_r("""
      towns <- data.frame(east = d$east, town = d$day)
      steps <- alist(
        transform(map, town = local), cbind(map, town = 1), cbind(town = 1, map), subset(map, TRUE, -north),
        merge(map, towns), within(map, town <- 1), rbind(map[1:9, ], map[-(1:9), ]),
        transform(merge(map, towns), z = 1)[-1]
      )
      apply_to <- function(map, step, local = 1) cholla_regions(eval(step), rep(1, nrow(d)))$mean
      plain <- predict(cholla(zinc ~ 1, d, ~ east + north, fixed = held), d, nsim = 5)
      logs <- predict(cholla(log(zinc) ~ 1, d, ~ east + north, fixed = held), d, nsim = 5)
      for (step in steps) {
        stopifnot(all.equal(apply_to(plain, step), mean(plain$mean)))
        refused("this is a prediction of log(zinc)", apply_to(logs, step))
      }
      for (lost in list(data.frame(logs, town = 1), merge(towns, logs), rbind(plain[1:9, ], logs[-(1:9), ]))) {
        refused("lost the mark of its scale", cholla_regions(lost, rep(1, nrow(d))))
      }
      # As an earlier version saved them.
      earlier <- function(map, ...) structure(map, scale = NULL, class = c("cholla_prediction", "data.frame"), ...)
      for (step in alist(map, map[rev(seq_len(nrow(d))), ])) {
        stopifnot(all.equal(apply_to(earlier(plain), step), mean(plain$mean)))
        refused("a prediction of log(zinc)", apply_to(earlier(logs, transformed_response = "log(zinc)"), step))
      }
      refused("can only be", cholla_regions(logs, d$day, scale = "value"))
      stopifnot(nrow(cholla_regions(data.frame(plain, town = 1), d$day, scale = "value")) == 4)
    """)


def test_every_client_has_the_same_scores_without_the_rows_that_are_set_aside(table, connection, ask, in_r, tmp_path):
    table = table.assign(noise=np.where(table.index < 5, 1e6, 0.001), zinc=table["zinc"] + 90 * (table.index < 5))
    point, sites = {"variance": 0.3, "range": 2e4, "smoothness": 0.5, "nugget": 0.01}, ["east", "north"]
    table.to_csv(data := tmp_path / "noisy.csv", index=False)
    listed = ",".join(f"{name}={value}" for name, value in point.items())
    for transform in None, "log":
        whole, sound = (
            cholla.Model(
                rows, "zinc", coordinates=sites, noise="noise", transform=transform, cluster=connection
            ).validate(point)
            for rows in (table, table[5:])
        )
        scores = whole.scores(0.8)
        assert list(scores) == pytest.approx(list(sound.scores(0.8)), rel=1e-3)
        assert list(whole.rows["set_aside"]) == list(table.index < 5) and "set_aside" not in sound.rows
        assert "not scored: 5" in repr(whole)
        assert pickle.loads(pickle.dumps(whole)).scores(0.8).equals(scores)
        flags = [
            "--value=zinc",
            "--coordinates=east,north",
            "--noise=noise",
            "--level=0.8",
            *["--transform=log"] * bool(transform),
        ]
        found = ask("validate", data, "--covariance=matern", "--with", listed, *flags, "--out", tmp_path / "rows.csv")
        assert [found[name] for name in scores.index] == pytest.approx(list(scores), rel=1e-6)
        assert (
            found["set_aside"]["rows"],
            found["unscored"],
            pd.read_csv(tmp_path / "rows.csv")["set_aside"].sum(),
        ) == (5, 0, 5)
        options = f'transform = "log", fixed = c(shift = 0, {listed})' if transform else f"fixed = c({listed})"
        printed = in_r(f"""
          fit <- cholla(zinc ~ 1, "noisy.csv", ~ east + north, noise = ~ noise, {options})
          found <- cholla_validate(fit, level = 0.8)
          cat(sprintf("%.17g", c(found$scores, sum(found$rows$set_aside))))
        """)
        assert list(map(float, printed.split())) == pytest.approx([*scores, 5], rel=1e-6)


@pytest.mark.parametrize("kind", ["rain", "counts", "background", "cheap sensors"])
def test_sound_rows_are_scored_although_others_are_far_more_precise(kind, connection):
    """The dry stations alone gave an RMSE of 2e-5 for a fit whose map of rain was zero everywhere."""
    draw = np.random.default_rng(1)
    x, y = draw.random((2, 200))
    field, errors = np.sin(7 * x) * np.cos(5 * y), draw.normal(size=200)
    rain, counts = np.round(np.maximum(10 * field + errors / 2, 0), 1), draw.poisson(np.exp(field))
    is_raised = abs(field) > 0.1
    by_value, by_place = np.where(is_raised, 1, 1e-3), np.where(x < 0.3, 0.1, 20)
    value, noise, variance = {
        "rain": (rain, (rain / 5) ** 2 + 1e-12, 1e-20),
        "counts": (counts, counts + 1e-6, 1e-20),
        "background": (10 * field * is_raised + by_value * errors, by_value**2, 30),
        "cheap sensors": (field + by_place * errors, by_place**2, 0.3),
    }[kind]
    table = pd.DataFrame({"x": x, "y": y, "value": value, "noise": noise})
    model = cholla.Model(table, noise="noise", cluster=connection)
    found = model.validate({"variance": variance, "range": 0.3, "smoothness": 0.5, "nugget": variance / 100})
    assert found.scores()["rmse"] == pytest.approx(np.sqrt(np.mean((value - found.rows["mean"]) ** 2)))


def test_every_client_notes_the_terms_that_r_finds_too_smooth_to_test(table, cluster, connection, in_r):
    printed = in_r("""
      fit <- cholla(zinc ~ height + day, d, ~ east + north, fixed = held)
      stopifnot(identical(unname(is.na(summary(fit)$coefficients[, 4])), c(TRUE, TRUE, FALSE)))
      print(fit)
    """)
    note = "The standard error may be too small for `intercept`, `height`, as the data span too few ranges"
    model = cholla.Model(table, "zinc ~ height + day", coordinates=["east", "north"], cluster=connection)
    fit = model.fit(fixed=FIXED)
    assert note in " ".join(printed.split()) and note in fit.summary()
    assert (
        note in shell("fits", "follow", fit.id, "--server", cluster.urls[0], env={"CHOLLA_TOKEN": cluster.token}).stdout
    )
    assert model.fit(fixed=fit.parameters._asdict()).notes == []


def test_the_cluster_completes_and_checks_the_record_of_a_fit_over_http(cluster, table, ask, tmp_path):
    table[["lon", "lat"]].assign(value=table["zinc"]).to_csv(data := tmp_path / "data.csv", index=False)
    dataset = cluster.request("POST", "/v1/datasets", data.read_bytes())["id"]

    def fitted(**more):
        optimize = {
            "covariance": "anisotropic",
            "transform": "log",
            "fixed": FIXED | {"shift": 0},
            "centre": [10, 51],
            **more,
        }
        return ask(
            "fits", "follow", cluster.request("POST", "/v1/fits", {"dataset": dataset, "optimize": optimize})["id"]
        )

    declared = {"geographic": True, "coordinates": ["lon", "lat"], "response": ["value"]}
    model = {"covariance": "anisotropic", "transform": "log"}
    record = fitted(data={"meaning": declared})["meaning"]
    assert record == declared | model | {"centre": [10, 51], "converged": True}
    question = {"from": record, "to": declared | model, "parameters": ["variance", "angle"]}
    assert cluster.request("POST", "/v1/transfers", question) == {"centre": [10, 51]}
    assert "logarithms" in refusal(cluster.request, "POST", "/v1/transfers", question | {"to": declared}).message
    (saved := tmp_path / "fit.json").write_text(json.dumps(bare := fitted()))
    assert bare["meaning"] == record
    table[["east", "north", "zinc"]].set_axis(["x", "y", "value"], axis=1).to_csv(
        metres := tmp_path / "metres.csv", index=False
    )
    assert "were in degrees" in ask("loglik", metres, "--fit", saved, "--coordinates=x,y")["error"]["message"]
    # As an earlier client asks.
    saved.write_text(json.dumps(fitted(name="log(zinc) ~ 1")))
    assert "does not say which coordinates" in ask("loglik", data, "--fit", saved)["error"]["message"]
