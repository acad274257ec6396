"""From genes to rows, a point and a request. The values are drawn from the model."""

import math
from decimal import Decimal

import numpy as np
import pandas as pd

from .dense import Exact, exactly
from .genes import POWERS

NEW_SITES = 3


class Problem:
    """`rows` are the data, and `new` the new sites. It raises `ArithmeticError` if the matrix is singular."""

    def __init__(self, genes):
        self.genes, self.rng, n = genes, np.random.default_rng(genes["seed"]), genes["rows"]
        self.sizes = {name: 10 ** genes[name] for name in POWERS}
        self.is_panel = genes["covariance"] in ("separable", "network")
        self.is_sphere = genes["space"] == "sphere" and genes["covariance"] != "anisotropic" and not genes["slopes"]
        self.width = 1e4 if genes["space"] == "utm" else 1
        self.unit = self.sizes["unit"] ** 2 * (1e-7 if genes["log"] else 1)
        renamed = {"x": "lon", "y": "lat"} if self.is_sphere else {}
        table, names = self.table().rename(columns=renamed), [renamed.get(it, it) for it in genes["terms"].split()]
        self.point, self.request = self.model(names)
        terms = np.c_[np.ones(len(table)), table[names]].astype(float)[:, : (1 + len(names)) * genes["mean"]]
        point = {name: Decimal(value) for name, value in self.point.items()}
        exact = Exact(table, n, exactly(terms) if genes["mean"] else terms.astype(object), point, self.request)
        values = self.values(exact.lower, terms[:n] / abs(terms).max(axis=0))
        self.rows, self.new, self.exact = table[:n].assign(value=values), table[n:], exact.fit(values)

    def sites(self):
        """In the unit square, with their times, and the number of each one's station."""
        genes, rng, n = self.genes, self.rng, self.genes["rows"]
        at, times = rng.random((n + NEW_SITES, 2)), rng.integers(0, 4, n + NEW_SITES).astype(float)
        is_repeated = self.is_panel or genes["layout"] == "repeats"
        count = max(2, n // genes["visits"]) if is_repeated else n
        nth, jitter = np.arange(count), self.sizes["cluster"] * rng.normal(size=at.shape)
        if genes["layout"] in ("pairs", "clusters"):
            pairs = min(count // 2, genes["pairs"] if genes["layout"] == "pairs" else n)
            at[count - pairs : count], times[count - pairs : count] = at[:pairs] + jitter[:pairs], times[:pairs]
        elif genes["layout"] == "lattice":
            at[nth] = np.c_[divmod(nth, math.isqrt(count) + 1)] / math.sqrt(count)
        elif genes["layout"] == "line":
            at[nth] = at[nth, :1] * [1, 0.3] + jitter[nth]
        if is_repeated:
            at[:n], times[:n] = at[np.arange(n) % count], np.arange(n) // count
        times = genes["epoch"] + times + genes["uneven"] * rng.random(n + 4)[times.astype(int)]
        at[n], at[n + 1] = at[0], at[1] + self.sizes["reach"] * rng.normal(size=2)
        return at, times, np.arange(len(at)) % (count if is_repeated else len(at))

    def table(self):
        (at, times, station), sizes, rng = self.sites(), self.sizes, self.rng
        count, group = len(at), station % (self.genes["effects"] or 3)
        corner = [8, 47] if self.is_sphere else [5e5, 5.2e6] if self.genes["space"] == "utm" else [0, 0]
        (x, y), w = (at * self.width + corner).T, rng.normal(size=count) + sizes["confounded"] * at.sum(axis=1)
        return pd.DataFrame({"x": x, "y": y, "time": times, "xx": x * x, "xy": x * y, "yy": y * y, "w": w}).assign(
            h=(rng.normal(size=count) + 3) * sizes["column"],
            near=w + sizes["near"] * rng.normal(size=count),
            smooth=w + at[:, 0],
            level=rng.normal(size=count)[group],
            s=rng.normal(size=count),
            grp=group + 1,
            dummy=(group == 0).astype(int),
            kind=rng.permutation(count) % 2 + 1,
            rep=np.arange(count) // 2 % 2 + 1,
            known=self.unit * sizes["nugget"] * sizes["contrast"] ** rng.random(count) * self.genes["noise"],
        )

    def model(self, names):
        genes, sizes, unit, kind = self.genes, self.sizes, self.unit, self.genes["covariance"]
        reach, nugget = sizes["range"] * (100 if self.is_sphere else self.width), unit * sizes["nugget"]
        point = {"variance": unit, "range": reach, "smoothness": genes["smoothness"]}
        point, request = point | {"nugget": 0.0 if genes["no_nugget"] else nugget}, {"covariance": kind}
        second = {"variance2": unit * sizes["second"], "range2": reach * sizes["lag"], "smoothness2": 1.5}
        network = {"static_variance": unit * sizes["second"], "effect_variance": unit * sizes["effect"]}
        network |= {"drift_variance": unit * sizes["slope"] * 1e-4, "drift_range": 3.0}
        slope = {"slope_variance": 0.0 if genes["no_slope"] else unit * sizes["slope"] / sizes["column"] ** 2}
        options = [
            (genes["mean"], {}, {"mean": {"covariates": names, "reml": bool(genes["reml"])}}),
            (genes["method"], {}, {"method": "kronecker" if self.is_panel else genes["method"]}),
            (kind == "nested", second, {}),
            (kind == "anisotropic", {"ratio": sizes["ratio"], "angle": genes["angle"]}, {}),
            (kind == "spacetime" or self.is_panel, {"time_range": sizes["lag"]}, {}),
            (kind == "network", network, {}),
            (genes["effects"], {"effect_variance": unit * sizes["effect"]}, {"effects": "grp"}),
            (genes["slopes"] and not self.is_panel, slope, {"slopes": ["h"], "knots": self.width * 2.0}),
            (genes["scale"] and not self.is_panel, {"scale_s": sizes["steep"]}, {"scale": ["s"], "scale_centre": [0]}),
            (genes["kinds"], {"nugget2": nugget * sizes["contrast"]}, {"nugget_by": "kind"}),
            (genes["noise"], {}, {"noise": "known"}),
            (genes["log"], {"shift": genes["shift"]}, {"transform": "log"}),
            (genes["replicates"] > 1, {}, {"replicate": "rep"}),
        ]
        for is_on, parameters, more in options:
            point, request = (point | parameters, request | more) if is_on else (point, request)
        if genes["bivariate"] and kind not in ("nested", "spacetime") and not {"slopes", "scale", "noise"} & {*request}:
            point |= {"nugget2": point.get("nugget2", point["nugget"]) * sizes["scale2"] ** 2}
            point |= {"scale2": sizes["scale2"], "correlation": 1 - sizes["apart"]}
            request |= {"covariance": f"{kind},bivariate", "nugget_by": "kind"}
        return point, request

    def values(self, lower, terms):
        sizes, is_log = self.sizes, self.genes["log"]
        steepness = min(sizes["trend"], 3) if is_log else sizes["trend"] * sizes["unit"]
        trend = terms @ self.rng.normal(size=terms.shape[1]) * steepness
        values = (lower @ exactly(self.rng.normal(size=len(lower)))).astype(float) * sizes["misfit"] + trend
        return np.exp(values.clip(-30, 30)) - self.genes["shift"] if is_log else values
