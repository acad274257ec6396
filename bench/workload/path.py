"""The points that an optimizer asks for, known in advance, so that every version of the program is asked the same.

They are those of Nelder and Mead's search, from far off, on a stand-in for the likelihood: the expected Whittle deviance of as many
sites on a grid. It has the likelihood's ridge between variance and range, and its peak is at the case's parameters.
"""

import contextlib

import nelder_mead
import numpy as np

from . import extent
from .layouts import log_uniform

# The least and the greatest factor by which a first guess is off.
OFF = {"variance": (2, 10), "range": (2, 10), "smoothness": (1.2, 2), "nugget": (2, 10)}
SMOOTHNESS = 0.1, 3


def far_off(case, rng):
    """A first guess of each parameter that is searched. A nugget of zero stays zero."""
    start = {name: value * log_uniform(rng, *OFF[name]) ** rng.choice([-1, 1]) for name, value in case.parameters.items() if value}
    return {name: float(np.clip(value, *SMOOTHNESS) if name == "smoothness" else value) for name, value in start.items()}


def points(case, rng):
    start, side = far_off(case, rng), extent(case.table[:, :-1], case.geographic)
    cycles = np.geomspace(0.5, np.sqrt(case.sites / np.pi), 100)
    counts = np.diff(np.pi * cycles**2, prepend=0)

    def spectrum(variance, range, smoothness, nugget):
        shape = (1 + (2 * np.pi * cycles * range / side) ** 2) ** -(smoothness + 1)
        return case.sites * variance * 4 * np.pi * smoothness * (range / side) ** 2 * shape + nugget

    def cost(logs):
        point = case.parameters | {name: float(f"{value:.8g}") for name, value in zip(start, np.exp(logs))}
        if not SMOOTHNESS[0] <= point["smoothness"] <= SMOOTHNESS[1]:
            return np.inf
        asked.append(point)
        ratios = spectrum(**case.parameters) / spectrum(**point)
        return float(counts @ (ratios - np.log(ratios))) / 2

    asked, steps = [], nelder_mead.search(np.log(list(start.values())).tolist())
    with contextlib.suppress(StopIteration):
        batch = next(steps)
        while True:
            batch = steps.send([cost(logs) for logs in batch])
    return asked
