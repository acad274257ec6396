"""Runs R's tests of the mean on drawn data."""

import os
import subprocess
import tempfile

from cluster import Cluster
from r_package import r_library
from scipy.stats import binom
from verdict import needs, verdict

PRELUDE = """
library(cholla)
sites <- function(n) data.frame(x = runif(n), y = runif(n))
field <- function(d, range) drop(rnorm(nrow(d)) %*% chol(exp(-as.matrix(dist(d[c("x", "y")])) / range)))
p_value <- function(d, ...) anova(suppressWarnings(cholla(value ~ term, d, fixed = c(smoothness = 0.5), ...)))["term", "Pr(>Chisq)"]
"""


def printed(script):
    """The numbers that it prints. NA becomes NaN."""
    needs("R")
    with tempfile.TemporaryDirectory() as folder:
        with Cluster(1, folder, flags=["--memory", "1GiB"]) as cluster:
            variables = {"R_LIBS": r_library(), "CHOLLA_SERVER": cluster.urls[0], "CHOLLA_TOKEN": cluster.token}
            done = subprocess.run(["Rscript", "-"], input=PRELUDE + script, env=os.environ | variables, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return [float(word.replace("NA", "nan")) for word in done.stdout.split()]


def judge_size(datasets, test):
    """`test` is R that draws flat data with a `term`, adds `effect` times something of that term, and gives the p-value.

    It must seldom reject with no effect, and must find a plain one in the first dataset that has a p-value.
    """
    *flat, plain = printed(f"""
p <- function(seed, effect) {{ set.seed(5000 + seed); {test} }}
flat <- sapply(1:{datasets}, p, 0)
cat(flat, p(which.min(is.na(flat)), 30))
""")
    rejected = sum(p < 0.05 for p in flat)
    is_wrong = binom.sf(rejected - 1, datasets, 0.05) < 0.02 or not plain < 0.05
    verdict(is_wrong, f"of {datasets} flat means, anova rejects {rejected}; a plain effect has p = {plain:.2g}")
