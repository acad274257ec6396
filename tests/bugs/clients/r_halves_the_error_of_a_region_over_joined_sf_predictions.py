"""Predictions at `sf` points are made in four parts and joined by `rbind()`. `cholla_regions()` only asks for `scale
= "value"`, and with that gives about half the standard error, since the parts' draws are independent. It breaks P26.

`sf` has its own `rbind`, which drops the marks of a prediction. A right program refuses, as it does for data
frames. In the control, all the points are predicted at once."""

from _maps_common import UTM, accept_refusals, node, r, survey
from verdict import verdict

accept_refusals("several predictions")
with node() as folder:
    survey(180).to_csv(folder / "data.csv", index=False)

    def error(parts):
        code = f"""set.seed(1); points <- function(it) sf::st_as_sf(it, coords = c("x", "y"), crs = "{UTM}")
            fit <- cholla(value ~ 1, points(read.csv("data.csv")), fixed = p)
            new <- points(data.frame(x = 505e3 + 10 * 1:40, y = 5505e3))
            made <- lapply(split(new, 1:40 %% {parts}), function(it) predict(fit, it, nsim = 400))
            cholla_regions(do.call(rbind, made), rep(1, 40), scale = "value")$standard_error"""
        return r(folder, code)

    right, found = error(1)[0], error(4)
verdict(
    found is not None and found[0] < 0.8 * right,
    f"the region's standard error is {found}; right is {right:.3g}, or a refusal",
)
