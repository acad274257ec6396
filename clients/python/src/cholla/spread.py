"""A model's `scale`: the terms that the logarithm of its standard deviation is linear in."""

import copy
import hashlib
import re
from collections.abc import Mapping, Sequence
from collections.abc import Set as AbstractSet

import numpy as np
import pandas as pd

from .bases import Learnt
from .cells import Use
from .errors import InvalidInput
from .terms import Columns, Formula, names_in

# The cluster works this term out from the values.
LOCAL = r"(?<![\w.`])local\([^()]*\)"
# The terms of a mean need a response, so those of a scale get this one.
RESPONSE = "_response_of_the_scale"

Given = str | Sequence[str] | None
# In the order of the terms, or by their names.
Centre = Sequence[float] | Mapping[str, float] | None


def columns_sought(given: Given) -> list[str]:
    """What may be columns."""
    return [given, *names_in(f"~{given}")] if isinstance(given, str) else [] if given is None else list(given)


class Spread:
    """From a list of columns, or from the right side of a formula.

    Attributes:
        columns: The cluster's names for the terms that are sent to it, once they have been learnt.
        centre: The value of each term where the scale is 1.
        basis: If the terms depend on the data that they were learnt from, what tells them from others. Nodes and
            records that know of no `scale_bases` go by this.
    """

    def __init__(
        self, given: str | Sequence[str], frame: pd.DataFrame, centre: Centre, geometry: object = None
    ) -> None:
        self.terms: Columns | Formula
        if isinstance(given, str) and given not in frame:
            text = given.strip().removeprefix("~")
            self._local = re.findall(LOCAL, text)
            if re.search(rf"[^+\s]\s*{LOCAL}|{LOCAL}\s*[^+\s]", text):
                raise InvalidInput("`local` must be a term by itself, as in 'local(15) + height'")
            self.terms = Formula(f"{RESPONSE} ~ {re.sub(LOCAL, '1', text)}", frame.assign(**{RESPONSE: 0.0}), geometry)
            if not self.terms.intercept:
                raise InvalidInput("the variance is the constant term of `scale`, which cannot be taken out")
        else:
            names = [given] if isinstance(given, str) else list(given)
            self._local = [name for name in names if name not in frame and re.fullmatch(LOCAL, str(name))]
            self.terms = Columns(RESPONSE, [name for name in names if name not in self._local], intercept=True)
        self.columns: list[str] = []
        self.centre: list[float] = []
        self._given_centre = centre
        self.basis: str | None = None

    @property
    def names(self) -> list[str]:
        """Of all its terms."""
        return self.columns + self._local

    def uses(self) -> list[tuple[str, Use]]:
        """Each column, with what is done with it."""
        return self.terms.uses(of_new_sites=True)

    def learn(self, frame: pd.DataFrame, sent: pd.DataFrame, reserved: AbstractSet[str], kept: Learnt) -> None:
        """From the data's rows. A term that is among the columns which are `sent` anyway is not sent again."""
        self.terms.learn(frame.assign(**{RESPONSE: 0.0}), kept)
        design, self.columns = self.terms.design(frame), []
        for label, column in design.items():
            name = str(label).strip()
            # A longitude of new sites may be a turn away from their term.
            while (
                name in self.columns
                or name.startswith("local(")
                or name == "lon"
                or _clashes(name, column, sent, reserved)
            ):
                name = f"({name})"
            self.columns.append(name)
        given = self._given_centre
        if given is None or not len(given):
            self.centre = [float(column.mean()) for _, column in design.items()] + [0.0] * len(self._local)
        elif isinstance(given, Mapping):
            self.centre = [float(given[name]) for name in self.names if name in given and len(given) == len(self.names)]
        else:
            self.centre = [float(it) for it in given]
        if len(self.centre) != len(self.names):
            raise InvalidInput(f"`scale_centre` must have a number for each of {self.names}")
        if isinstance(self.terms, Formula) and (state := self.terms.state):
            self.basis = hashlib.sha256(state.encode()).hexdigest()[:16]

    def unlearnt(self, centre: Centre) -> "Spread":
        """A copy, which may learn other terms about this `centre`."""
        other = copy.copy(self)
        other.terms, other._given_centre = copy.copy(self.terms), centre
        return other

    def added_to(self, sent: pd.DataFrame, frame: pd.DataFrame) -> pd.DataFrame:
        """The columns that are `sent` for the rows of this `frame`, with those of the scale."""
        design = self.terms.design(frame).set_axis(self.columns, axis=1).set_axis(sent.index)
        return pd.concat([sent, design.drop(columns=sent.columns, errors="ignore")], axis=1)


def _clashes(name: str, column: "pd.Series[float]", sent: pd.DataFrame, reserved: AbstractSet[str]) -> bool:
    return not np.array_equal(sent[name], column) if name in sent else name.lower() in reserved
