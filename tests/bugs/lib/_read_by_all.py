"""One file through the shell, Python and R. Each gives None for a refusal.

`reading` has options such as {"decimal": "comma"}.
"""

import cholla
import cluster
import numpy as np
from _maps_common import FLAGS, PARAMETERS, advised, agrees, r, shell, unless_refused


def _spelt(covariate, reading):
    listed = ", ".join(f'{name} = "{choice}"' for name, choice in reading.items())
    flags = [f"--{name}={choice}" for name, choice in (reading | {"covariates": covariate}).items() if choice]
    return flags, f"value ~ {covariate or 1}", f"reading = list({listed})"


def logliks(folder, path, covariate=None, **reading):
    """By door."""
    flags, formula, in_r = _spelt(covariate, reading)
    printed = shell("loglik", folder / path, *FLAGS, "--intercept", *flags)
    return {
        "shell": printed and printed["loglik"],
        "Python": unless_refused(lambda: cholla.Model(folder / path, formula, reading=reading).loglik(PARAMETERS)),
        "R": r(folder, f'cholla_likelihood({formula}, "{path}", {in_r})(p)'),
    }


def means(folder, path, new, covariate=None, **reading):
    """At the rows of the file `new`, by door. A site with a gap has NaN."""
    flags, formula, in_r = _spelt(covariate, reading)
    printed = shell("predict", folder / path, *FLAGS, "--intercept", *flags, "--drop-missing", "--at", folder / new)

    def in_python():
        model = cholla.Model(folder / path, formula, reading=reading, drop_missing=True)
        return model.predict(PARAMETERS, folder / new).mean

    return {
        "shell": printed and np.array(printed["prediction"]["mean"], float),
        "Python": unless_refused(in_python),
        "R": r(
            folder,
            f'm <- predict(cholla({formula}, "{path}", fixed = p, {in_r}), "{new}")$mean; replace(m, is.na(m), NaN)',
        ),
    }


def assert_logliks(found, right):
    assert all(it is not None and agrees(it, right) for it in found.values()), (found, right)


def assert_means(found, right):
    assert all(it is not None and np.allclose(it, right, atol=1e-4, equal_nan=True) for it in found.values()), (
        found,
        right,
    )


def shell_refuses(words, *arguments):
    """Whether a command is refused with these `words`."""
    printed = cluster.cholla(*arguments, "--json").stdout
    return "invalid_input" in printed and words in printed


def note_refusals(findings, words, folder, path, **reading):
    """Each door must refuse the file with these `words`."""
    flags, formula, in_r = _spelt(None, reading)
    refused = {
        "shell": shell_refuses(words, "loglik", folder / path, *FLAGS, *flags),
        "Python": advised(lambda: cholla.Model(folder / path, formula, reading=reading), words, lambda: None) is None,
        "R": r(folder, f'advised(cholla_likelihood({formula}, "{path}", {in_r})(p), "{words}", NULL)') is None,
    }
    findings.note(not all(refused.values()), f"{path} is refused for its cause: {refused}")
