"""A right number or an explicit, deserved error."""

import collections
import math

from .. import workload
from ..client import is_over, is_success

TOLERANCE = 1e-8
REFERENCE_ROUNDING = 1e-12
MOST_EXACT_SITES = 3000
OPTIMUM_GAP = 0.01
MULTISCALE_SITES = 6000
RETRYABLE = {
    "invalid_input": False,
    "not_positive_definite": False,
    "inaccurate": False,
    "too_large": False,
    "cancelled": False,
    "not_found": False,
    "conflict": False,
    "over_quota": False,
    "unauthorized": False,
    "unavailable": True,
}


def right_number(history, reference):
    for view in history.outcomes("saved"):
        answer, file = view.evaluation, history.file_of(view.fit)
        where = f"{view.place} {history.cite(view.exchange)}"
        # An optimizer's points each need a factorization of their own, so a sample must do.
        if history.is_optimized(view.fit) and answer["seq"] % 25:
            continue
        if workload.is_singular(answer["parameters"]) or workload.is_invalid(answer["parameters"]):
            yield f"{where} has a number for {answer['parameters']}, which has none"
            continue
        request = history.request_of(view) or {}
        if request.get("map_only") and answer["report"].get("reused_variances") and "loglik" not in answer:
            continue
        has_intercept = "mean" in request
        error = abs(answer["loglik"] / reference.loglik(file, answer["parameters"], has_intercept) - 1)
        if not error <= TOLERANCE:
            yield f"{where} is off by {error:.2e}"
        elif not error - REFERENCE_ROUNDING <= answer["error_bound"] <= TOLERANCE:
            # Near a log-likelihood of zero, an answer in double-double is far better than SciPy's.
            if reference.sites(file) <= MOST_EXACT_SITES and "covariance" not in answer:
                error = reference.exact_error(file, answer, has_intercept)
            if not error <= answer["error_bound"] <= TOLERANCE:
                yield f"{where} claims a bound of {answer['error_bound']:.2e} and is off by {error:.2e}"
        parts = [reference.sites(file) * math.log(2 * math.pi), answer["logdet"], answer["quadratic"]]
        if not abs(answer["loglik"] + sum(parts) / 2) <= 1e-14 * sum(map(abs, parts)):
            yield f"{where} is not the sum of its parts"


def right_method(history, reference):
    """The method asked for is tried first, and only multiscale gives way to the other."""
    for view in history.outcomes("saved"):
        if request := history.request_of(view):
            report = view.evaluation["report"]
            first = first_method(request, reference.sites(history.file_of(view.fit)))
            gave_way = (first, report["method"]) == ("multiscale", "cholesky") and report["attempts"] > 1
            if report["method"] != first and not gave_way:
                yield f"{view.place} was by {report['method']}, for {request} {history.cite(view.exchange)}"


def first_method(request, sites):
    if request.get("covariance", "").startswith(("network", "separable")):
        return request.get("method", "kalman")
    if request.get("precision") == "double":
        return "cholesky"
    return request.get("method", "multiscale" if sites >= MULTISCALE_SITES and "tile" not in request else "cholesky")


def exactly_once(history):
    """A lost or doubled update changes the factor's bits, or costs a further attempt."""
    saved = {view.place: view.evaluation for view in history.outcomes("saved")}
    same = collections.defaultdict(list)
    for place, write in history.submissions.items():
        if place in saved:
            same[history.file_of(place[0]), repr(write.first["request"])].append(place)
    for first, *others in same.values():
        for other in others:
            bits = [saved[place]["report"].get("checksum") for place in (first, other)]
            if bits[0] != bits[1]:
                yield f"{first} and its fault-free twin {other} have different factors: {bits}"


def deserved_error(history):
    cancelled = {(write.first["fit"], write.first["seq"]) for write in history.writes_of("cancel")}
    for view in history.outcomes("failed"):
        answer, code = view.evaluation, view.evaluation["error"]["code"]
        is_hopeless = workload.is_singular(answer["parameters"]) or history.is_optimized(view.fit)
        deserved = {
            "cancelled": view.place in cancelled,
            "not_positive_definite": is_hopeless,
            "inaccurate": is_hopeless,
            "invalid_input": workload.is_invalid(answer["parameters"]),
        }
        if not deserved.get(code) or answer.get("loglik") is not None or not _is_explicit(answer["error"]):
            yield f"{view.place} failed with {answer['error']} {history.cite(view.exchange)}"
    for exchange in history.exchanges:
        if exchange["status"] is None or exchange["op"] == "intrude":
            continue
        parameters = exchange.get("request", {}).get("parameters")
        if not is_success(exchange["status"]):
            error = exchange["answer"].get("error", {})
            expected = "invalid_input" if parameters and workload.is_invalid(parameters) else "unavailable"
            allowed = [expected, "unavailable"] + ["not_found", "conflict"] * history.may_be_deleted(exchange)
            allowed += ["over_quota"] * (exchange["op"] == "open_rationed")  # Judged by `keeps_quota`.
            allowed += ["unauthorized"] * _may_be_suspended(history, exchange)
            if not _is_explicit(error) or error["code"] not in allowed:
                yield f"{history.cite(exchange)} got {exchange['status']} {exchange['answer']}"


def _may_be_suspended(history, exchange):
    """Only the rationed analyst has an issued token, which is confirmed before the fault of a recovery ends."""
    recoveries = (fault for fault in history.faults if fault.note.startswith("recover on"))
    return exchange["client"] == "rationed" and any(it.start < exchange["done"] and exchange["sent"] < it.end for it in recoveries)


def _is_explicit(error):
    return bool(error.get("message")) and RETRYABLE.get(error.get("code"), "?") == error.get("retryable")


def optimizer_survives(history, reference):
    """Every optimized fit is of one dataset, so all must find the same maximum."""
    ended = {e["fit"]: e["answer"] for e in history.acks("follow") if is_over(e["answer"])}
    found = {}
    for fit in filter(history.is_optimized, history.fits):
        result = ended.get(fit, {})
        if not result.get("converged"):
            yield f"fit {fit} did not converge: {ended.get(fit, 'it never ended')}"
            continue
        found[fit] = result["loglik"]
        error = abs(result["loglik"] / reference.loglik(history.file_of(fit), result["parameters"]) - 1)
        if not error <= TOLERANCE:
            yield f"the maximum of fit {fit} is off by {error:.2e}"
    for fit, loglik in found.items():
        if loglik < max(found.values()) - OPTIMUM_GAP:
            yield f"fit {fit} stopped at {loglik}, and another reached {max(found.values())}"


def needs_token(history):
    for exchange in history.acks("intrude"):
        yield f"{history.cite(exchange)} was answered without a valid token"
