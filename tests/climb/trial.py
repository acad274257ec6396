"""Puts one problem to a node, and measures the answer against the exact one."""

import io
from decimal import Decimal

import numpy as np
import pandas as pd
from cluster import Refused

from .dense import cholesky, exactly, precisely, solved
from .problem import Problem

# Each of these is an error divided by its bound.
BOUNDED = ["loglik", "quadratic", "coefficients", "gradient", "mean", "variance"]
# These have no bound: relative errors, and `astray`, which is that of a predicted mean in standard errors.
UNBOUNDED = ["error", "standard_errors", "too_small", "too_large", "astray"]
OF_PREDICTIONS = ["mean", "variance", "too_small", "too_large", "astray"]


@precisely
def tried(cluster, genes, aim):
    """The measures above, and `by` which method it was answered; or why it was `refused`."""
    try:
        problem = Problem(genes)
        question, exact = asked(problem, aim)
    except ArithmeticError:
        return {"refused": "singular"}
    answer = answered(cluster, problem, question)
    if answer["state"] != "saved":
        return {"refused": answer["error"]["code"]}
    seen = of_loglik(answer, problem.exact) if "loglik" in answer else {}
    # The bound is in units of the information, so it cannot be judged where that is withheld.
    if answer.get("gradient_error_bound") and "information_withheld" not in answer:
        seen["gradient"] = of_gradient(answer, problem.exact)
    elif "information" in answer:
        seen["gradient"] = of_missing_derivatives(answer, problem)
    if "prediction" in answer and np.isfinite(answer["prediction"]["variance"]).all():
        seen |= of_prediction(answer["prediction"], *exact, problem.point["variance"])
    by = " ".join(str(answer["report"].get(name)) for name in ("method", "attempts"))
    return {name: float(f"{number:.7g}") for name, number in seen.items()} | {"by": by}


def asked(problem, aim):
    """What the request gains for this aim, and any exact prediction."""
    leaves_out, rows = problem.genes["leaves_out"], problem.rows
    if aim == "gradient":
        names = problem.rng.permutation(list(problem.point))[: problem.genes["derivatives"]]
        return {"gradient": names.tolist()}, None
    if aim not in OF_PREDICTIONS:
        return {}, None
    if not leaves_out:
        return {"predict": problem.new.to_dict("list")}, problem.exact.predicted()
    groups = rows.groupby(list(rows.columns[:2]) if leaves_out == 2 else np.arange(len(rows))).indices.values()
    return {["leave_one_out", "leave_sites_out"][leaves_out - 1]: True}, problem.exact.left_out(groups)


def answered(cluster, problem, question):
    try:
        table = problem.rows.to_csv(index=False, float_format="%.17g").encode()
        dataset = cluster.request("POST", "/v1/datasets?missing=none&loan=climb", table)["id"]
        fit = cluster.request("POST", "/v1/fits?loan=climb", {"dataset": dataset})["id"]
        answer = cluster.evaluate(fit, problem.point, **problem.request, **question)
        if file := answer.get("prediction", {}).get("file"):
            text = io.StringIO(cluster.request("GET", f"/v1/datasets/{file}/content"))
            answer["prediction"] |= pd.read_csv(text).to_dict("list")
        return answer
    except Refused as refusal:
        return {"state": "failed", "error": {"code": str(refusal)[:150]}}
    finally:
        cluster.request("DELETE", "/v1/loans/climb")


def off(got, right, unit=1):
    return float(max(abs(exactly(got) - right) / unit))


def of_loglik(answer, exact):
    bound, size = answer["error_bound"], abs(exact.loglik)
    seen = {"error": off([answer["loglik"]], exact.loglik, size)}
    seen["loglik"] = seen["error"] / bound
    if "quadratic" in answer:
        spacing = Decimal(np.spacing(answer["quadratic"]))
        seen["quadratic"] = off([answer["quadratic"]], exact.quadratic, 2 * size * Decimal(bound) + abs(spacing))
    if fitted := answer.get("coefficients"):
        # The last claim of Lemma 18, and the estimates' own rounding.
        allowed = 2 * (size * Decimal(bound)).sqrt() * exact.standard_errors
        allowed += 4 * exactly(np.spacing(np.abs(fitted["estimates"])))
        seen["coefficients"] = off(fitted["estimates"], exact.coefficients, allowed)
        seen["standard_errors"] = off(fitted["standard_errors"], exact.standard_errors, exact.standard_errors)
    return seen


def of_gradient(answer, exact):
    names = list(answer["gradient"])
    information = exactly([[answer["information"][a][b] for b in names] for a in names])
    errors = exactly([answer["gradient"][name] for name in names]) - [exact.derivative(name) for name in names]
    try:
        whitened = solved(cholesky(information), errors)
    except ArithmeticError:
        return np.inf  # A singular information must come with no bound.
    return float((whitened @ whitened).sqrt()) / answer["gradient_error_bound"]


def of_missing_derivatives(answer, problem):
    """A derivative that came out as nothing leaves no bound. Its parameter must then hardly matter."""
    missing = [name for name, row in answer["information"].items() if not row[name]]
    return max((abs(float(problem.exact.derivative(name)) * problem.point[name]) / 1e-6 for name in missing), default=0)


def of_prediction(prediction, means, variances, sill):
    seen = {}
    for name, exact in ("mean", means), ("variance", variances):
        if (bound := prediction.get(f"{name}_error_bound")) is not None:
            seen[name] = off(prediction[name], exact) / max(bound, 1e-300)
    pairs = zip(exactly(prediction["variance"]), variances, strict=True)
    shares = [float(got / right - 1) for got, right in pairs if right > sill / 1e6]
    if shares and not prediction.get("warnings"):
        errors = [abs(variance).sqrt() + Decimal("1e-99") for variance in variances]
        seen |= {"too_small": -min(shares), "too_large": max(shares), "astray": off(prediction["mean"], means, errors)}
    return seen
