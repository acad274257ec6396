"""No table is read only because the others look like a licence, are empty, or hold formulas without values."""

import zipfile

import openpyxl
from _maps_common import Findings, accept_refusals
from _read_by_all import shell_refuses
from _thirty_rows import FLAGS, ROWS, loglik, scene, text
from verdict import verdict

accept_refusals("has several tables")


def archive(first):
    with zipfile.ZipFile("two.zip", "w") as file:
        file.writestr(first, text(ROWS))
        file.writestr("private_sensors.csv", text(ROWS[:10]))
    return "two.zip"


def workbook(rows_of_2024, state_of_2023="visible"):
    book = openpyxl.Workbook()
    book.active.title = "2023"
    for sheet, rows in (book.active, ROWS), (book.create_sheet("2024"), rows_of_2024):
        for row in rows and [["x", "y", "value"], *rows]:
            sheet.append(row)
    book["2023"].sheet_state, book.active = state_of_2023, book["2024"]
    book.save("years.xlsx")
    return "years.xlsx"


def check(words, path, *flags):
    findings.note(not shell_refuses(words, "loglik", path, *FLAGS, *flags), f"{path} must be refused with: {words}")


findings = Findings()
with scene():
    assert loglik(archive("public_sensors.csv")) is None and loglik(workbook(ROWS[:10])) is None
    assert loglik("years.xlsx", "--table=2024") == loglik("two.zip", "--table=private_sensors.csv") < 0
    check("several tables", archive("licensed_sensors.csv"))
    check("is empty", workbook([]), "--table=2024")
    formulas = [[f"='2023'!A{nth}", f"='2023'!B{nth}", f"=1.9*'2023'!C{nth}"] for nth in range(2, 32)]
    check("several tables", workbook(formulas, "hidden"))

verdict(findings.is_bug, findings.seen)
