"""R's `summary` of a saved fit with a factor of regions fails if no cluster can be reached, as its p-values take a fit by REML.

A right program prints the summary, and says why those are lacking.
"""

from _fits_in_r import printed
from verdict import verdict

[is_right] = printed("""
set.seed(1)
d <- transform(sites(150), term = factor(5 * floor(5 * x) + floor(5 * y)))
d$value <- field(d, 0.15) + rnorm(150)
own <- cholla_connect()
fit <- suppressWarnings(cholla(value ~ term, d, fixed = c(smoothness = 0.5), cluster = own))
close(own)
server <- Sys.getenv("CHOLLA_SERVER")
Sys.setenv(CHOLLA_SERVER = "127.0.0.1:1")
alone <- try(summary(fit))
Sys.setenv(CHOLLA_SERVER = server)
stopifnot(!anyNA(coef(summary(fit))[-1, 4]))
cat(as.integer(is.list(alone) && all(is.na(coef(alone)[, 4])) && any(grepl("REML", capture.output(alone)))))
""")
verdict(not is_right, f"without a cluster, the summary is {'printed with the reason' if is_right else 'lacking or wrong'}")
