"""Cross-validation: each row alone, random folds, groups and blocks."""

import numpy as np
import pandas as pd

from .. import dense
from ..problem import pick
from .kriging import check_sites
from .question import Question, beyond


class Folds(Question):
    LARGE_SHARE = 0.04

    def __init__(self, rng, problem):
        super().__init__(problem)
        folds, side = int(rng.integers(2, 5)), float(2 ** np.round(np.log2(problem.surface.sides.min() / 8)))
        schemes = [{}, {"folds": folds}, {"folds": folds, "group": "station"}]
        schemes += [{"folds": folds, "group": "day"}] * ("day" in problem.data)
        # On the sphere the doors measure blocks in different units.
        schemes += [{"folds": folds, "blocks": side}] * (not problem.surface.geographic)
        self.options = {"verb": "validate", "folds": None, "group": None, "blocks": None} | pick(rng, *schemes)

    def expected(self, folds):
        data = self.problem.data
        expected = np.zeros((4, len(data)))
        for fold in np.unique(folds):
            rest = dense.Solution(self.problem, kept=folds != fold, sigma=self.solution.sigma)
            expected[:, folds == fold] = rest.predict(data[folds == fold])
        expected[1] += dense.noise(self.problem, self.problem.parameters)
        expected[3] += 1e-15 * expected[1]
        return expected

    def check_dealing(self, folds):
        data, o = self.problem.data, self.options
        if o["blocks"]:
            units = [np.floor(data[axis] / o["blocks"]) for axis in self.problem.surface.axes]
        else:
            units = data[o["group"]] if o["group"] else data.index
        dealt = pd.Series(folds).groupby(units).nunique()
        if dealt.max() > 1:
            yield "rows that belong together are in different folds"
        if len(set(folds)) != min(o["folds"], len(dealt)):
            yield f"there are {len(set(folds))} folds"

    def check(self, answer):
        if len(set(answer["columns"])) < len(answer["columns"]):
            yield f"two columns of the rows have one name: {answer['columns']}"
        if self.options["folds"]:
            yield from self.check_dealing(answer["fold"])
        expected = self.expected(answer["fold"]) if self.options["folds"] else self.solution.leave_one_out()
        yield from check_sites(answer, expected, self.solution.parameters["variance"], may_be_listed=bool(self.options["folds"]))
        values = self.problem.data["value"].to_numpy()
        noise = np.broadcast_to(self.problem.data.get("noise", 0), len(values))
        scored, aside = np.split(np.argsort(noise), [len(values) - int(np.squeeze(answer["set_aside"]))])
        if len(aside) and noise[aside].min() < 50 * np.var(values[scored]):
            yield "a row with a modest noise is not scored"
        if noise[scored].max() > 1e8 * np.var(values[scored]):
            yield "a row with a huge noise is scored"
        squares = ((values - answer["mean"]) ** 2)[scored]
        for name, score in ("rmse", np.sqrt(squares.mean())), ("mean_squared_z", np.mean(squares / np.asarray(answer["variance"])[scored])):
            yield from beyond(f"{name} is not that of the rows", abs(answer[name] / score - 1), 1e-8)

    def compare(self, one, other):
        """Only leave-one-out is the same question in every order of the rows."""
        if not self.options["folds"] and "mean_bound" in one and "mean_bound" in other:
            for part in "mean", "variance":
                allowed = one[f"{part}_bound"] + other[f"{part}_bound"] + 1e-15 * abs(one[part])
                yield from beyond(f"a {part} changed", abs(one[part] - other[part]), allowed)
