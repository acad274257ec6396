"""The Python package, which must be on the path."""

import warnings

import numpy as np
import pandas as pd

from . import Refusal


def users_table(table, o):
    """Python takes variances and not deviations, knows a factor by its type, and can be given dates."""
    table = table.astype(dict.fromkeys(o["factors"], "category"))
    if o["noise_is_sd"] and o["noise"] in table:
        table[o["noise"]] **= 2
    if o["has_dates"]:
        table[o["time"]] = pd.to_datetime(table[o["time"]], unit="D")
    return table


class Python:
    def __init__(self, cluster, folder):
        import cholla

        self.cholla, self.folder, self.connection = cholla, folder, cholla.Cluster(cluster.urls, cluster.token)

    def ask(self, call):
        o = call.options
        with warnings.catch_warnings(record=True) as caught:
            warnings.simplefilter("always")
            try:
                answer = getattr(self, o["verb"])(self.model(call.data, o), call, o)
            except self.cholla.ChollaError as error:
                raise Refusal(str(error)) from error
        return answer | {"warnings": [str(it.message) for it in caught if "missing values" not in str(it.message)]}

    def model(self, data, o):
        same = "time", "noise", "replicate", "nugget_by", "slopes", "knots", "scale", "effects", "covariance", "transform", "intercept", "reml", "drop_missing", "method", "precision", "product"
        axes = {name: o[name] for name in ("coordinates", "geographic") if o["states_axes"]}
        options = {name: o[name] for name in same} | axes | {"covariates": o["covariates"] + o["factors"]}
        model = self.cholla.Model(users_table(data, o), o["value"], **options, cluster=self.connection)
        if not o["by_saved_fit"]:
            return model
        model.fit(fixed=o["parameters"], progress=False).save(self.folder / "fit.cholla")
        return self.cholla.load(self.folder / "fit.cholla", cluster=self.connection).model

    def evaluate(self, model, call, o):
        found = model.evaluate(o["parameters"], gradient=o["gradient"], progress=False)
        answer = {"loglik": found.loglik, "loglik_bound": found.error_bound * abs(found.loglik)}
        return answer | ({"gradient": dict(found.gradient), "gradient_bound": found.gradient_error_bound} if o["gradient"] else {})

    def predict(self, model, call, o):
        found = model.predict(o["parameters"], users_table(call.new, o), draws=o["draws"], seed=o["seed"], precision=o["precision"], progress=False)
        answer = {"mean": found.mean, "variance": found.variance, "mean_bound": found.mean_error_bound, "variance_bound": found.variance_error_bound}
        answer["exceedance"] = found.exceedance(o["limit"])
        if o["draws"]:
            regions = found.regions(call.new["region"], call.new["weight"])
            answer |= {"draws": found.draws, "region_means": regions["mean"], "region_errors": regions["standard_error"]}
        return answer

    def validate(self, model, call, o):
        groups = o["group"] and call.data[o["group"]]
        found = model.validate(o["parameters"], o["folds"], groups=groups, blocks=o["blocks"], seed=o["seed"], progress=False)
        answer = {name: found.rows[name] for name in ("mean", "variance", "fold") if name in found.rows}
        return answer | dict(found.scores()[["rmse", "mean_squared_z"]]) | {"columns": list(found.rows), "set_aside": np.sum(found.rows.get("set_aside", 0))}

    def fit(self, model, call, o):
        found = model.fit(fixed=o["fixed"], test=o["test"], progress=False)
        answer = {"parameters": found.parameters._asdict(), "loglik": found.loglik, "converged": found.converged}
        if found.test:
            answer |= {name: getattr(found.test, name, None) for name in ("statistic", "conservative", "p_value")}
            answer["null_parameters"] = found.test.parameters
        return answer
