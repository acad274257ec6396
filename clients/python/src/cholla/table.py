"""How the user's columns map to the columns that the cluster reads."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from os import PathLike
from typing import Any, Self, TypeAlias

import numpy as np
import pandas as pd
from numpy.typing import ArrayLike

from .errors import InvalidInput

Table: TypeAlias = pd.DataFrame | Mapping[str, ArrayLike] | str | PathLike[str]

GEOGRAPHIC = ("lon", "lat")
EUCLIDEAN = ("x", "y", "z")
# A covariate under one of these names would be read as something else.
RESERVED = {*GEOGRAPHIC, *EUCLIDEAN, "value", "intercept"}
# pandas 2 drops digits unless it is told not to. 3.1 keeps them, and warns if it is told.
_PANDAS = tuple(map(int, pd.__version__.split(".")[:2]))
EVERY_DIGIT: dict[str, Any] = {"float_precision": "round_trip"} if _PANDAS < (3, 1) else {}


def as_frame(table: Table) -> pd.DataFrame:
    return pd.DataFrame(pd.read_csv(table, **EVERY_DIGIT) if isinstance(table, str | PathLike) else table)


def numeric(frame: pd.DataFrame, name: str) -> Any:
    if name not in frame:
        raise InvalidInput(f"there is no column {name!r}; the columns are {list(frame.columns)}")
    if not pd.api.types.is_numeric_dtype(frame[name]):
        raise InvalidInput(f"column {name!r} is not numeric; pandas.get_dummies expands categories")
    column = frame[name].to_numpy(dtype=float, na_value=np.nan)
    if len(bad := frame.index[~np.isfinite(column)]):
        raise InvalidInput(f"column {name!r} is missing or infinite at index {bad[0]}; drop or fill such rows")
    return column


@dataclass(frozen=True)
class Columns:
    coordinates: tuple[str, ...]
    covariates: tuple[str, ...]
    geographic: bool

    @classmethod
    def find(
        cls, frame: pd.DataFrame, coordinates: Sequence[str] | None, covariates: Sequence[str], geographic: bool | None
    ) -> Self:
        covariates = (covariates,) if isinstance(covariates, str) else tuple(covariates)
        if coordinates is None:
            found = [names for names in (GEOGRAPHIC, EUCLIDEAN[:2]) if set(names) <= set(frame.columns)]
            if len(found) != 1:
                raise InvalidInput("say which columns hold the sites, as in coordinates=['east', 'north']")
            deep = found[0] != GEOGRAPHIC and "z" in frame and "z" not in covariates
            coordinates = EUCLIDEAN if deep else found[0]
        coordinates = tuple(coordinates)
        if geographic is None:
            names = [str(name).lower() for name in coordinates]
            geographic = names in (["lon", "lat"], ["longitude", "latitude"])
            if not geographic and {"lat", "latitude"} & set(names):
                raise InvalidInput("give longitude before latitude, and say geographic=True or False")
        if len(coordinates) not in ((2,) if geographic else (2, 3)):
            raise InvalidInput("sites need a longitude and a latitude, or two or three Euclidean coordinates")
        return cls(coordinates, covariates, geographic)

    @property
    def sent_covariates(self) -> list[str]:
        return [f"({name})" if str(name).strip().lower() in RESERVED else str(name).strip() for name in self.covariates]

    def select(self, frame: pd.DataFrame) -> pd.DataFrame:
        """The coordinates and the covariates, under the cluster's names."""
        sent = [*(GEOGRAPHIC if self.geographic else EUCLIDEAN[: len(self.coordinates)]), *self.sent_covariates]
        given = self.coordinates + self.covariates
        return pd.DataFrame({ours: numeric(frame, theirs) for ours, theirs in zip(sent, given, strict=True)})
