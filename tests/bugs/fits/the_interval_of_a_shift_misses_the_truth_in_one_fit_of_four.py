"""The 95% interval of the shift must hold its level where the logarithms vary by 4, so that the least value is a
threshold."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
from _fits_dense import drawn, fitter
from scipy.stats import binom
from verdict import verdict

SHIFT, SITES = 2, 100


def sample(seed, deviation):
    rng = np.random.default_rng(seed)
    logs = drawn(
        rng.random((SITES, 2)),
        {"variance": deviation**2 / 1.1, "range": 0.1, "smoothness": 0.5, "nugget": deviation**2 / 11},
        rng,
    )
    return logs.assign(value=np.exp(logs.value + 1) - SHIFT)


def misleads(fit):
    """The upper end is missing, or below the truth."""
    upper = fit["intervals"][0].get("upper")
    return upper is None or upper < SHIFT


def misleading(program, deviation, count):
    tables = [sample(seed, deviation) for seed in range(count)]
    with ThreadPoolExecutor(2) as pool:
        fits = pool.map(
            lambda it: program.fit(it, transform="log", fixed={"smoothness": 0.5}, intervals=["shift"]), tables
        )
        return [(table, fit) for table, fit in zip(tables, fits, strict=False) if misleads(fit)]


def is_chance(misses, count):
    return binom.sf(misses - 1, count, 0.05) > 1e-4


with fitter(2) as program:
    control = len(misleading(program, 1, 20))
    assert is_chance(control, 20), control
    missed = misleading(program, 4, 80)

verdict(not is_chance(len(missed), 80), f"{len(missed)} of 80 intervals end below the true shift")
