"""Where the sites lie. Each layout takes a count and a random generator, and fills about the unit square or cube.

`sphere` is the exception: it gives longitude and latitude.
"""

import numpy as np


def log_uniform(rng, low, high, size=None):
    return np.exp(rng.uniform(np.log(low), np.log(high), size))


def zipf(rng, choices, n):
    """`n` indices below `choices`; index k is drawn in proportion to 1 / (k + 1)."""
    weights = 1 / np.arange(1, choices + 1)
    return rng.choice(choices, n, p=weights / weights.sum())


def uniform(n, rng):
    return rng.random((n, 2))


def cities(n, rng):
    """Most sites are in towns of unequal size, and the rest are spread evenly."""
    count = rng.integers(20, 200)
    town, radii = zipf(rng, count, n), log_uniform(rng, 0.004, 0.03, (count, 1))
    urban = rng.random((count, 2))[town] + radii[town] * rng.standard_normal((n, 2))
    return np.where(rng.random((n, 1)) < rng.uniform(0.6, 0.95), urban, uniform(n, rng))


def clusters(n, rng):
    """Nearly all sites are in a few clusters, whose radii span three orders of magnitude."""
    cluster, radii = zipf(rng, 30, n), log_uniform(rng, 1e-5, 1e-2, (30, 1))
    inside = rng.random((30, 2))[cluster] + radii[cluster] * rng.standard_normal((n, 2))
    return np.where(rng.random((n, 1)) < 0.98, inside, uniform(n, rng))


def roads(n, rng):
    """Along winding roads between towns, with the scatter of a satellite fix."""
    towns, count = rng.random((40, 2)), rng.integers(30, 300)
    first = rng.integers(40, size=count)
    start, end = towns[first], towns[(first + rng.integers(1, 40, count)) % 40]
    road, along = zipf(rng, count, n), rng.random((n, 1))
    bends = sum(rng.normal(0, 0.05 / k**2, (count, 2))[road] * np.sin(k * np.pi * along) for k in range(1, 6))
    return start[road] + along * (end - start)[road] + bends + log_uniform(rng, 1e-5, 1e-3) * rng.standard_normal((n, 2))


def swaths(n, rng):
    """A satellite's passes in two directions. Each is a narrow band of scan lines, which are closer than their pixels."""
    passes, pixels = rng.integers(8, 40), rng.integers(4, 31)
    lines = -(-n // (passes * pixels))
    number, line, pixel = np.unravel_index(np.arange(n), (passes, lines, pixels))
    along, across = line / lines - 0.5, (pixel / (pixels - 1) - 0.5) * log_uniform(rng, 0.01, 0.05)
    tilt = (rng.uniform(0.15, 0.5) * (-1) ** np.arange(passes) + rng.normal(0, 0.01, passes))[number]
    x = rng.random(passes)[number] + along * np.sin(tilt) + across * np.cos(tilt)
    return np.column_stack([x, 0.5 + along * np.cos(tilt) - across * np.sin(tilt)])


def raster(n, rng):
    """A regular grid, of which clouds hide a tenth to a half."""
    cells, aspect = n / rng.uniform(0.5, 0.9), rng.uniform(1, 2)
    shape = int(np.ceil(np.sqrt(cells * aspect))), int(np.ceil(np.sqrt(cells / aspect)))
    grid = np.indices(shape).reshape(2, -1).T / shape[0]
    waves = log_uniform(rng, 5, 150, (40, 1)) * rng.standard_normal((40, 2))
    cloud = sum(np.cos(grid @ wave + rng.uniform(0, 2 * np.pi)) / np.linalg.norm(wave) ** 0.5 for wave in waves)
    return grid[np.sort(np.argsort(cloud)[:n])]


def stations(n, rng):
    """Each site is measured 2 to 50 times on average, and some far more often than others."""
    count = max(1, int(n / log_uniform(rng, 2, 50)))
    weights = rng.exponential(size=count)
    return cities(count, rng)[rng.choice(count, n, p=weights / weights.sum())]


def sphere(n, rng):
    """The whole globe, or a region that may cross the date line. The sites are spread evenly or are in towns."""
    unit = (uniform if rng.random() < 0.5 else cities)(n, rng) % 1
    width, south, north = 360, -90, 90
    if rng.random() < 0.5:
        width, south = rng.uniform(10, 120), rng.uniform(-70, 30)
        north = south + width / 2
    low, high = np.sin(np.radians([south, north]))
    longitude = (rng.uniform(0, 360) + width * unit[:, 0]) % 360 - 180
    return np.column_stack([longitude, np.degrees(np.arcsin(low + (high - low) * unit[:, 1]))])


def slab(n, rng, thickness=None):
    """A thin layer in three dimensions."""
    return rng.random((n, 3)) * [1, 1, thickness or log_uniform(rng, 1e-3, 3e-2)]


def cube(n, rng):
    return rng.random((n, 3))


def boreholes(n, rng):
    """Vertical lines of 50 to 200 evenly spaced samples."""
    samples = rng.integers(50, 201)
    hole, sample = np.divmod(np.arange(n), samples)
    depths = log_uniform(rng, 0.05, 0.3) * rng.uniform(0.5, 1, hole[-1] + 1)
    return np.column_stack([rng.random((hole[-1] + 1, 2))[hole], -depths[hole] * sample / samples])
