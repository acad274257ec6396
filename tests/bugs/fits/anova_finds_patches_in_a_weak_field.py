"""R's `anova` finds an effect of a factor of large patches that is not there in a tenth of datasets, at the 5% level.

The field is weak, and the factor absorbs part of it. A right program rejects about 5%, or gives no p-value.
"""

import os
import subprocess
import tempfile

from cluster import Cluster
from r_package import r_library
from scipy.stats import binom
from verdict import needs, verdict

needs("R")

DATASETS = 100
SCRIPT = f"""
library(cholla)
p <- sapply(731000 + 1:{DATASETS}, function(seed) {{
  set.seed(seed)
  d <- data.frame(x = runif(150), y = runif(150), white = rnorm(150), day = gl(6, 1, 150), unused = rlnorm(150))
  draw <- function(range, nugget) drop(rnorm(150) %*% chol(exp(-as.matrix(dist(d[1:2])) / range) + diag(nugget, 150)))
  d <- transform(d, smooth = draw(0.3, 0), daily = rnorm(6)[day], patch = factor((floor(3 * x) + floor(3 * y)) %% 3), value = draw(0.15, 4))
  fit <- suppressWarnings(cholla(value ~ white + smooth + daily + patch + x, d, fixed = list(smoothness = 0.5)))
  anova(fit)["patch", "Pr(>Chisq)"]
}})
cat(sum(p < 0.05, na.rm = TRUE))
"""

with tempfile.TemporaryDirectory() as folder:
    with Cluster(1, folder, flags=["--memory", "1GiB"]) as cluster:
        variables = {"R_LIBS": r_library(), "CHOLLA_SERVER": cluster.urls[0], "CHOLLA_TOKEN": cluster.token}
        done = subprocess.run(["Rscript", "-"], input=SCRIPT, env=os.environ | variables, capture_output=True, text=True)

assert done.returncode == 0, done.stderr
rejected = int(done.stdout)
verdict(binom.sf(rejected - 1, DATASETS, 0.05) < 0.02, f"of {DATASETS} flat means, anova rejects {rejected}, where {DATASETS // 20} are expected")
