"""Exact maximum likelihood and kriging for large spatial datasets.

The computing is done by a Cholla cluster: the one in $CHOLLA_SERVER, or else one started on this machine.
"""

from .cluster import Cluster
from .covariance import Covariance, Parameters
from .decoding import read
from .errors import (
    Cancelled,
    ChollaError,
    DataWarning,
    FitWarning,
    Inaccurate,
    InvalidInput,
    NodesLost,
    NotFound,
    NotPositiveDefinite,
    OverQuota,
    PredictionWarning,
    TooLarge,
    Unauthorized,
    Unavailable,
)
from .fit import Fit
from .layers import as_is
from .model import Model
from .prediction import Prediction
from .records import Estimates, Evaluation, RatioTest
from .saving import load
from .validation import Validation

__all__ = [
    "Cancelled",
    "ChollaError",
    "Cluster",
    "Covariance",
    "DataWarning",
    "Estimates",
    "Evaluation",
    "Fit",
    "FitWarning",
    "Inaccurate",
    "InvalidInput",
    "Model",
    "NodesLost",
    "NotFound",
    "NotPositiveDefinite",
    "OverQuota",
    "Parameters",
    "Prediction",
    "PredictionWarning",
    "RatioTest",
    "TooLarge",
    "Unauthorized",
    "Unavailable",
    "Validation",
    "as_is",
    "load",
    "read",
]
