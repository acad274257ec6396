"""Where the sites lie: a pattern in the unit cube, which is then laid on a surface."""

import numpy as np
import pandas as pd

KM_PER_DEGREE = 111


def scattered(rng, n):
    return rng.random((n, 3))


def stations(rng, n):
    """Many rows at each site."""
    count = max(12, n // rng.choice([2, 5, 20]))
    return rng.random((count, 3))[rng.integers(count, size=n)]


def clusters(rng, n):
    towns = rng.integers(8, size=n)
    spreads = 10 ** rng.uniform(-3, -1, (8, 1))
    return (rng.random((8, 3))[towns] + spreads[towns] * rng.normal(size=(n, 3))) % 1


def lines(rng, n):
    """Parallel survey lines."""
    count = rng.integers(3, 9)
    across = (rng.integers(count, size=n) + 0.5) / count
    return np.column_stack([rng.random(n), across, across**2])


def tracks(rng, n):
    """Ships that sample as they go, and turn back at the edges."""
    paths = []
    for steps in map(len, np.array_split(range(n), rng.integers(2, 7))):
        heading = rng.uniform(0, 7) + np.cumsum(rng.normal(0, 2 / np.sqrt(steps), steps))
        paths.append(rng.random(3) + np.cumsum(np.c_[np.cos(heading), np.sin(heading), np.full(steps, 0.3)], axis=0) / steps)
    return abs((np.vstack(paths) + 1) % 2 - 1)


def grid(rng, n):
    """The centres of a complete raster's cells. It may have a few rows fewer than `n`."""
    columns = round(np.sqrt(n * rng.uniform(0.6, 1.6)))
    x, y = (axis.ravel() for axis in np.meshgrid(*[(np.arange(count) + 0.5) / count for count in (columns, n // columns)]))
    return np.column_stack([x, y, rng.integers(3, size=len(x)) / 2])


PATTERNS = scattered, stations, clusters, lines, tracks, grid
SURFACES = "plane", "projected", "solid", "region", "region", "globe"


class Surface:
    """A box of coordinates. `width` is about its size, in the units of a range."""

    def __init__(self, rng, name):
        self.name, self.geographic = name, name in ("region", "globe")
        self.axes = ["lon", "lat"] if self.geographic else ["x", "y", "z"][: 2 + (name == "solid")]
        if name == "globe":
            self.corner, self.sides = np.array([-180.0, -90.0]), np.array([360.0, rng.choice([180, 150, 110])])
        elif name == "region":
            # Whole degrees, as a user would cut them. Some regions cross the date line, and some touch a pole.
            self.sides = rng.integers(1, 25, 2).astype(float)
            lon = rng.choice([rng.integers(-180, 150), 180 - self.sides[0] // 2], p=[0.8, 0.2])
            self.corner = np.array([lon, rng.choice([rng.integers(-80, 60), 90 - self.sides[1]], p=[0.9, 0.1])])
        else:
            self.sides = 10 ** rng.uniform(-2, 4) * rng.uniform(0.4, 1, len(self.axes))
            self.corner = self.sides * (rng.uniform(100, 3000, 2) if name == "projected" else rng.choice([0, -0.5]))
        self.width = min(KM_PER_DEGREE * self.sides.mean(), 12_000) if self.geographic else self.sides.mean()

    def lay(self, unit):
        """The coordinates of points of the unit cube, or of points beyond it."""
        table = pd.DataFrame(self.corner + self.sides * unit[:, : len(self.axes)], columns=self.axes)
        if self.geographic:
            table["lon"], table["lat"] = (table.lon + 180) % 360 - 180, table.lat.clip(-90, 90)
        return table
