"""Seeded cases for the benchmarks: a dataset, and the parameters that it was drawn from or that fit it. Needs NumPy and SciPy.

A case depends only on its name and its size:

    drawn-SEED-INDEX   the layout goes round with INDEX; the model and the units are drawn
    noisy-SEED-INDEX   the same with a further error in each row, whose variance is known
    alike-SEED-LAYOUT  that layout under the model of `medium`, so that layouts can be compared
    medium, slab, ...  the cases in NAMED; medium-SEED draws one afresh
    co2_airs, ...      the real data in `harness.REAL`, centred; a size takes the first rows
"""

import dataclasses
import functools
import gzip
import json
import math
import uuid
import zlib
from pathlib import Path

import numpy as np
from harness import REAL

from . import field, layouts
from .layouts import log_uniform

PARAMETERS = ("variance", "range", "smoothness", "nugget")
DEFAULT_SITES = 50_000
SURFACES = (layouts.uniform, layouts.cities, layouts.roads, layouts.swaths, layouts.raster, layouts.stations, layouts.sphere, layouts.slab)
LAYOUTS = (*SURFACES, layouts.cube, layouts.boreholes)
MEDIUM = (1, 0.1, 0.5, 0.05)
# The cases on which commit fd1a3f4 needs further attempts. In `long` and `smooth` the log-likelihood is near zero.
CLIFFS = {
    "long": (layouts.uniform, (1, 1, 0.5, 0.05)),
    "smooth": (layouts.uniform, (1, 0.05, 2.5, 0.05)),
    "slab": (functools.partial(layouts.slab, thickness=0.003), MEDIUM),
    "boreholes": (layouts.boreholes, MEDIUM),
    "cube": (layouts.cube, MEDIUM),
    "swaths": (layouts.swaths, MEDIUM),
    "no_nugget": (layouts.uniform, (1, 0.1, 0.5, 0)),
    "clusters": (layouts.clusters, MEDIUM),
}
NAMED = {
    "medium": (layouts.uniform, MEDIUM),
    "strong": (layouts.uniform, (1, 0.3, 0.5, 0.05)),
    "cities": (layouts.cities, (1, 0.05, 0.8, 0.1)),
    **CLIFFS,
}


@dataclasses.dataclass(frozen=True)
class Case:
    name: str
    traits: str
    axes: list
    table: np.ndarray  # a row holds the coordinates and then the value
    parameters: dict
    noise: np.ndarray | None = None  # the known error variance of each row

    @property
    def sites(self):
        return len(self.table)

    @property
    def geographic(self):
        return self.axes[0] == "lon"

    @property
    def request(self):
        """What an evaluation must say beside the parameters."""
        return {} if self.noise is None else {"noise": "noise"}

    def csv(self):
        table = self.table if self.noise is None else np.column_stack([self.table, self.noise])
        rows = (",".join(map(repr, row)) for row in table.tolist())
        return "\n".join([",".join([*self.axes, "value", *self.request.values()]), *rows, ""]).encode()

    def scaled(self, factor):
        """The values in other units, which lowers the log-likelihood by `sites * log(factor)`."""
        table = self.table * [*(1 for _ in self.axes), factor]
        variances = {name: self.parameters[name] * factor**2 for name in ("variance", "nugget")}
        noise = None if self.noise is None else self.noise * factor**2
        return dataclasses.replace(self, table=table, parameters=self.parameters | variances, noise=noise)

    def noisy(self, name):
        """The variances span one to four orders of magnitude. In a third of the cases a few rows are flagged by a huge one."""
        rng, table = np.random.default_rng(zlib.crc32(name.encode())), self.table.copy()
        spread, is_flagged = log_uniform(rng, 10, 1e4) ** 0.5, rng.random() < 1 / 3
        noise = log_uniform(rng, 1e-3, 1) * log_uniform(rng, 1 / spread, spread, self.sites)
        if is_flagged:
            noise[rng.integers(self.sites, size=rng.integers(1, 50))] = log_uniform(rng, 1e4, 1e8)
        noise *= self.parameters["variance"]
        table[:, -1] += np.sqrt(noise) * rng.standard_normal(self.sites)
        return dataclasses.replace(self, name=name, traits=f"{self.traits}, known noise{', flagged rows' * is_flagged}", table=table, noise=noise)

    def centred(self):
        return dataclasses.replace(self, table=self.table - [*(0 for _ in self.axes), self.table[:, -1].mean()])

    def standardized(self):
        return self.centred().scaled(1 / float(self.table[:, -1].std()))

    def turned(self):
        """The sites rotated and the rows reversed: the same likelihood, but by other cells, neighbours and roundings."""
        table, angle = self.table[::-1].copy(), 0.6
        if self.geographic:
            table[:, 0] = (table[:, 0] + math.degrees(angle) + 180) % 360 - 180
        else:
            x, y = (table[:, :2] - table[0, :2]).T
            table[:, 0], table[:, 1] = x * math.cos(angle) - y * math.sin(angle), x * math.sin(angle) + y * math.cos(angle)
        return dataclasses.replace(self, table=table, noise=None if self.noise is None else self.noise[::-1])

    def __str__(self):
        variance, reach, smoothness, nugget = (self.parameters[name] for name in PARAMETERS)
        reach /= extent(self.table[:, :-1], self.geographic)
        return f"{self.traits}, range {reach:.2g} of the extent, smoothness {smoothness:.2f}, nugget {nugget / variance:.1g} of the variance"


