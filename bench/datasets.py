#!/usr/bin/env python3
"""The data of the benchmarks that run on separate machines, made with the standard library and `cholla simulate`.

    bench/datasets.py --seed 7 --datasets FOLDER medium:800000 cities+nugget=0.01:200000 argo_temp:32436 --data FOLDER

A case is one of `harness.CASES`, `sphere` or `rings`, perhaps with changed parameters and then `+cube` for a solid cloud, or the first rows of real data. A million sites take a core
about a minute, so this script prepares the files beforehand. The benchmarks make whatever they do not find.
"""

import argparse
import csv
import dataclasses
import gzip
import itertools
import math
import statistics
import subprocess
import tempfile
import uuid
from pathlib import Path

import harness

PARAMETERS = "variance", "range", "smoothness", "nugget"
IN_A_CUBE = "+cube"
TURN = 0.6
# On the rings of a disc, `exact_rings.py` knows the exact answer.
SIMULATED = harness.CASES | {
    "sphere": {"variance": 1.0, "range": 600.0, "smoothness": 0.7, "nugget": 0.1},
    "rings": harness.CASES["medium"],
}


@dataclasses.dataclass(frozen=True)
class Data:
    case: str
    sites: int
    seed: int

    @property
    def parameters(self):
        name, *changes = self.case.removesuffix(IN_A_CUBE).split("+")
        usual = SIMULATED.get(name) or dict(zip(PARAMETERS, map(float, harness.REAL[name])))
        return usual | {parameter: float(value) for parameter, value in (change.split("=") for change in changes)}

    @property
    def rows(self):
        radii, count = rings(self.sites)
        return len(radii) * count if self.case.startswith("rings") else self.sites

    def path(self, options):
        """Of its gzipped CSV."""
        return _kept(options, f"{self.case}-{self.sites}-{self.seed}", lambda: self._make(options))

    def turned(self, options):
        """The same with the sites rotated: the same likelihood, but by other cells, neighbours and roundings."""
        return _kept(options, f"{self.case}-{self.sites}-{self.seed}-turned", lambda: turned(self._csv(options)))

    def mirrored(self, image, options):
        """One of the eight mirror images of a plane, or four of the sphere, so that analysts can each upload another file that is as hard."""

        def make():
            header, *rows = self._csv(options).decode().splitlines()
            negated = [(lambda text: text[1:] if text[0] == "-" else f"-{text}") if image & bit else str for bit in (1, 2)]
            rows = (f"{negated[0](x)},{negated[1](y)},{value}" for x, y, value in (row.split(",") for row in rows))
            return "\n".join(["y,x,value" if image & 4 and header.startswith("x") else header, *rows, ""]).encode()

        return _kept(options, f"{self.case}-{self.sites}-{self.seed}-image{image}", make) if image else self.path(options)

    def _csv(self, options):
        return gzip.decompress(self.path(options).read_bytes())

    def _make(self, options):
        name = self.case.split("+")[0]
        if name == "rings":
            return on_rings(options.binary, self)
        if name == "sphere":
            return harness.simulate(options.binary, "medium", self.sites, self.seed, [*self.parameters.items(), ("layout", name)])
        if name in harness.CASES:
            layout = [("layout", "cube")] * self.case.endswith(IN_A_CUBE)
            return harness.simulate(options.binary, name, self.sites, self.seed, [*self.parameters.items(), *layout])
        with gzip.open(Path(options.data, f"{name}.csv.gz"), "rt") as file:
            header, *rows = itertools.islice(csv.reader(file), 1 + self.sites)
        if len(rows) < self.sites:
            raise SystemExit(f"{name} has only {len(rows)} rows")
        mean = statistics.fmean(float(row[2]) for row in rows)
        return "\n".join([",".join(header[:3]), *(f"{x},{y},{float(value) - mean!r}" for x, y, value, *_ in rows), ""]).encode()


def rings(sites):
    """The radii of a disc's rings, and the even number of sites on each. The disc has a hole, and up to so many sites."""
    count = max(2, round(math.sqrt(sites / 5)))
    return [0.1 + 0.4 * ring / (count - 1) for ring in range(count)], sites // count // 2 * 2


def on_rings(binary, data):
    """The rows go ring by ring."""
    radii, count = rings(data.sites)
    angles = [2 * math.pi * step / count for step in range(count)]
    sites = [f"{radius * math.cos(angle)!r},{radius * math.sin(angle)!r}" for radius in radii for angle in angles]
    with tempfile.NamedTemporaryFile("w", suffix=".csv") as like:
        like.writelines(["x,y,value\n", *(f"{site},{row}\n" for row, site in enumerate(sites))])
        like.flush()
        command = [binary, "simulate", "--like", like.name, "--seed", str(data.seed), *(f"--{name}={value}" for name, value in data.parameters.items())]
        draws = csv.DictReader(subprocess.run(command, check=True, capture_output=True, text=True).stdout.splitlines())
    return "\n".join(["x,y,value", *(f"{site},{row['draw1']}" for site, row in zip(sites, draws, strict=True)), ""]).encode()


def turn(x, y):
    return x * math.cos(TURN) - y * math.sin(TURN), x * math.sin(TURN) + y * math.cos(TURN)


def turned(table):
    """Of a CSV file with two coordinates, perhaps a third that stays, and a value."""
    header, *rows = table.decode().splitlines()
    move = (lambda lon, lat: ((lon + math.degrees(TURN) + 180) % 360 - 180, lat)) if header.startswith("lon") else turn
    rows = ("{!r},{!r},{}".format(*move(float(x), float(y)), value) for x, y, value in (row.split(",", 2) for row in rows))
    return "\n".join([header, *rows, ""]).encode()


def _kept(options, name, make):
    if not (path := Path(options.datasets, f"{name}.csv.gz")).exists():
        path.parent.mkdir(parents=True, exist_ok=True)
        (draft := path.with_name(uuid.uuid4().hex)).write_bytes(gzip.compress(make(), 1, mtime=0))
        draft.rename(path)
    return path


def add_arguments(parser):
    default = Path(__file__).resolve().parent.parent / "target/datasets"
    parser.add_argument("--datasets", type=Path, default=default, metavar="FOLDER", help="keeps the datasets (default: target/datasets)")
    parser.add_argument("--data", type=Path, metavar="FOLDER", help="holds the real data, as NAME.csv.gz")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+", metavar="CASE:SITES")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--binary", default=harness.BINARY)
    add_arguments(parser)
    options = parser.parse_args()
    for case, sites, *_ in (text.split(":") for text in options.cases):
        print(Data(case, int(sites), options.seed).path(options), flush=True)


if __name__ == "__main__":
    main()
