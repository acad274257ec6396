"""A small monitoring network: its model, the rows that are fitted, later rows, new sites, and the dense solution."""

import numpy as np
import pandas as pd
from scipy.spatial.distance import cdist

LABELS = ["cheap", "mid", "reference"], ["Urban", "rural", "étape"], ["10a", "a/b=c", "b c%"], ["on", "off"]
ROWS = 72


class Network:
    """`marks` has the column of each role, under the name that Python and R give it."""

    def __init__(self, random):
        def some(share, *names):
            return [name for name in names if random.random() < share]

        self.random, self.labels = random, LABELS[random.integers(len(LABELS))]
        self.values, self.axes = ["pm", *some(0.5, "co")], ["x", "y", *some(0.2, "z")]
        self.covariates = random.permutation(some(0.5, "height", "type")).tolist()
        self.intercept = bool(random.random() < 0.7)
        columns = {"time": "t", "replicate": "run", "effects": "maker", "noise": "error"}
        self.marks = {role: columns[role] for role in some(0.3, *columns)}
        self.covariance = "separable" if "time" in self.marks else "matern"
        self.point = {"variance": 4.0, "range": 30.0, "smoothness": 0.5, "nugget": 0.5}
        self.point |= {"time_range": 2.0} if "time" in self.marks else {}
        self.point |= {"effect_variance": 1.5} if "effects" in self.marks else {}
        self.marks.setdefault("effects", "none")
        if len(self.values) == 2:
            self.marks.pop("noise", None)
            self.point |= {"scale2": 3.0, "correlation": 0.6, "nugget2": 2.0}
        elif random.random() < 0.7:
            self.marks["nugget_by"] = "kind"
            self.point |= {"nugget2": 2.0, "nugget3": 0.1}
        # In the order of their nuggets.
        self.kinds = [["a", "b", "c"], [2, 10, 30], ["9", "10", "Ref"]][random.integers(3)]
        self.fitted, self.later = self._measured(), self._measured()
        for name in some(0.3, "kind", "type", "maker"):
            self.later = self.later[self.later[name] != self.later[name].iloc[0]]
        like = self.later.dropna(subset=self.values, how="all").sample(5, random_state=random, ignore_index=True)
        self.new = self._rows(5).assign(**like[["type", "run"]]).drop(columns=["kind", "error"])
        if len(self.values) == 2:
            self.new["pollutant"] = random.choice(self.values, 5)

    def __str__(self):
        return f"{self.values} ~ {[int(self.intercept), *self.covariates]} at {self.axes}, {self.marks}, {self.kinds}"

    def _rows(self, count):
        def dealt(labels):
            return self.random.permutation(np.resize(labels, count))

        numbers = {name: self.random.uniform(1, 90, count).round(2) for name in [*self.axes, "height"]}
        labels = {"type": dealt(self.labels), "kind": dealt(self.kinds), "maker": dealt(list("pqrs"))}
        return pd.DataFrame(numbers | labels).assign(t=dealt(range(4)), run=dealt([7, 8]), error=dealt([0.25, 1.5]))

    def _measured(self):
        rows = self._rows(ROWS)
        for nth, name in enumerate(self.values):
            values = self.random.normal(20 + 300 * nth, 2 + 4 * nth, ROWS).round(2)
            rows[name] = np.where(self.random.random(ROWS) < 0.1, np.nan, values)
        return rows

    def _stacked(self, rows):
        parts = [rows.assign(value=rows[name], pollutant=name) for name in self.values]
        return pd.concat(parts).dropna(subset="value")

    def _is_second(self, rows):
        return np.broadcast_to(rows.get("pollutant") == "co", len(rows))

    def _covariance(self, a, b):
        def are_alike(name):
            return np.equal.outer(a[name].to_numpy(), b[name].to_numpy())

        point = {"time_range": np.inf, "effect_variance": 0, "scale2": 1, "correlation": 1} | self.point
        apart = cdist(a[self.axes], b[self.axes]) / point["range"] + cdist(a[["t"]], b[["t"]]) / point["time_range"]
        matrix = point["variance"] * np.exp(-apart) + point["effect_variance"] * are_alike("maker")
        seconds = np.add.outer(1 * self._is_second(a), self._is_second(b))
        matrix *= point["scale2"] ** seconds * point["correlation"] ** (seconds == 1)
        return matrix * are_alike("run") if "replicate" in self.marks else matrix

    def _design(self, rows, types):
        constants = [rows["type"] == it for it in types] if "type" in self.covariates else [1] * self.intercept
        columns = constants + [rows["height"]] * ("height" in self.covariates)
        first = np.reshape([np.ones(len(rows)) * it for it in columns], (-1, len(rows))).T
        return np.hstack([first, first * self._is_second(rows)[:, None]][: len(self.values)])

    def _solution(self, table):
        rows, types = self._stacked(table), self._stacked(table)["type"].unique()
        kinds = rows["kind"].map(self.kinds.index) if "nugget_by" in self.marks else 1 * self._is_second(rows)
        nuggets = np.array([value for name, value in self.point.items() if "nugget" in name])[kinds]
        matrix = self._covariance(rows, rows) + np.diag(nuggets + rows["error"] * ("noise" in self.marks))
        inverse, design, values = np.linalg.inv(matrix), self._design(rows, types), rows["value"].to_numpy()
        coefficients = np.linalg.solve(design.T @ inverse @ design, design.T @ inverse @ values)
        rest = values - design @ coefficients
        loglik = -(len(rows) * np.log(2 * np.pi) + np.linalg.slogdet(matrix)[1] + rest @ inverse @ rest) / 2
        return loglik, self._design(self.new, types) @ coefficients + self._covariance(self.new, rows) @ inverse @ rest

    def solve(self):
        """The log-likelihood of the fitted rows, and the means at the new sites given the later ones."""
        return self._solution(self.fitted)[0], self._solution(self.later)[1]
