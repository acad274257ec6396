"""Bounds that scipy's trust-constr does not step outside."""

from typing import Any

import numpy as np
from scipy.optimize import Bounds  # type: ignore[import-untyped, unused-ignore]


def _ends(side: int) -> Any:
    """It follows the list, which users may edit. scipy assigns only what it has just read."""

    def read(pairs: list[Any]) -> Any:
        return np.array([(-np.inf, np.inf)[side] if pair[side] is None else pair[side] for pair in pairs], float)

    return property(read, lambda pairs, ends: None)


class FeasibleBounds(list[tuple[float, float]], Bounds):  # type: ignore[misc, unused-ignore]
    """A list of pairs that is also a `scipy.optimize.Bounds`, since only that can say `keep_feasible`."""

    lb, ub = _ends(0), _ends(1)
    keep_feasible = np.array([True])
