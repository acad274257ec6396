"""Fits in files. A file is a zip archive of JSON and Parquet, so later versions and other programs can read it."""

import io
import json
import zipfile
from dataclasses import asdict
from os import PathLike
from typing import Any

import pandas as pd
from pandas.api.types import infer_dtype, is_numeric_dtype

from .cluster import Cluster
from .data import Data, choose_terms
from .errors import InvalidInput
from .fit import Fit
from .marks import Marks
from .model import Model, Spec
from .sites import Axes
from .sources import Source
from .spread import Spread

FORMAT = 1


def save(fit: Fit, path: str | PathLike[str]) -> None:
    data = fit.model._data
    described = {"format": FORMAT, "fit": fit._json, "model": asdict(fit.model._spec), "axes": asdict(data.axes)}
    # Earlier versions can read a file without these.
    if fit.model.transform is None:
        del described["model"]["transform"]
    if data.spread is None:
        del described["model"]["scale"]
    else:
        described["scale_centre"] = data.spread.centre
    for key in "metres", "is_east_first":
        if described["axes"][key] is None:
            del described["axes"][key]
    if data.given_names:
        described["given_names"] = data.given_names
    described["marks"] = asdict(data.marks)
    # Parquet wants text for the names of columns, and pandas does not.
    described["columns"] = list(data.frame.columns)
    # Parquet keeps only text as categories. A factor whose levels are numbers would come back as a numeric covariate.
    described["numbered_factors"] = [
        (name, levels.tolist())
        for name, column in data.frame.items()
        if not is_numeric_dtype(column) and is_numeric_dtype(levels := _levels(column))
    ]
    described["ordered_factors"] = [name for name, it in data.frame.items() if getattr(it.dtype, "ordered", False)]
    frame = data.frame.rename(columns=str)
    # Nor can it hold the intervals of `pandas.cut`. Their text matches those of new sites just as well.
    for name, column in frame.select_dtypes("category").items():
        if isinstance(column.cat.categories, pd.IntervalIndex):
            frame[name] = column.cat.rename_categories(str)
    # Levels of other kinds, such as durations, keep their type and their order only as a column of their own.
    apart = {}
    for place, (name, column) in enumerate(frame.items()):
        if isinstance(column.dtype, pd.SparseDtype):
            frame[name] = column.astype(column.dtype.subtype)
        elif isinstance(column.dtype, pd.CategoricalDtype) and column.cat.categories.dtype.kind not in "iufb":
            if infer_dtype(categories := column.cat.categories) != "string":
                frame[name], apart[f"levels-{place}.parquet"] = column.astype(categories.dtype), categories
                described.setdefault("ordered", {})[place] = bool(column.cat.ordered)
    members = {"data.parquet": _as_parquet(frame)}
    members |= {member: _as_parquet(pd.DataFrame({"levels": them})) for member, them in apart.items()}
    members["sites.parquet"] = _with_index(data.sites.rename(columns=str))
    members["fit.json"] = json.dumps(described, indent=1).encode()
    with zipfile.ZipFile(path, "w") as archive:
        for name, contents in members.items():
            archive.writestr(name, contents)


def _as_parquet(table: pd.DataFrame) -> bytes:
    for name, column in table.items():
        if column.dtype == object and infer_dtype(column) in ("mixed", "mixed-integer"):
            raise InvalidInput(f"a file cannot hold the labels of {name!r}; fit them as text, with `.map(str)`, or use pickle")
    return table.to_parquet(index=False)


def _with_index(table: pd.DataFrame) -> bytes:
    """The index tells which of the user's rows were kept. One of mixed types, which Parquet cannot hold, becomes text."""
    try:
        return table.to_parquet()
    except (TypeError, ValueError):
        return table.set_axis(table.index.map(str)).to_parquet()


def _levels(column: "pd.Series[Any]") -> "pd.Index[Any]":
    return column.astype("category").cat.categories.infer_objects()


def load(path: str | PathLike[str], *, cluster: Cluster | None = None) -> Fit:
    """Reads what `Fit.save` wrote. No cluster is started until the fit has to compute.

    A formula is code, and is evaluated again, so load only files that you trust.
    """
    try:
        with zipfile.ZipFile(path) as archive:
            described = json.loads(archive.read("fit.json"))
            frame, sites = (pd.read_parquet(io.BytesIO(archive.read(f"{name}.parquet"))) for name in ("data", "sites"))
            for place, is_ordered in described.get("ordered", {}).items():
                categories = pd.read_parquet(io.BytesIO(archive.read(f"levels-{place}.parquet")))["levels"]
                name = frame.columns[int(place)]
                frame[name] = pd.Categorical(frame[name], pd.Index(categories).rename(None), is_ordered)
    except (zipfile.BadZipFile, KeyError):
        raise InvalidInput(f"{path} was not written by `Fit.save`") from None
    if described["format"] > FORMAT:
        raise InvalidInput(f"{path} was written by a later version of cholla; upgrade this one")
    spec, axes = Spec(**described["model"]), Axes(**described["axes"] | {"names": tuple(described["axes"]["names"])})
    frame, sites = frame.set_axis(described["columns"], axis=1), sites.set_axis(list(axes.names), axis=1)
    frame.index = sites.index
    marks = Marks(**described.get("marks", {}))
    # Earlier files do not say. An order that a factor never had changes nothing, unless it is that of the replicates.
    ordered = described.get("ordered_factors", [name for name in frame if name != marks.replicate])
    for name, levels in described.get("numbered_factors", []):
        frame[name] = pd.Categorical(frame[name], levels, ordered=name in ordered)
    terms = choose_terms(Source(frame), spec.value, spec.covariates, spec.intercept)
    # The terms that a dot stands for come in the order of the columns, which the saved ones need not have.
    centre = dict(zip(described["fit"].get("scale", ()), described.get("scale_centre", ()), strict=True))
    spread = Spread(spec.scale, frame, centre) if spec.scale else None
    data = Data(frame, sites, axes, terms, marks, spread)
    data.given_names = described.get("given_names", ())
    if data.sent_covariates != (fitted := described["fit"].get("mean", {}).get("covariates", [])):
        raise InvalidInput(
            f"the fit in {path} has the covariates {fitted}, but its data gives {data.sent_covariates}; fit it again"
        )
    return Fit(Model._assemble(data, spec, cluster), described["fit"], None)
