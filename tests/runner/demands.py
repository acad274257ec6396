"""What each job takes of the machine, as `demands.tsv` declares it."""

import csv
from pathlib import Path
from typing import NamedTuple

TABLE = Path(__file__).with_name("demands.tsv")


class Demand(NamedTuple):
    seconds: float
    cores: float
    gibibytes: float


# A job that the table lacks begins early, and has room to spare.
UNDECLARED = Demand(seconds=90, cores=2, gibibytes=3)


def read() -> dict[str, Demand]:
    with TABLE.open(newline="") as file:
        _header, *rows = csv.reader(file, delimiter="\t")
    return {name: Demand(*map(float, amounts)) for *amounts, name in rows}


def write(demands: dict[str, Demand]) -> None:
    with TABLE.open("w", newline="") as file:
        table = csv.writer(file, delimiter="\t", lineterminator="\n")
        table.writerow([*Demand._fields, "job"])
        table.writerows([*(f"{amount:g}" for amount in demands[name]), name] for name in sorted(demands))
