"""What can be asked about a problem, and what a right answer is."""

from .draws import Draws
from .fits import RatioTest
from .folds import Folds
from .kriging import Map
from .likelihood import Gradient, Likelihood

QUESTIONS = {"likelihood": Likelihood, "gradient": Gradient, "map": Map, "folds": Folds, "draws": Draws, "test": RatioTest}
