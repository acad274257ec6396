"""What a request may ask for beside the log-likelihood: a product, a gradient or a map."""

import collections

import maps
import numpy as np
from dense_gradient import NAMES, inverse

# What the reference's own derivatives may be off by, in standard errors.
REFERENCE_ERROR = 1e-5
# The information is an estimate without a bound, so this only tells it from nonsense.
INFORMATION_FACTOR = 2


def right_product(history):
    """The product asked for is tried first, and only the far field gives way. The whole factor takes every entry."""
    for view, request, where in _saved(history):
        report = view.evaluation["report"]
        first = "every_entry" if report["method"] == "cholesky" else request.get("product", report["product"])
        gave_way = (first, report["product"]) == ("far_field", "every_entry") and report["attempts"] > 1
        if report["product"] != first and not gave_way:
            yield f"{where} was by {report['product']}, for {request}"


def right_gradient(history, reference):
    for view, request, where in _saved(history):
        answer, asked = view.evaluation, request.get("gradient", [])
        names = [name for name in NAMES if asked is True or name in asked]
        if set(answer.get("gradient", [])) != set(names):
            yield f"{where} has the gradient {answer.get('gradient')}, for {request}"
        elif names and ("information" not in answer or "information_withheld" in answer):
            # That is allowed for a very weak field, or a range far beyond the sites. The load has neither.
            yield f"{where} withholds the information of a plain field: {answer.get('information_withheld')}"
        elif names:
            gradient, information = reference.score(history.file_of(view.fit), answer["parameters"], "mean" in request)
            rows = [NAMES.index(name) for name in names]
            error = np.array([answer["gradient"][name] for name in names]) - gradient[rows]
            size = np.sqrt(error @ inverse(information[np.ix_(rows, rows)]) @ error)
            if not size <= answer["gradient_error_bound"] + REFERENCE_ERROR:
                yield f"{where} claims a bound of {answer['gradient_error_bound']:.2e} and is off by {size:.2e}"
            ratios = np.array([answer["information"][name][name] for name in names]) / information.diagonal()[rows]
            if not ((1 / INFORMATION_FACTOR < ratios) & (ratios < INFORMATION_FACTOR)).all():
                yield f"{where} has {ratios} times the information"


def right_map(history, reference):
    """A saved map names a file of its own. That has the same bytes whenever it is read, and every row is right."""
    downloads, owners = collections.defaultdict(dict), {}
    for download in history.acks("download"):
        downloads[download["file"]].setdefault(download["answer"]["digest"], history.cite(download))
    for view, request, where in _saved(history):
        if not is_map(request):
            continue
        answer = view.evaluation
        file = answer.get("prediction", {}).get("file")
        if file is None or file in history.files or owners.setdefault(file, view.place) != view.place:
            yield f"{where} has no file of its own: {answer.get('prediction')}"
        elif len(downloads[file]) != 1:
            yield f"the file of {where} was read in {len(downloads[file])} versions {[*downloads[file].values()]}"
        else:
            found, new_file = reference.download(*downloads[file]), history.files.get(request.get("predict_at"))
            expected = reference.map(history.file_of(view.fit), answer["parameters"], "mean" in request, new_file)
            if len(found) != len(expected[0]):
                yield f"the file of {where} has {len(found)} rows, and not {len(expected[0])}"
            elif not maps.is_within_bounds(measured := maps.errors(answer, found, expected)):
                yield f"the file of {where} is off by {measured}"


def is_map(request):
    return "predict_at" in request or "leave_one_out" in request


def _saved(history):
    for view in history.outcomes("saved"):
        if request := history.request_of(view):
            yield view, request, f"{view.place} {history.cite(view.exchange)}"
