"""Predictions are made in two parts, and joined in ways that drop R's attributes. Their draws are independent, so a
region over both parts got too small a standard error (P26).

A right program refuses that region, and gives a region within one part the error that it has there. Draws of one
prediction that have been through a CSV file are still taken."""

from _maps_common import UTM, Findings, accept_refusals, node, r, survey
from verdict import verdict

PRELUDE = f"""points <- function(it) sf::st_as_sf(it, coords = c("x", "y"), crs = "{UTM}")
    fit <- cholla(value ~ 1, points(read.csv("data.csv")), fixed = p)
    tile <- function(west) {{
      terra::rast(nrows = 4, ncols = 5, extent = c(west + c(0, 50), 5505e3 + c(0, 40)), crs = "{UTM}", vals = 1)
    }}
    at <- function(west) points(data.frame(x = west + 1:20, y = 5505e3))
    parts <- function(sites) lapply(505e3 + c(0, 50), function(it) {{
      set.seed(1); predict(fit, sites(it), nsim = 50)
    }})
    error <- function(prediction, regions) cholla_regions(prediction, regions, scale = "value")$standard_error"""
JOINS = {
    "tiles": ("tile", "terra::merge(made[[1]], made[[2]])", "rep(rep(1:2, each = 5), 4)"),
    "points of terra": ("function(it) terra::vect(at(it))", "do.call(rbind, made)", "rep(1:2, each = 20)"),
    "tables": ("at", "do.call(rbind, lapply(made, sf::st_drop_geometry))", "rep(1:2, each = 20)"),
    "points, cut": ("at", "do.call(rbind, made)[40:1, c('mean', paste0('draw', 1:50))]", "rep(2:1, each = 20)"),
}

accept_refusals("several predictions")
findings = Findings()
with node() as folder:
    survey(180).to_csv(folder / "data.csv", index=False)
    for name, (sites, join, regions) in JOINS.items():
        code = f"{PRELUDE}\nmade <- parts({sites}); joined <- {join}\n"
        findings.refusal(name, r(folder, code + "error(joined, rep(1, 40))"))
        ratios = r(folder, code + f"error(joined, {regions}) / sapply(made, error, rep(1, 20))")
        findings.means(f"{name}, by part", ratios, 1)
    code = """whole <- parts(at)[[1]]; write.csv(sf::st_drop_geometry(whole), "whole.csv")
        error(read.csv("whole.csv"), rep(1, 20)) / error(whole, rep(1, 20))"""
    findings.means("through a file", r(folder, f"{PRELUDE}\n{code}"), 1)
verdict(findings.is_bug, findings.seen)
