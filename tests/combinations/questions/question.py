"""What all questions share."""

import numpy as np

from .. import dense


class Question:
    """A subclass draws its own `options` for the doors, and perhaps `new` sites.

    `check(answer)` holds an answer against the dense solution, and `compare(one, other)` holds two against each other.
    Both yield a sentence for each fault.
    """

    # The share of problems that have thousands of rows, and the most rows of the others.
    LARGE_SHARE, MOST_ROWS = 0.1, 600
    new = None

    def __init__(self, problem):
        self.problem, self.solution = problem, dense.Solution(problem)

    def compare(self, one, other):
        return ()

    def may_refuse(self, words):
        """Whether the documents allow this question to be refused with these words."""
        return False


def beyond(what, errors, allowed):
    """Yields a sentence about the worst site, if the error at any is more than is allowed there, or is not a number."""
    errors, allowed = np.broadcast_arrays(np.atleast_1d(errors), allowed)
    if (wrong := ~(errors <= allowed)).any():
        with np.errstate(all="ignore"):
            worst = np.argmax(np.where(wrong, np.nan_to_num(errors / allowed, nan=np.inf), -np.inf))
        where = f" at {wrong.sum()} of {len(wrong)}, most at number {worst}" if len(wrong) > 1 else ""
        yield f"{what}{where}: {errors[worst]:.3g}, where {allowed[worst]:.3g} is allowed"
