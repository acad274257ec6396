"""A prediction that the cluster reduces to one row for each region."""

from collections.abc import Callable
from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import ArrayLike

from . import cells, extras
from .data import NewSites
from .errors import InvalidInput
from .kriging import Kriged
from .sources import Source
from .table import by_row, check_digits

# The cluster's names for the columns, as a request's `regions` gives them.
COLUMNS = {"column": "(region)", "weights": "(weight)"}


def by_site(
    given: str | ArrayLike, use: cells.Use, source: Source, new: NewSites, is_indexed: bool
) -> "pd.Series[Any]":
    """Labels or weights: a column of the new sites, or one for each of them, or one for all."""
    if isinstance(given, str):
        return cells.of_data(source, [(given, {use})], of_new_sites=True)[0]
    if extras.belongs_to(given, "xarray") or np.ndim(given) > 1:
        raise InvalidInput("make a raster of labels or weights a layer of the new sites, and give its name")
    each = np.broadcast_to(given, len(new.sites)) if np.ndim(given) == 0 else given
    column = by_row(each, new.sites.index, is_indexed)
    if len(column) != len(new.sites):
        raise InvalidInput(f"give a label and a weight for each of the {len(new.sites)} sites")
    return column


def predict(
    krige: Callable[[pd.DataFrame], Kriged], new: NewSites, labels: "pd.Series[Any]", weights: "pd.Series[Any]"
) -> pd.DataFrame:
    """`krige` runs a request that has these `COLUMNS` as its regions."""
    check_digits(labels)
    (numbers, names), shares = pd.factorize(labels, sort=True), weights.to_numpy(float, na_value=np.nan)
    is_used = new.complete & (numbers >= 0)
    if not (np.isfinite(shares) & (shares >= 0))[is_used].all():
        raise InvalidInput("every weight must be 0 or more")
    totals = np.bincount(numbers[is_used], shares[is_used], len(names))
    if not len(names) or not totals.all():
        empty = f"region {names[int(totals.argmin())]!r}" if len(names) else "every region"
        raise InvalidInput(f"{empty} is empty: it has no predicted site with a weight")
    further = {COLUMNS["column"]: numbers[is_used], COLUMNS["weights"]: shares[is_used]}
    found = krige(new.columns[is_used[new.complete]].assign(**further))
    table = pd.DataFrame({"mean": found.rows[:, 0], "standard_error": np.sqrt(found.rows[:, 1])} | found.further, names)
    return table.drop(columns="region").astype({"sites": int})
