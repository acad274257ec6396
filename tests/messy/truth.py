"""What a case's data means, whatever holds it, and the dense solution for that."""

import datetime
from dataclasses import dataclass, field

import numpy as np
import pyproj
from dense_models import EARTH_RADIUS_KM
from scipy.spatial.distance import cdist

DEGREES, FEET = "EPSG:4326", "+proj=utm +zone=32 +datum=WGS84 +units=us-ft"
# EPSG:3035 lists its northing first.
SYSTEMS = [DEGREES, DEGREES, "EPSG:32632", "EPSG:32632", "EPSG:3857", "EPSG:3035", FEET]
TOKYO = datetime.timedelta(hours=9)

WORDS = [
    ["clay", "sand", "loam"],
    ["Clay", "clay", "CLAY"],
    ["глина", "песок", "ил"],
    ["Åre", "Öre", "Üre"],
    ["None", "Nan", "nil"],
    ["wet, cold", '6" pipe', "it's #1"],
    ["T", "F", "U"],
    ["a b", "a  b", "a.b"],
    ["2021-03-04", "2021-03-05", "2020-12-31"],
    [f"123e4567-e89b-12d3-a456-42661417400{k}" for k in range(3)],
]
# These may be one label that was typed in several ways.
ALIKE = [WORDS[1], WORDS[7]]
TRUTHS = ["TRUE", "FALSE"]
CODES = [["1", "2", "3"], ["11", "2", "100000"], ["-1", "0", "1"]]
NUMERALS = CODES + [
    ["01", "02", "10"],
    ["01", "1", "001"],
    ["0.5", "1.25", "2"],
    ["0.50", "1.50", "0.00001"],
    ["2021.1", "2021.10", "2021.2"],
    [str(10**18 + k) for k in range(3)],
    [str(k * 10**18 + 1) for k in (1, 2, 3)],
    [str(1234567890123450 + k) for k in range(3)],
    ["1e3", "1000", "10e2"],
    ["1", "2", "3b"],
]


class Dice:
    def __init__(self, seed, index):
        self.rng = np.random.default_rng([seed, index])

    def pick(self, options):
        return list(options)[self.rng.integers(len(options))]

    def chance(self, share):
        return bool(self.rng.random() < share)

    def shuffled(self, items):
        return [items[place] for place in self.rng.permutation(len(items))]


@dataclass
class Column:
    """Its `kind` is "number", "label" or "moment", and so its cells are floats, text or datetimes. None is a gap.

    Labels are `declared` unless the formula leaves it to their type to make them a factor.
    """

    name: str
    kind: str
    cells: list
    labels: list = field(default_factory=list)
    declared: bool = True

    @property
    def is_whole(self):
        return self.kind == "number" and all(cell is None or cell == int(cell) for cell in self.cells)


@dataclass
class Term:
    """A term in each language. The shell has only those with a `flag`. `design` gives columns with the same span."""

    python: str
    r: str
    design: object
    flag: tuple | None = None


def project(sites, source, target):
    if source == target or None in (source, target):
        return sites
    return np.column_stack(pyproj.Transformer.from_crs(source, target, always_xy=True).transform(*sites.T))


def scatter(dice, count, system, small):
    if system is None:
        return dice.rng.random((count, 2)) * 40 if small else [4e5, 56e5] + dice.rng.random((count, 2)) * 1e5
    return project([8, 50] + dice.rng.random((count, 2)), DEGREES, system)


def grid(dice, shape, system, small):
    """Row by row from the north-west."""
    corners = scatter(dice, 12, system, small)
    xs, ys = (np.linspace(corners[:, axis].min(), corners[:, axis].max(), shape[1 - axis]) for axis in (0, 1))
    return np.column_stack([axis.ravel() for axis in np.meshgrid(xs, ys[::-1])])


def numbers(dice, count):
    """Positive and all different. Singles hold them exactly, and the whole ones overflow in a narrow type's product."""
    top, unit = dice.pick([(120, 1), (30_000, 1), (2 * 10**6, 1), (1000, 8), (1000, 8)])
    return [float(it) for it in (1 + dice.rng.choice(top, count, replace=False)) / unit]


def moments(dice, count):
    step = datetime.timedelta(hours=dice.pick([24, 7]))
    return [datetime.datetime(2020, 2, 26) + int(it) * step for it in dice.rng.integers(9, size=count)]


def as_floats(column):
    if column.kind == "moment":
        return np.array([np.nan if it is None else (it - datetime.datetime(2020, 1, 1)).total_seconds() / 86400 for it in column.cells])
    return np.array(column.cells, float)


def indicators(column):
    return np.array([[cell == label for label in column.labels] for cell in column.cells], float)


def solve(sites, is_geographic, point, values, design, marks, old, new):
    """The log-likelihood of the `old` rows, and the means at the `new`. The design may have needless columns."""
    if is_geographic:
        lon, lat = np.radians(sites).T
        sites = EARTH_RADIUS_KM * np.column_stack([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)])
    scaled = sites / point["range"]
    if "time" in marks:
        scaled = np.column_stack([scaled, as_floats(marks["time"]) / point["time_range"]])
    sigma = point["variance"] * np.exp(-cdist(scaled, scaled))
    if "replicate" in marks:
        sigma *= indicators(marks["replicate"]) @ indicators(marks["replicate"]).T
    noise = point["nugget"] + (as_floats(marks["noise"])[old] if "noise" in marks else np.zeros(old.sum()))
    lower = np.linalg.cholesky(sigma[old][:, old] + np.diag(noise))
    design = design / np.maximum(np.linalg.norm(design[old], axis=0), 1e-300)
    white, whitened = np.linalg.solve(lower, values[old]), np.linalg.solve(lower, design[old])
    coefficients = np.linalg.lstsq(whitened, white, rcond=1e-11)[0]
    residual, means = white - whitened @ coefficients, np.full(len(sites), np.nan)
    means[new] = design[new] @ coefficients + sigma[new][:, old] @ np.linalg.solve(lower.T, residual)
    return -np.log(np.diag(lower)).sum() - (old.sum() * np.log(2 * np.pi) + residual @ residual) / 2, means
