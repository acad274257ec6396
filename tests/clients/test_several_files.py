"""A folder or a glob of files is one table, in the shell, Python and R. A long table is uploaded in parts."""

import cholla
import pandas as pd
import pytest
from asking import FILES, POINT, Question, at_the_shell, in_python, in_r
from test_agency_files import STATIONS

TABLE = pd.read_csv(FILES / "names-longitude-latitude.csv", dtype=str)[["longitude", "latitude", "value"]]


@pytest.fixture(scope="module")
def questions(tmp_path_factory):
    root, days = tmp_path_factory.mktemp("several"), [TABLE[day::3] for day in range(3)]

    def folder(name, last=days[2], ending="csv"):
        (root / name / "later").mkdir(parents=True)
        (root / name / "_SUCCESS").touch()
        (root / name / ".notes").write_text("no table")
        for path, day in ("1", days[0]), ("2", days[1].iloc[:, ::-1].assign(more=1)), ("later/3", last):
            path = root / name / f"{path}.{ending}"
            write = day.apply(pd.to_numeric).to_parquet if ending == "parquet" else day.to_csv
            write(path, index=False)
        return root / name

    def with_cell(cell):
        return days[2].assign(value=[*days[2].value[:1], cell, *days[2].value[2:]])

    (folder("[flat]", ending="csv.gz") / "later/3.csv.gz").rename(root / "[flat]/3.csv.gz")
    (root / "empty").mkdir()

    def two(name, first, second):
        (root / name).mkdir()
        for nth, text in enumerate([first, second]):
            (root / name / f"{nth}.csv").write_text(text)
        return root / name

    commas, points = "x;y;value\n3;1;1,234\n4;1;2,125\n", "x;y;value\n1;1;1.234\n2;2;2.125\n"
    return {
        "folder": Question(folder("sound"), STATIONS),
        "odd name": Question(root / "[flat]", STATIONS),
        "glob": Question(root / "?flat?/[0-9]*.gz", STATIONS),
        "parquet": Question(folder("typed", ending="parquet"), STATIONS),
        "word": Question(folder("word", with_cell("high")), "later/3.csv: row 2, column"),
        "code": Question(folder("code", with_cell("-9999")), "later/3.csv: row 2, column"),
        "column": Question(folder("column", days[2].rename(columns={"value": "v"})), "3.csv: it needs one column"),
        "thousands": Question(two("a", commas, "x;y;value\n1;1;1.5\n"), "0.csv: row 1, column"),
        "decimals": Question(two("b", "x;y;value\n5;1;1,5\n", points), "1.csv: row 1, column"),
        "stated": Question(two("c", "x,y,value\n1,1,1.5\n", commas), "own file", reading={"decimal": "comma"}),
        "heights": Question(two("d", "x,y,value\n1,1,1\n", "x,y,z,value\n1,2,3,4\n"), "0.csv: it needs one column"),
        "no match": Question(root / "*.txt", "no file"),
        "empty": Question(root / "empty", "no file"),
    }


def test_at_the_shell_and_in_python(questions, cluster, connection):
    for it in questions.values():
        it.check(at_the_shell(it, cluster))
        it.check(in_python(it, connection))


def test_in_r(questions, cluster, run, r_library, tmp_path):
    for name, found in in_r(questions, cluster, run, r_library, tmp_path).items():
        questions[name].check(found)


def test_python_uploads_in_parts(connection, monkeypatch):
    monkeypatch.setattr(cholla.cluster, "UPLOAD_BYTES", 100)
    csv = TABLE.set_axis(["lon", "lat", "value"], axis=1).to_csv(index=False).encode()
    stored = connection.download(connection.upload(csv + b"\n" * 500))
    assert stored.count(b"value") > 2 and stored.replace(b"lon,lat,value\n", b"").split() == csv.split()[1:]
    model = cholla.Model(TABLE.apply(pd.to_numeric), cluster=connection)
    assert model.evaluate(POINT).loglik == pytest.approx(STATIONS)
    with pytest.raises(cholla.InvalidInput, match=r"part \d+: row"):
        connection.upload(csv + b"1,2,three\n")
    assert connection.request("GET", "/v1/uploads")["uploads"] == []


def test_r_uploads_in_parts(cluster, run, r_library):
    script = f"""library(cholla); assignInNamespace("UPLOAD_CELLS", 20, "cholla")
    loglik <- cholla_likelihood(value ~ 1, "{FILES}/names-longitude-latitude.csv")
    cat(sprintf("%.17g", loglik(c({",".join(f"{name} = {value}" for name, value in POINT.items())}))))"""
    access = {"CHOLLA_SERVER": cluster.urls[0], "CHOLLA_TOKEN": cluster.token}
    assert float(run("Rscript", "-e", script, R_LIBS=r_library, **access)) == pytest.approx(STATIONS)
    newest = cluster.request("GET", "/v1/datasets")["datasets"][-1]
    assert cluster.request("GET", f"/v1/datasets/{newest['id']}/content").count("value") > 2
