"""Which terms and which objects can be new sites, and where a default grid lies."""

import io

import cholla
import geopandas
import numpy as np
import pandas as pd
import pyarrow
import pyarrow.parquet
import pytest
import rasterio
from cluster import BINARY, as_flags
from PIL import Image as Picture
from raster_files import Image

POINT = {"variance": 1.5, "range": 0.2, "smoothness": 0.5, "nugget": 0.2}
BY_ROW = [
    "np.hypot(height, slope / np.pi) + I(height > 0):slope",
    "I(scale(height) ** 2) + poly(center(slope), 2) + bs(x, df=4)",
    "np.where(height > 0, height, 0) + slope.clip(-1, 1)",
    "np.select([height < 0, slope < 0], [1, x], 0)",
    "C(np.digitize(height, [-0.5, 0.5]), Treatment(1)) + I(np.array([1, 5, 2])[code])",
    "I(day.dt.day_of_year) + C(soil.str[:1]) + code.isin([1]):height",
    "soil.map({'clay': 1, 'sand': 4}) + height.apply(lambda it: max(it, 0))",
]
TIED = [
    "np.minimum(height, height.max())",
    "poly(height - height.mean(), 2)",
    "height.rank()",
    "np.cumsum(height)",
    "np.maximum.accumulate(height)",
    "I(height * np.arange(120))",
    "I(height.values[::-1])",
    "I(soil.astype('category').cat.codes)",
    "height.apply('cumsum')",
    "np.digitize(height, np.quantile(height, [0.5]))",
]


@pytest.fixture(scope="module")
def table(survey):
    labels = {"soil": ["clay", "sand"] * 60, "code": [0, 1, 2] * 40}
    return survey[:120].assign(day=pd.date_range("2020", periods=120), **labels)


@pytest.mark.parametrize("terms", BY_ROW)
def test_a_term_that_goes_by_row_is_the_same_among_other_rows(terms, table, connection):
    model = cholla.Model(table, f"value ~ {terms}", cluster=connection)
    assert model.predict(POINT, table[7:9]).mean == pytest.approx(model.predict(POINT, table).mean[7:9], abs=1e-5)


@pytest.mark.parametrize("term", TIED)
def test_any_other_term_is_fitted_but_not_predicted(term, table, connection):
    model = cholla.Model(table, f"value ~ {term}", cluster=connection)
    assert np.isfinite(model.loglik(POINT))
    with pytest.raises(cholla.InvalidInput, match="make it a column"):
        model.predict(POINT, table)


def test_a_spatial_object_is_never_read_as_a_plain_table(table, connection, tmp_path):
    points = geopandas.GeoDataFrame(table, geometry=geopandas.points_from_xy(table.x, table.y), crs=4326)
    points.to_parquet(path := tmp_path / "points.parquet")
    model = cholla.Model(points, "value", cluster=connection)
    with rasterio.open(Image().write(tmp_path)[0]) as image:
        for other in pyarrow.parquet.read_table(path), pyarrow.table(points.to_arrow()), points.union_all(), image:
            with pytest.raises(cholla.InvalidInput, match="would lose its coordinate system"):
                cholla.Model(other, cluster=connection)
            with pytest.raises(cholla.InvalidInput, match="would lose its coordinate system"):
                model.predict(POINT, other)
    projected = points.to_crs(3857).geometry.values
    assert model.predict(POINT, projected).mean == pytest.approx(model.predict(POINT, points).mean, abs=1e-5)


@pytest.mark.parametrize(("west", "cut"), [(176, -180), (-4, 0)], ids=["date line", "from 0 to 360"])
def test_a_grid_covers_sites_across_a_cut(west, cut, table, cluster, connection, run, r_library, tmp_path):
    own = table[["value"]].assign(lon=west + np.linspace(0, 8, 120), lat=-20 + 5 * table.y)
    own.to_csv(tmp_path / "joined.csv")
    own.assign(lon=(own.lon - cut) % 360 + cut).to_csv(path := tmp_path / "cut.csv")
    point, lines = POINT | {"range": 100}, pytest.approx(west + 2 * np.arange(5))
    bounds = (*((it - cut) % 360 + cut for it in (west, west + 8)), -20, -15)
    server = {"CHOLLA_SERVER": cluster.urls[0], "CHOLLA_TOKEN": cluster.token}

    def shell(data, *flags):
        return run(BINARY, "predict", data, *map(str, as_flags(point)), *flags, **server)

    model = cholla.Model(path, "value ~ lon", cluster=connection)
    for given in None, bounds:
        assert model.grid(5, given).lon.unique() == lines
        flags = [f"--bounds={','.join(map(str, given))}"] if given else []
        assert pd.read_csv(io.StringIO(shell(path, "--grid", "5x5", *flags))).lon.unique() == lines
    assert np.ptp(model.plot().get_xlim()) < 10
    for data in path, tmp_path / "joined.csv":
        shell(path, "--at", data, "--map", data.with_suffix(".png"))
    one, other = (np.asarray(Picture.open(tmp_path / it), int) for it in ("cut.png", "joined.png"))
    assert abs(one - other).mean() < 0.5

    # A trend was fitted to the file's own numbers.
    grid = model.grid(4)
    trend = model.evaluate(point).coefficients.estimates.values
    rest = pd.read_csv(path).eval(f"value = value - {trend[0]} - {trend[1]} * lon")
    right = cholla.Model(rest, intercept=False, cluster=connection).predict(point, grid).mean
    right = pytest.approx(right + trend[0] + trend[1] * ((grid.lon.to_numpy() - cut) % 360 + cut), abs=1e-4)
    assert model.predict(point, grid).mean == right
    assert pd.read_csv(io.StringIO(shell(path, "--grid", "4x4", "--covariates", "lon")))["mean"].to_numpy() == right
    code = f"""library(cholla); fixed <- c(variance = 1.5, range = 100, smoothness = 0.5, nugget = 0.2)
        fit <- cholla(value ~ lon, "{path}", fixed = fixed); pdf(NULL); plot(predict(fit))
        cat(diff(par("usr")[1:2]), cholla_grid(fit, 5)$lon[1:5], cholla_grid(fit, 5, c{bounds})$lon[1:5],
            predict(fit, cholla_grid(fit, 4))$mean)"""
    found = np.array(run("Rscript", "-e", code, R_LIBS=r_library, **server).split(), float)
    assert found[0] < 12 and found[1:6] == lines and found[6:11] == lines and found[11:] == right
