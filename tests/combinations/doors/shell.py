"""The command line."""

import json

import pandas as pd
from cluster import cholla

from . import Refusal


def assignments(values):
    return ",".join(f"{name}={value!r}" for name, value in values.items())


def model_flags(o):
    flags = {
        "lon-lat" if o["geographic"] else "coordinates": o["states_axes"] and ",".join(o["coordinates"]),
        "value": o["value"] != "value" and o["value"],
        "time": o["time"] != "time" and o["time"],
        "noise-sd" if o["noise_is_sd"] else "noise": o["noise"],
        "nugget-by": o["nugget_by"],
        "slopes": ",".join(o["slopes"]),
        "knots": o["knots"],
        "scale": ",".join(o["scale"]),
        "covariates": ",".join(o["covariates"]),
        "factors": ",".join(o["factors"]),
        **{name: o[name] for name in ("replicate", "effects", "covariance", "transform")},
    }
    switches = ["--intercept" if o["intercept"] else "--no-intercept"] + ["--reml"] * o["reml"] + ["--drop-missing"] * o["drop_missing"]
    return stated(flags) + switches


def stated(flags):
    return [f"--{name}={value}" for name, value in flags.items() if value]


class Shell:
    def __init__(self, cluster, folder):
        self.folder, self.environment = folder, {"CHOLLA_SERVER": ",".join(cluster.urls), "CHOLLA_TOKEN": cluster.token}

    def run(self, command, o, *flags):
        product = command in ("loglik", "fit") and o["product"] and o["product"].replace("_", "-")
        words = [command, self.folder / "data.csv", *flags, *stated({"method": o["method"], "precision": o["precision"], "product": product}), "--json"]
        (self.folder / "command.txt").write_text(repr(list(map(str, words))))
        done = cholla(*words, env=self.environment)
        if done.returncode:
            raise Refusal(done.stdout + done.stderr)
        return json.loads(done.stdout)

    def given(self, o):
        """The flags that say what the model is: all of them, or a saved fit's file."""
        if o["by_saved_fit"]:
            fit = self.run("fit", o, *model_flags(o), f"--fix={assignments(o['parameters'])}")
            (self.folder / "fit.json").write_text(json.dumps(fit))
            return [f"--fit={self.folder / 'fit.json'}"]
        further = dict(o["parameters"])
        named = [f"--{name}={further.pop(name)!r}" for name in ("variance", "range", "smoothness", "nugget")]
        return model_flags(o) + named + stated({"with": assignments(further)})

    def ask(self, call):
        call.data.to_csv(self.folder / "data.csv", index=False)
        if call.new is not None:
            call.new.to_csv(self.folder / "new.csv", index=False)
        printed, answer = getattr(self, call.options["verb"])(call.options)
        bounds = {f"{name}_bound": printed[key] for name in ("mean", "variance", "gradient") if (key := f"{name}_error_bound") in printed}
        return answer | bounds | {"warnings": printed.get("warnings", [])}

    def evaluate(self, o):
        found = self.run("loglik", o, *self.given(o), *["--gradient"] * o["gradient"])
        answer = {"loglik": found["loglik"], "loglik_bound": found["error_bound"] * abs(found["loglik"])}
        return found, answer | ({"gradient": found["gradient"]} if o["gradient"] else {})

    def predict(self, o):
        flags = stated({"draws": o["draws"], "seed": o["seed"], "regions": "region", "weights": "weight"}) if o["draws"] else []
        flags += [f"--interval={'field' if o['nugget_by'] else 'measurement'}", f"--level={o['level']}", f"--limit={o['limit']!r}"]
        found = self.run("predict", o, *self.given(o), f"--at={self.folder / 'new.csv'}", f"--out={self.folder / 'out.csv'}", *flags)
        rows = pd.read_csv(self.folder / "out.csv", float_precision="round_trip")
        answer = {name: rows[name] for name in ("mean", "variance", "upper", "exceedance")}
        if o["draws"]:
            regions = pd.DataFrame(found["regions"]).astype({"name": float}).sort_values("name")
            answer |= {"draws": rows.filter(regex=r"^draw\d+$"), "region_means": regions["mean"], "region_errors": regions["standard_error"]}
        return found, answer

    def validate(self, o):
        flags = stated({name: o[name] for name in ("folds", "group", "blocks", "seed")})
        found = self.run("validate", o, *self.given(o), f"--out={self.folder / 'out.csv'}", *flags)
        rows = pd.read_csv(self.folder / "out.csv", float_precision="round_trip")
        answer = {name: rows[name] for name in ("mean", "variance", "fold") if name in rows}
        answer["columns"] = list(pd.read_csv(self.folder / "out.csv", header=None, nrows=1).iloc[0])
        answer["set_aside"] = found.get("set_aside", {"rows": 0})["rows"]
        return found, answer | {name: found[name] for name in ("rmse", "mean_squared_z")}

    def fit(self, o):
        found = self.run("fit", o, *model_flags(o), *stated({"fix": assignments(o["fixed"]), "test": assignments(o["test"])}))
        answer = {name: found[name] for name in ("parameters", "loglik", "converged")}
        if test := found.get("test"):
            answer |= {name: test.get(name) for name in ("statistic", "conservative", "p_value")}
            answer["null_parameters"] = test["parameters"]
        return found, answer
