"""A problem put as a model of logarithms: the door is given `exp(value) - shift`, and its answer is taken back."""

from dataclasses import replace

import numpy as np
import pandas as pd

SHIFT = 0.25


def suits(problem):
    """Beside a flagged row's wild value, the exponentials of the others would lose their digits."""
    return "flagged" not in problem.features


def unit(problem):
    """A power of two that brings the values within 1."""
    return float(2 ** -np.ceil(np.log2(problem.data["value"].abs().max())))


def ask(door, call):
    """The answer that the `call` should have had as it stands."""
    o, logs = call.options, call.data[call.options["value"]]
    options = o | {key: o[key] | {"shift": SHIFT} for key in {"parameters", "fixed"} & set(o)}
    options |= {"transform": "log", "limit": float(np.exp(o["limit"]) - SHIFT)}
    answer = door.ask(replace(call, data=call.data.assign(**{o["value"]: np.exp(logs) - SHIFT}), options=options))
    for key in {"parameters", "null_parameters", "gradient"} & set(answer):
        answer[key] = {name: value for name, value in answer[key].items() if name != "shift"}
    if "loglik" in answer:
        answer["loglik"] += logs.sum()
    if "mean" in answer:
        take_back(answer, call)
    return answer


def take_back(answer, call):
    """Turns a prediction into that of the logarithms. Sums over sites cannot be turned, so they are checked here."""
    sizes = np.asarray(answer["mean"], float) + SHIFT
    answer["variance"] = np.log1p(np.asarray(answer["variance"], float) / sizes**2)
    answer["mean"] = np.log(sizes) - answer["variance"] / 2
    if "mean_bound" in answer:
        answer["mean_bound"] /= sizes.min()
        answer["variance_bound"] /= sizes.min() ** 2
    if "rmse" in answer:
        logs = call.data[call.options["value"]].dropna().to_numpy()
        np.testing.assert_allclose(answer["rmse"], np.mean((np.exp(logs) - sizes) ** 2) ** 0.5)
        answer["rmse"] = np.mean((logs - answer["mean"]) ** 2) ** 0.5
    if "upper" in answer:
        answer["upper"] = np.log(np.asarray(answer["upper"], float) + SHIFT)
    if "draws" in answer:
        draws = np.asarray(answer["draws"], float) + SHIFT
        found = np.asarray(answer["region_means"], float) + SHIFT, np.asarray(answer["region_errors"], float)
        np.testing.assert_allclose(found, regions(call.new, sizes, draws), atol=1e-14)
        answer["draws"] = np.log(draws)
        answer["region_means"], answer["region_errors"] = regions(call.new, answer["mean"], answer["draws"])


def regions(new, means, draws):
    """Their means and standard errors."""
    weights = pd.get_dummies(new["region"]).to_numpy().T * new["weight"].to_numpy()
    weights /= weights.sum(axis=1, keepdims=True)
    return weights @ means, np.mean((weights @ (draws - means[:, None])) ** 2, axis=1) ** 0.5