def extent(coordinates, geographic):
    return float(np.ptp(field.in_space(coordinates, geographic), axis=0).max())


def axes_of(coordinates, geographic):
    return ["lon", "lat"] if geographic else ["x", "y", "z"][: coordinates.shape[1]]


def simulated(name, traits, coordinates, geographic, model, rng):
    parameters = dict(zip(PARAMETERS, map(float, model)))
    table = np.column_stack([coordinates, field.draw(coordinates, geographic, parameters, rng)])
    return Case(name, traits, axes_of(coordinates, geographic), table, parameters)


def drawn(seed, index, sites):
    """The model and the units do not depend on the size."""
    rng, for_sites = np.random.default_rng([seed, index]).spawn(2)
    layout = LAYOUTS[index % len(LAYOUTS)]
    coordinates, geographic = layout(sites, for_sites), layout is layouts.sphere
    smoothness = rng.choice([0.5, 1.5, 2.5]) if rng.random() < 0.2 else log_uniform(rng, 0.3, 2.5)
    nugget = log_uniform(rng, 1e-4, 1)
    # Without a nugget, repeated sites make the matrix singular, and a smooth field makes it so in double precision.
    if rng.random() < 0.2 and smoothness <= 1 and layout is not layouts.stations:
        nugget = 0
    if rng.random() < 1 / 3 and not geographic:  # in metres, far from the origin
        coordinates = coordinates * log_uniform(rng, 1e4, 1e6) + [5e5, 5e6, 0][: coordinates.shape[1]]
    model = 1, log_uniform(rng, 0.01, 1) * extent(coordinates, geographic), smoothness, nugget
    is_standardized = (seed + index) % 3 == 0
    traits = layout.__name__ + ", standardized" * is_standardized
    case = simulated(f"drawn-{seed}-{index}", traits, coordinates, geographic, model, for_sites)
    return case.standardized() if is_standardized else case.scaled(float(log_uniform(rng, 0.01, 100)))


def real(name, sites, data):
    with gzip.open(Path(data, f"{name}.csv.gz"), "rt") as file:
        axes = file.readline().split(",")[:2]
        table = np.loadtxt(file, delimiter=",", usecols=range(3), max_rows=sites)
    return Case(name, "real", axes, table, dict(zip(PARAMETERS, map(float, REAL[name])))).centred()


def make(name, sites):
    match name.split("-"):
        case [stem] | [stem, _] if stem in NAMED:
            (layout, model), rng = NAMED[stem], np.random.default_rng(zlib.crc32(name.encode()))
            return simulated(name, stem, layout(sites, rng), False, model, rng)
        case ["drawn", seed, index]:
            return drawn(int(seed), int(index), sites)
        case ["alike", seed, kind] if layout := {it.__name__: it for it in LAYOUTS}.get(kind):
            rng, geographic = np.random.default_rng(int(seed)), layout is layouts.sphere
            coordinates, (variance, reach, *rest) = layout(sites, rng), MEDIUM
            return simulated(name, kind, coordinates, geographic, (variance, reach * extent(coordinates, geographic), *rest), rng)
    raise SystemExit(f"no case is called {name}; there are drawn-SEED-INDEX, noisy-SEED-INDEX, alike-SEED-LAYOUT, {', '.join([*NAMED, *REAL])}")


def load(name, sites, cache, data=None):
    """Generates a case, or reads it from the folder `cache`, which several programs may share. `data` holds the real data."""
    if name in REAL:
        if data is None:
            raise SystemExit(f"{name} is real data: name its folder with --data")
        return real(name, sites, data)
    if name.startswith("noisy-"):
        return load(name.replace("noisy", "drawn"), sites, cache).noisy(name)
    path = Path(cache, f"{name}@{sites or DEFAULT_SITES}.npz")
    if not path.exists():
        case, draft = make(name, sites or DEFAULT_SITES), path.with_name(f"{uuid.uuid4().hex}.npz")
        path.parent.mkdir(parents=True, exist_ok=True)
        np.savez(draft, table=case.table, about=json.dumps([case.traits, case.axes, case.parameters]))
        draft.rename(path)
    with np.load(path) as stored:
        traits, axes, parameters = json.loads(stored["about"].item())
        return Case(name, traits, axes, stored["table"], parameters)


def add_arguments(parser):
    parser.add_argument("--data", type=Path, metavar="FOLDER", help="holds the real data, as NAME.csv.gz")
    parser.add_argument(
        "--cache", type=Path, metavar="FOLDER", default=Path(__file__).resolve().parents[2] / "target/cases",
        help="keeps generated cases, and every answer to them (default: target/cases)",
    )
