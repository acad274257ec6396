"""Smaller ways in which one input means two things, or a sound one is refused (P83, P78, P86, P22)."""

import warnings

import cholla
import geopandas
import numpy as np
import pandas as pd
from _maps_common import FLAGS, PARAMETERS, UTM, Dense, Findings, node, r, shell, sites, survey
from cholla.sklearn import ChollaRegressor
from verdict import verdict

warnings.simplefilter("ignore")
data, new, findings = survey(), sites(20, 2), Findings(is_sound=True)
code = np.random.default_rng(0).integers(0, 3, len(data))
with node() as folder:
    points = geopandas.GeoDataFrame(data, geometry=geopandas.points_from_xy(data.x, data.y, crs=UTM))

    points.assign(soil=np.array(["clay", "sand", ""])[code]).to_parquet(folder / "points.parquet")
    right = shell("loglik", folder / "points.parquet", *FLAGS, "--covariates", "soil", "--drop-missing")["loglik"]
    findings.loglik("a. GeoParquet", cholla.Model(folder / "points.parquet", "value ~ soil", drop_missing=True).loglik(PARAMETERS), right)

    points.assign(day=pd.Timestamp("2020-01-01") + pd.to_timedelta(code**2, "D")).to_file(folder / "points.gpkg")
    right = cholla.Model(folder / "points.gpkg", "value ~ day").loglik(PARAMETERS)
    findings.loglik("b. dates in R", r(folder, 'cholla_likelihood(value ~ day, "points.gpkg")(p)'), right)

    model = cholla.Model.from_arrays(data[["y", "x"]], data.value)
    findings.means("c. control, an array", model.predict(PARAMETERS, new[["y", "x"]].to_numpy()).mean, Dense(data).predict(new)[0])
    findings.means("c. a frame", model.predict(PARAMETERS, new[["y", "x"]]).mean, Dense(data).predict(new)[0])
    with_terms = lambda table: table.assign(x1=np.sin(table.x / 3e3), x2=np.cos(table.y / 2e3), z=table.y)
    known, wanted = with_terms(data), with_terms(new)
    for axes, terms in (["y", "x"], ["x2", "x1"]), (["x", "y"], ["x2"]), (["x", "z"], ["x1"]):
        design = lambda table: table[terms].assign(constant=1)
        right = Dense(known.drop(columns="z"), design=design(known)).predict(new, design(wanted))[0]
        other = cholla.Model.from_arrays(known[axes], known.value, known[terms])
        table = wanted.assign(y=0) if "z" in axes else wanted
        findings.means(f"c. {axes} and {terms}, a frame", other.predict(PARAMETERS, table).mean, right)
        findings.means("arrays", other.predict(PARAMETERS, wanted[axes].to_numpy(), wanted[terms].to_numpy()).mean, right)

    data.assign(район=[f"Александровский муниципальный район {row % 80}" for row in range(len(data))]).to_csv(folder / "data.csv", index=False)
    assert shell("fit", folder / "data.csv", "--covariates", "район")["state"] == "done"
    try:
        cholla.Model(folder / "data.csv", covariates=["район"]).fit(fixed=PARAMETERS)
    except cholla.TooLarge as error:
        findings.note(True, f"d. {error}")

    data.assign(year=2020 + code, month=np.arange(len(data)) % 3).to_csv(folder / "months.csv", index=False)
    summed, joined = r(folder, """sapply(c(~ year + month, ~ paste(year, month)), function(labels) {
        cholla_likelihood(value ~ 1, "months.csv", replicate = labels)(p)
    })""")
    findings.loglik("e. two columns of replicates", summed, joined)

    kinds = {
        "periods": pd.period_range("2020-01", periods=3, freq="M"),
        "durations": pd.to_timedelta([2, 0, 1], "D"),
        "dates": pd.to_datetime(["2021-03-01", "2020-01-01", "2020-06-01"]),
    }
    columns = {kind: pd.Categorical.from_codes(code, levels) for kind, levels in kinds.items()}
    for kind, column in (columns | {"sparse": pd.arrays.SparseArray(code * 1.0, fill_value=0.0)}).items():
        table = data.assign(group=column)
        fit = cholla.Model(table, covariates=["group"]).fit(fixed=PARAMETERS)
        try:
            fit.save(folder / "fit.zip")
            findings.means(f"f. saved {kind}", cholla.load(folder / "fit.zip").predict(table[:9]).mean, fit.predict(table[:9]).mean)
        except Exception as error:
            findings.note(True, f"f. saved {kind}: {error!r}")

    try:
        model.predict(PARAMETERS, new, draws=np.int64(2), seed=np.int64(1))
    except TypeError as error:
        findings.note(True, f"g. {error}")

    degrees = pd.DataFrame({"lon": data.x / 1e4, "lat": data.y / 1e5})
    fixed = PARAMETERS | {"range": 50}
    right = cholla.Model(degrees.assign(value=data.value)).predict(fixed, degrees[:9] + 0.1).mean
    estimator = ChollaRegressor(["lon", "lat"], fixed=fixed).fit(degrees, data.value)
    findings.means("h. the estimator with lon and lat", estimator.predict(degrees[:9] + 0.1), right)
verdict(findings.is_bug, findings.seen)
