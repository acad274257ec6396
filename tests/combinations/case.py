"""One case: a problem and a question, which is put once plainly and twice with changes that must not matter.

It may then be put once more, as a model of logarithms.
"""

import time
import traceback
from dataclasses import dataclass, field

import dense_models
import numpy as np

from . import logs
from . import problem as problems
from .doors import Refusal
from .problem import pick, within
from .questions import QUESTIONS
from .wording import CHANGES, Wording

DOORS = "shell", "shell", "python", "r"
CHANGED_WORDINGS = 2


@dataclass
class Outcome:
    """`counts` names each feature, door and change that an answer was checked for."""

    title: str
    faults: list[str] = field(default_factory=list)
    warnings: set[str] = field(default_factory=set)
    counts: list[str] = field(default_factory=list)
    seconds: float = 0


def draw_rows(rng, question):
    """Draws are exact up to 2,000 sites, and the default method changes at 6,000."""
    if rng.random() >= question.LARGE_SHARE:
        return round(within(rng, 60, question.MOST_ROWS))
    return int(rng.integers(6100, 6500) if rng.random() < 0.1 else rng.integers(2100, 3200))


def is_rightly_refused(problem, changes, words):
    """docs/models.md allows two refusals whatever the question: of joint draws far from replicated data, and of anisotropy on a sphere with no centre."""
    if "joint draws cannot span" in words:
        return "replicate" in problem.features and "far" in changes
    if not problem.surface.geographic or "anisotropic" not in problem.features or "centre" not in words:
        return False
    return np.linalg.norm(dense_models.unit_vector(problem.data.lon, problem.data.lat).mean(axis=1)) < 1e-5


def run(seed, index, doors):
    """All that is drawn follows from `seed` and `index`. `doors` has an open door for each name."""
    start, rng, name = time.monotonic(), np.random.default_rng([seed, index]), list(QUESTIONS)[index % len(QUESTIONS)]
    nth = index // len(QUESTIONS)
    problem = problems.draw(rng, draw_rows(rng, QUESTIONS[name]), is_rough=nth % 2 == 1, has_effects=nth % 7 >= 5, has_kinds=nth % 11 in (7, 10), has_slopes=nth % 11 in (8, 10), has_scale=nth % 13 in (2, 7, 10))
    question, outcome, plain = QUESTIONS[name](rng, problem), Outcome(f"{seed}:{index} {name}: {problem}"), None
    for nth in range(1 + CHANGED_WORDINGS + logs.suits(problem)):
        changes = [change for change in CHANGES if nth and rng.random() < 0.5 and (question.new is not None or change not in ("near", "far"))]
        if nth > CHANGED_WORDINGS:
            # Far out, the exponential of a trend would overflow.
            changes = [change for change in changes if change != "far"] + ["logs"]
        wording, door = Wording(rng, problem, question.new, changes), pick(rng, *DOORS)
        how = {
            "method": pick(rng, None, "cholesky", "multiscale", "multiscale"),
            "precision": "double" if rng.random() < 0.1 else "mixed",
            "product": pick(rng, None, None, "far_field", "every_entry"),
            "by_saved_fit": bool(rng.random() < 0.25),
            "seed": int(rng.integers(1, 2**31)),
        }
        call = wording.call(how | question.options)
        try:
            answer = logs.ask(doors[door], call) if "logs" in changes else doors[door].ask(call)
            answer = wording.restore(answer, question.solution.basis.shape[1])
            answer["asked_for_multiscale"] = how["method"] == "multiscale" and how["precision"] == "mixed" and door != "r"
            faults = [*question.check(answer), *(question.compare(plain, answer) if plain else ())]
            plain = answer if nth == 0 else plain
            outcome.counts += ["answers", name, door, how["method"] or "default method", problem.pattern, problem.surface.name]
            outcome.counts += problem.features + changes + ["reml"] * problem.reml + ["covariates"] * bool(problem.covariates)
            outcome.counts += [f"{name} with a warning"] * bool(answer["warnings"])
            outcome.warnings |= set(answer["warnings"])
        except Refusal as refusal:
            words = " ".join(str(refusal).split())
            faults = [] if is_rightly_refused(problem, changes, words) or question.may_refuse(words) else [f"refused: {words[:400]}"]
            outcome.counts.append("refusals")
        except Exception:  # A client's crash is a finding too, and must not end the search.
            faults = ["crashed: " + " ".join(traceback.format_exc(-2).split())]
        outcome.faults += [f"[{', '.join([door, *changes])}] {fault}" for fault in faults]
        if faults:
            outcome.faults.append(f"    asked with {({key: value for key, value in call.options.items() if value})}, of columns {list(call.data)}")
    outcome.seconds = time.monotonic() - start
    return outcome
