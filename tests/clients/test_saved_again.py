"""Three clean samples, saved again in the ways that people and spreadsheets save them. None may change the result."""

import bz2
import csv
import io
import lzma
import re
import unicodedata
import zipfile
from dataclasses import replace
from datetime import datetime

import openpyxl
import pandas as pd
import pytest
from asking import FILES, Question, at_the_shell, in_python, in_r

SAMPLES = [
    Question("stations.csv", -60.95767267470106, covariate="area"),
    Question("days.csv", -112.88586034738739, time="time"),
    Question("time-no-seconds-t.csv", -88.39052402568751, time="when"),
]


def text(rows, end="\n", **dialect):
    csv.writer(out := io.StringIO(), lineterminator=end, **dialect).writerows(rows)
    return out.getvalue()


def changed(rows, pattern, change):
    return [rows[0], *([change(cell) if re.fullmatch(pattern, cell) else cell for cell in row] for row in rows[1:])]


def numbers(rows, change):
    return changed(rows, r"-?\d+\.\d+", change)


def dates(rows, form):
    return changed(rows, r"\d{4}-.*", lambda cell: datetime.fromisoformat(cell).strftime(form))


def padded(rows, *cells):
    return [*cells, *[""] * (len(rows[0]) - len(cells))]


def workbook(rows):
    book, file = openpyxl.Workbook(), io.BytesIO()
    for row in [["Annual report"], [], *changed(rows, r"\d{4}-.*", datetime.fromisoformat)]:
        book.active.append([None, *(float(it) if re.fullmatch(r"[\d.]+", str(it)) else it for it in row)])
    book.create_sheet("empty")
    book.create_sheet("Read me", 0).append(["Version", 2])
    book.save(file)
    return file.getvalue()


def archive(rows):
    with zipfile.ZipFile(file := io.BytesIO(), "w", zipfile.ZIP_DEFLATED) as packed:
        for name, contents in ("README.txt", "notes"), ("__MACOSX/._data.csv", "\0"), ("export/data.csv", text(rows)):
            packed.writestr(name, contents)
    return file.getvalue()


def accents(rows):
    return text(rows).replace("urban", "städtisch")


def commas(rows):
    return numbers(rows, lambda cell: cell.replace(".", ","))


WAYS = {
    "Windows": lambda rows: text(rows, "\r\n").encode("utf-8-sig"),
    "an old Mac": lambda rows: text(rows, "\r"),
    "mixed line ends": lambda rows: text(rows[:9], "\r\n") + text(rows[9:]).rstrip(),
    "Unicode text": lambda rows: text(rows, "\r\n", delimiter="\t").encode("utf-16"),
    "bars": lambda rows: text(rows, delimiter="|"),
    "all in quotes": lambda rows: text(rows, quoting=csv.QUOTE_ALL),
    "spaces after commas": lambda rows: text(rows).replace(",", ", "),
    "tabs around commas": lambda rows: text(rows).replace(",", "\t,\t") + "End\n",
    "a stated separator": lambda rows: "sep=;\n" + text(rows, delimiter=";"),
    "a German spreadsheet": lambda rows: text(commas(dates(rows, "%d.%m.%Y %H:%M")), delimiter=";"),
    "quoted decimal commas": lambda rows: text(commas(rows)),
    "an American spreadsheet": lambda rows: text(dates(rows, "%-m/%-d/%Y %-I:%M %p")),
    "names of months": lambda rows: text(dates(rows, "%d %b %Y %H:%M")),
    "exponents": lambda rows: text(numbers(rows, lambda cell: f"{float(cell):.8E}")),
    "a title": lambda rows: text([padded(rows, "Annual report"), padded(rows), *rows]),
    "details of the export": lambda rows: "Exported,2024-05-01\nLatitude,51.2\nRows,20\n\n" + text(rows),
    "groups above the names": lambda rows: text([padded(rows, "Station", "Place", "", "Measured"), *rows]),
    "units below the names": lambda rows: text([rows[0], padded(rows, "", "degrees_east", "degrees_north"), *rows[1:]]),
    "comments": lambda rows: f"# columns: {', '.join(rows[0])}\n{text(rows[:5])}# moved, see log\n{text(rows[5:])}",
    "a footnote": lambda rows: text(rows) + "\nSource: the example network\n",
    "a code fence": lambda rows: f"```csv\n{text(rows)}```\n",
    "empty rows": lambda rows: text([*rows[:4], padded(rows), [" "], *rows[4:], padded(rows), padded(rows)]),
    "rows that end in a comma": lambda rows: text([rows[0], *([*row, ""] for row in rows[1:])]),
    "two files joined": lambda rows: text([*rows[:7], rows[0], *rows[7:]]),
    "names in capitals": lambda rows: text([[f"{name.upper()} " for name in rows[0]], *rows[1:]]),
    "reversed columns": lambda rows: text([row[::-1] for row in rows]),
    "an accent apart": lambda rows: accents(rows).replace("ä", unicodedata.normalize("NFD", "ä"), 1),
    "a workbook": workbook,
    "an archive": archive,
    "bzip2": lambda rows: bz2.compress(text(rows).encode()),
    "xz": lambda rows: lzma.compress(text(rows).encode()),
}


@pytest.fixture(scope="module")
def questions(tmp_path_factory):
    folder, questions = tmp_path_factory.mktemp("saved"), {}
    for sample in SAMPLES:
        rows = list(csv.reader((FILES / sample.file).read_text().splitlines()))
        for way, save in WAYS.items():
            contents, path = save(rows), folder / f"{way} {sample.file}"
            path.write_bytes(contents if isinstance(contents, bytes) else contents.encode())
            questions[path.name] = replace(sample, file=path)
    # The last sample has times of day.
    apart = text(dates(rows, "%d-%m-%Y|%H:%M")).replace("|", ",").replace("when", "date,hour")
    (path := folder / "apart.csv").write_text(apart)
    return questions | {"apart": replace(sample, file=path, time="date,hour")}


def test_the_date_and_the_time_may_be_two_columns(questions, cluster, connection, run, r_library, tmp_path):
    question = questions["apart"]
    question.check(at_the_shell(question, cluster))
    for read in str, pd.read_csv, lambda path: pd.read_csv(path, parse_dates=["date"], dayfirst=True):
        question.check(in_python(question, connection, read))
    question.check(in_r({"apart": question}, cluster, run, r_library, tmp_path, "read.csv")["apart"])


@pytest.mark.parametrize("way", WAYS)
def test_at_the_shell_and_in_python(way, questions, cluster, connection):
    for question in (questions[f"{way} {sample.file}"] for sample in SAMPLES):
        question.check(at_the_shell(question, cluster))
        question.check(in_python(question, connection))


def test_in_r(questions, cluster, run, r_library, tmp_path):
    answers = in_r(questions, cluster, run, r_library, tmp_path)
    for name, question in questions.items():
        question.check(answers[name])
