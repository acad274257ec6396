"""Asks for the log-likelihood of one file at the shell, in Python and in R. A refusal comes back as its message."""

import json
import warnings
from dataclasses import asdict, dataclass, field
from pathlib import Path

import cholla
from cluster import as_flags
from cluster import cholla as shell

FILES = Path(__file__).parents[1] / "files"
POINT = {"variance": 60, "range": 50, "smoothness": 0.5, "nugget": 5}


@dataclass
class Question:
    """`right` is the log-likelihood, or some words of the refusal."""

    file: str | Path
    right: float | str
    value: str = "value"
    covariate: str | None = None
    time: str | None = None
    replicate: str | None = None
    lon_lat: list[str] | None = None
    missing: str | None = None
    reading: dict = field(default_factory=dict)
    nugget: float = 5

    @property
    def point(self):
        return POINT | {"nugget": self.nugget} | ({"time_range": 2} if self.time else {})

    @property
    def options(self):
        """As both clients name them."""
        given = {"time": self.time and self.time.split(","), "replicate": self.replicate, "missing": self.missing}
        given |= {"reading": self.reading, "covariance": self.time and "spacetime", "geographic": bool(self.lon_lat)}
        return {name: it for name, it in given.items() if it}

    def check(self, found):
        if isinstance(self.right, str):
            assert isinstance(found, str) and self.right in found and found.isprintable(), found
            assert "\ufffd" not in found
        else:
            assert isinstance(found, float) and abs(found - self.right) <= 2e-8 * abs(self.right), found


def at_the_shell(it, cluster):
    given = {"value": it.value, "covariates": it.covariate, "time": it.time, "replicate": it.replicate, **it.reading}
    given |= {"missing": it.missing, "lon-lat": it.lon_lat and ",".join(it.lon_lat), "server": cluster.urls[0]}
    given |= {"covariance": "spacetime", "with": "time_range=2"} if it.time else {}
    flags = [word for name, value in given.items() if value for word in (f"--{name}", value)]
    flags += [*as_flags(POINT | {"nugget": it.nugget}), "--intercept", "--drop-missing", "--json"]
    answer = json.loads(shell("loglik", FILES / it.file, *flags, env={"CHOLLA_TOKEN": cluster.token}).stdout)
    return answer["error"]["message"] if "error" in answer else answer["loglik"]


def in_python(it, connection, read=str):
    options = it.options | {"covariates": it.covariate or (), "coordinates": it.lon_lat, "drop_missing": True}
    with warnings.catch_warnings():
        warnings.simplefilter("ignore", cholla.DataWarning)
        try:
            model = cholla.Model(read(FILES / it.file), it.value, **options, cluster=connection)
            return model.evaluate(it.point).loglik
        except (cholla.InvalidInput, cholla.NotPositiveDefinite) as error:
            return str(error)


IN_R = """
library(cholla)
ask <- function(it) tryCatch(cholla_error = conditionMessage, error = function(error) list(crash = toString(error)), {
  formula <- eval(call("~", as.name(it$value), if (is.null(it$covariate)) 1 else as.name(it$covariate)))
  coords <- if (length(it$lon_lat)) reformulate(it$lon_lat)
  loglik <- do.call(cholla_likelihood, c(list(formula, match.fun(it$read)(it$file), coords), it$options))
  loglik(unlist(it$point), strict = TRUE)
})
asked <- jsonlite::read_json("asked.json", simplifyVector = TRUE)
cat(jsonlite::toJSON(lapply(asked, ask), auto_unbox = TRUE, digits = NA))
"""


def in_r(questions, cluster, run, library, folder, read="identity"):
    """All at once, since R takes a while to start."""
    asked = {
        name: asdict(it) | {"file": str(FILES / it.file), "options": it.options, "point": it.point, "read": read}
        for name, it in questions.items()
    }
    (folder / "asked.json").write_text(json.dumps(asked))
    (folder / "ask.R").write_text(IN_R)
    # A client of a remote cluster needs no program.
    access = {"CHOLLA_SERVER": cluster.urls[0], "CHOLLA_TOKEN": cluster.token, "CHOLLA_BIN": "absent"}
    return json.loads(run("Rscript", "ask.R", cwd=folder, R_LIBS=library, LC_ALL="C.UTF-8", **access))
