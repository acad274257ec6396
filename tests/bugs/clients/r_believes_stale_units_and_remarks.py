"""R rewrites a raster's system by the unit that its file had, and scales coordinates of the class `units` twice. It refuses a NetCDF file
for a remark called `crs`, and fails without advice on dates that are both a term and computed with."""

from _maps_common import node, r
from verdict import verdict

CODE = """
suppressMessages({library(sf); library(terra); library(ncdf4)})
x <- 500e3 + 0:9 * 5e3; y <- 5500e3 + 0:7 * 5e3; g <- expand.grid(x = x, y = y); g$value <- sin(g$x / 9e3) + cos(g$y / 7e3)
points <- st_as_sf(g[c(5, 33, 61), 1:2] + 1000, coords = 1:2, crs = 25832)
KM <- "+proj=utm +zone=32 +ellps=GRS80 +units=km"; pk <- replace(p, "range", 15)
means <- function(d, new = points, fixed = p, f = value ~ 1, ...) stats::predict(cholla(f, d, fixed = fixed, ...), new)$mean
nc <- function(unit, size, about = list()) {
  v <- ncvar_def("value", "", list(ncdim_def("x", unit, x / size), ncdim_def("y", unit, y / size)), prec = "double")
  file <- nc_create(path <- tempfile(fileext = ".nc"), v); ncvar_put(file, v, g$value)
  for (name in names(about)) ncatt_put(file, 0, name, about[[name]])
  nc_close(file); path
}
off <- function(found, right = means(g, crs = "EPSG:25832")) tryCatch(max(abs(found - right)), cholla_invalid_input = function(e) Inf)
km <- cholla_read(nc("km", 1000)); crs(km) <- KM
m <- cholla_read(nc("m", 1)); crs(m) <- "EPSG:25832"
moved <- cholla_read(nc("km", 1000)); ext(moved) <- 1000 * as.vector(ext(moved)); crs(moved) <- "EPSG:25832"
with_units <- function(unit, size) transform(g, x = units::set_units(x / size, unit, mode = "standard"), y = units::set_units(y / size, unit, mode = "standard"))
map <- function(d, ...) { fit <- cholla(value ~ 1, d, ...); predict(fit, cholla_grid(fit, 5))$mean }
table <- g[1:3, 1:2] + 1000; remark <- nc("m", 1, list(crs = "ETRS89 / UTM 32N"))
h <- transform(g, day = as.Date("2021-03-04") + 0:1); st_write(st_as_sf(h, coords = 1:2, crs = 25832), dated <- tempfile(fileext = ".gpkg"), quiet = TRUE)
points$day <- h$day[1]
by_day <- function(d, f, ...) means(d, f = f, replicate = ~ format(day, "%d"), ...)
vouched <- function(d) advised(means(d), "cholla_as_is", means(cholla_as_is(d)))
in_km <- function(coords) means(with_units("m", 1), fixed = pk, coords = coords, crs = KM)
refused <- function(found, advice) tryCatch({ found; 1 }, cholla_invalid_input = function(e) 1 - grepl(advice, conditionMessage(e), fixed = TRUE))
c(
  off(means(km, fixed = pk)),
  off(vouched(project(km, "EPSG:25832", method = "near"))),
  off(means(project(m, KM, method = "near"), fixed = pk)),
  off(vouched(moved)),
  refused(means(nc("km", 1000), crs = "EPSG:25832"), "terra::crs"),
  off(map(with_units("km", 1000), crs = KM, fixed = pk), map(g, fixed = p)),
  refused(map(with_units("km", 1000), crs = "EPSG:25832", fixed = p), "set_units"),
  off(advised(in_km(~ I(x / 1000) + I(y / 1000)), "east =", in_km(c(east = ~ I(x / 1000), north = ~ I(y / 1000))))),
  off(means(remark, table), means(g, table)),
  refused(means(g, remark, crs = "EPSG:25832"), "terra::crs"),
  off(means(nc("m", 1, list(proj4 = "")), crs = "EPSG:25832")),
  off(by_day(dated, value ~ factor(day)), by_day(h, value ~ factor(day), crs = "EPSG:25832")),
  refused(by_day(dated, value ~ day), "factor(day)")
)
"""
NAMES = [
    "control", "km projected to m", "m projected to km", "extent set in m", "axes in km, crs in m", "grid in km", "units km, crs in m",
    "I(x / 1000)", "a remark", "a remark where a system is needed", "an empty proj4", "factor(day)", "day",
]
with node() as folder:
    errors = dict(zip(NAMES, r(folder, CODE), strict=True))
assert errors["control"] < 1e-4, errors
verdict(max(errors.values()) > 1e-4, "; ".join(f"{name}: off by {it:.2g}" for name, it in errors.items()))
