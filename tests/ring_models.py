"""The richer models at any size, on sites that are equally spaced on concentric rings.

As in `exact.fourier`, a transform along the rings leaves one small matrix for each frequency. Here a ring may also
have a time, a kind and a known noise, and may repeat another's stations. It is in double, so good to about 1e-12.
"""

import functools
from collections.abc import Mapping
from typing import Any

import dense_knots
import numpy as np
import pandas as pd
from numpy.typing import NDArray
from scipy import fft, linalg, special

Numbers = NDArray[np.float64]
Point = Mapping[str, float]


def matern(apart: Numbers, smoothness: float) -> Numbers:
    if smoothness == 0.5:
        return np.exp(-apart)
    with np.errstate(all="ignore"):
        values = 2 ** (1 - smoothness) / special.gamma(smoothness) * apart**smoothness * special.kv(smoothness, apart)
    return np.where(apart > 0, values, 1.0)


def hartley(vectors: Numbers) -> Numbers:
    spectrum = fft.fft(vectors, axis=0, norm="ortho")
    return np.asarray(spectrum.real - spectrum.imag)


class RingModel:
    """About so many `rows`, drawn at `truth`. The `options` are those of a request. Each site has `visits` rows.

    A scale with known noise may only have the term `radius`, since the noise of a ring must stay the same once divided.
    """

    def __init__(self, rows: int, truth: Point, options: Mapping[str, Any], visits: int, seed: int) -> None:
        rng, self.options = np.random.default_rng(seed), options
        radii = round(np.sqrt(rows / visits / 5))
        self.count = 2 * int(np.ceil(rows / visits / radii / 2))
        places = np.linspace(0.1, 0.5, radii) + rng.uniform(-0.1, 0.1, radii) / radii
        self.rings = rings = pd.DataFrame({"radius": np.repeat(places, visits)})
        rings["time"] = np.tile(np.arange(visits), radii) * ("time_range" in truth)
        rings["kind"] = 1 + (np.repeat(np.arange(radii), visits) % 5 > 0)
        rings["noise"] = rng.uniform(0, 0.2, len(rings))
        self.table = table = rings.loc[rings.index.repeat(self.count)].reset_index(drop=True)
        angles = np.tile(2 * np.pi * np.arange(self.count) / self.count, len(rings))
        table["x"], table["y"] = table.radius * np.cos(angles), table.radius * np.sin(angles)
        table["height"], table["cheap"] = rng.normal(3, 1, len(table)), table.kind - 1
        self.frequency = np.minimum(np.arange(self.count), self.count - np.arange(self.count))
        lower, loadings = self.factor(truth), self.loadings(truth)
        field = hartley(np.array([lower[k] @ rng.standard_normal(len(rings)) for k in self.frequency])).T.ravel()
        table["value"] = (field + loadings @ rng.standard_normal(loadings.shape[1])) * self.scales(truth)
        self.text = table.sample(frac=1, random_state=seed).to_csv(index=False)
        self.loglik = functools.cache(self._loglik)

    def csv(self, zeros: int) -> bytes:
        """Each count of leading zeros gives another file of the same numbers."""
        return self.text.replace("0.", "0" * zeros + "0.", 1).encode()

    def scales(self, point: Point) -> Numbers:
        """A `local` term is passed over."""
        columns = [name for name in self.options.get("scale", []) if name in self.table]
        terms = [point[f"scale_{it}"] * (self.table[it] - self.table[it].mean()) for it in columns]
        return np.asarray(np.exp(sum(terms, np.zeros(len(self.table)))))

    def loadings(self, point: Point) -> Numbers:
        """A column for each knot of the one slope, times its standard deviation."""
        if "slopes" not in self.options:
            return np.zeros((len(self.table), 0))
        rows, columns, shares = np.stack(dense_knots.weights(self.table, self.options["knots"]), axis=1).astype(float)
        _, knots = np.unique((rows + 1j * columns).ravel(), return_inverse=True)
        design = np.zeros((len(self.table), knots.max() + 1))
        np.add.at(design, (np.tile(np.arange(len(design)), 9), knots), 20 / 11 * shares.ravel())
        return np.asarray(design * self.table[self.options["slopes"]].to_numpy() * point["slope_variance"] ** 0.5)

    def factor(self, point: Point) -> Numbers:
        radius, time = self.rings.radius.to_numpy(), self.rings.time.to_numpy()
        a, b = np.tril_indices(len(radius))
        pairs = [np.minimum(radius[a], radius[b]), np.maximum(radius[a], radius[b]), abs(time[a] - time[b])]
        (near, far, lag), pair = np.unique(pairs, axis=1, return_inverse=True)
        chords = 2 * np.sin(np.pi * np.arange(self.count // 2 + 1)[:, None] / self.count)
        squares = ((far - near) ** 2 + near * far * chords**2) / point["range"] ** 2
        apart = np.sqrt(squares + (lag / point.get("time_range", 1)) ** 2)
        spectra = fft.dct(point["variance"] * matern(apart, point["smoothness"]), type=1, axis=0)
        matrices = np.zeros((len(chords), len(radius), len(radius)))
        matrices[:, a, b] = (spectra + point.get("effect_variance", 0) * (near == far))[:, pair.ravel()]
        noise = np.where(self.rings.kind == 2, point.get("nugget2", point["nugget"]), point["nugget"])
        if "noise" in self.options:
            noise = noise + self.rings.noise.to_numpy() / self.scales(point)[:: self.count] ** 2
        return np.asarray(np.linalg.cholesky(matrices + np.diag(noise)))

    def _loglik(self, **point: float) -> float:
        mean, n, scales = self.options.get("mean"), len(self.table), self.scales(point)
        terms = np.zeros((n, 0)) if mean is None else np.c_[np.ones(n), self.table[mean.get("covariates", [])]]
        lower, loadings = self.factor(point), self.loadings(point)
        vectors = np.c_[loadings, np.c_[terms, self.table.value] / scales[:, None]]
        spectra = hartley(vectors.reshape(len(self.rings), self.count, -1).transpose(1, 0, 2))
        white = np.vstack(
            [linalg.solve_triangular(lower[k], it, lower=True) for k, it in zip(self.frequency, spectra, strict=True)]
        )
        knots = loadings.shape[1]
        pivots = abs(np.linalg.qr(np.r_[white, np.eye(knots, white.shape[1])], mode="r").diagonal())
        halves = [lower.diagonal(axis1=1, axis2=2)[self.frequency], scales, pivots[:knots]]
        loglik = -sum(np.log(it).sum() for it in halves) - (n * np.log(2 * np.pi) + pivots[-1] ** 2) / 2
        if mean and mean.get("reml"):
            plain = abs(np.linalg.qr(terms, mode="r").diagonal())
            loglik -= np.log(pivots[knots:-1] / plain / np.sqrt(2 * np.pi)).sum()
        return float(loglik)
