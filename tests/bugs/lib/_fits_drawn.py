"""Replays a case of `bench/inference.py peaks`."""

import sys
from pathlib import Path

import numpy as np
from _fits_dense import fitter

sys.path.insert(0, str(Path(__file__).parents[3] / "bench"))
from inference import Dense, drawn, judge_peak, peak_problem

__all__ = ["Dense", "drawn", "faults_of", "fit_of"]


def fit_of(seed, index, sites):
    _, table, _, _, options = peak_problem(np.random.default_rng([seed, index]), sites)
    with fitter() as program:
        return program.fit(table, **options)


def faults_of(seed, index, sites):
    with fitter() as program:
        return judge_peak(program, np.random.default_rng([seed, index]), sites)["faults"]
