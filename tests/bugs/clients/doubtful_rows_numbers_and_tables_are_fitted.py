"""Files that could be read in two ways are each refused for their cause. Their nearest sound ones are read."""

import gzip
import os
import warnings
import zipfile
from pathlib import Path

import pandas as pd
from _maps_common import agrees
from _read_by_all import shell_refuses
from _thirty_rows import FLAGS, ROWS, loglik, scene, text
from verdict import verdict

TABLE = pd.DataFrame(ROWS, columns=["x", "y", "value"])
PEOPLE = [1000 * (1 + row % 5) + 390 for row in range(30)]
missed = []


def must_refuse(words, path, *flags):
    if not shell_refuses(words, "loglik", path, *FLAGS, *flags):
        missed.append(path)


def with_people(path, spacer, unit=""):
    TABLE.assign(people=[f"{it:,}{unit}".replace(",", spacer) for it in PEOPLE]).to_csv(path, index=False)
    return path, "--covariates=people"


with scene():
    TABLE.to_csv("clean.csv")
    right = loglik("clean.csv")
    for name in "Total 2023", "Mean value", "Total général", "Durchschnitt", "Итого":
        TABLE.rename(index={29: name}).to_csv(f"{name}.csv")
        must_refuse("named as a total", f"{name}.csv")
    TABLE.rename(index={7: "Mean Creek"}).to_csv("creek.csv")
    assert agrees(loglik("creek.csv"), right)
    TABLE.rename(index={7: "%7"}).to_csv("matlab.csv")
    must_refuse("may be a comment", "matlab.csv")

    counts = TABLE.assign(value=[f"{it:.3f}" for it in TABLE["value"][1:]] + ["12.5"])
    counts.to_csv("stray.csv", sep=";", decimal=",", index=False)
    must_refuse("is not a number under --decimal comma", "stray.csv", "--decimal=comma")
    must_refuse("make them numbers", *with_people("euros.csv", " ", " €"))
    if not agrees(loglik(*with_people("thin.csv", "\u2009")), loglik(*with_people("plain.csv", ""))):
        missed.append("thin.csv")

    os.mkdir("towns")
    TABLE[:15].to_excel("towns/a.xlsx", sheet_name="NO2", index=False)
    TABLE[15:].to_csv("towns/ozone.csv", index=False)
    assert agrees(loglik("towns"), right)
    must_refuse("ozone.csv: it has no table", "towns", "--table=NO2")
    with warnings.catch_warnings(action="ignore"), zipfile.ZipFile("twice.zip", "w") as archive:
        for rows in ROWS[:15], ROWS[15:]:
            archive.writestr("data.csv", text(rows))
    must_refuse("two files of one name", "twice.zip")
    with zipfile.ZipFile("two.zip", "w") as archive:
        for name in "data.csv", "licenses.csv":
            archive.writestr(name, text(ROWS))
    must_refuse("several tables", "two.zip")
    Path("percent.csv").write_text(text([["m", "m", 0.01], *ROWS]))
    if not agrees(loglik("percent.csv") or 0, right):
        missed.append("percent.csv")
    Path("data.parquet.gz").write_bytes(gzip.compress(TABLE.to_parquet()))
    must_refuse("unpack it", "data.parquet.gz")
    TABLE.assign(value=["=A2*2", *TABLE["value"][1:]]).to_excel("unworked.xlsx", index=False)
    must_refuse("never worked out", "unworked.xlsx", "--drop-missing")
    TABLE.assign(twice="=A2*2").to_excel("unused.xlsx", index=False)
    assert agrees(loglik("unused.xlsx"), right)

    os.mkdir("days")
    for name, rows in ("a", ROWS[:1]), ("b", ROWS[1:]):
        Path(f"days/{name}.csv").write_text(text(rows))
    if not agrees(loglik("days") or 0, right):
        missed.append("a file of one row")
verdict(bool(missed), f"misread, or refused for another cause: {missed}")
