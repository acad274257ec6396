skip_if_not(has_program, "the cholla program is missing")
for (package in c("sf", "sp", "stars", "raster", "terra")) skip_if_not_installed(package)

point <- c(variance = 1.5, range = 30, smoothness = 0.5, nugget = 0.2)
own <- transform(survey[1:80, ], x = 9 + x, y = 50 + y)
points <- sf::st_as_sf(own, coords = c("x", "y"), crs = 4326)
fitted_to <- function(data, formula = value ~ height) {
  suppressMessages(cholla(formula, data, fixed = point, cluster = cluster))
}
grid <- terra::rast(terra::ext(425e4, 432e4, 299e4, 309e4), nrows = 5, ncols = 7, nlyrs = 2, crs = "EPSG:3035")
grid <- stats::setNames(terra::setValues(grid, as.matrix(own[1:35, c("height", "value")])), c("height", "value"))
others <- list(
  stars = split(stars::st_as_stars(grid)), raster = raster::brick(grid),
  pixels = methods::as(raster::brick(grid), "SpatialPixelsDataFrame"),
  cells = methods::as(raster::brick(grid), "SpatialGridDataFrame")
)

test_that("the classes of sp, stars and raster keep their coordinate systems", {
  expect_equal(logLik(fitted_to(sf::as_Spatial(points))), logLik(fitted_to(points)))
  right <- c(suppressMessages(predict(fitted_to(points), grid))$mean[])
  for (other in others) {
    expect_equal(c(suppressMessages(predict(fitted_to(points), other))$mean[]), right, tolerance = 1e-6)
    expect_equal(logLik(fitted_to(other)), logLik(fitted_to(grid)))
    expect_output(print(fitted_to(other)), "range in m)", fixed = TRUE)
  }
})

test_that("a spatial class that is not known is refused", {
  for (other in list(terra::wrap(grid), terra::sds(grid), stars::st_as_stars(points))) {
    expect_error(fitted_to(other), "would lose any coordinate system", class = "cholla_invalid_input")
  }
  expect_error(fitted_to(sf::as_Spatial(sf::st_buffer(points, 9))), "must be points")
  expect_error(fitted_to(stats::setNames(stars::st_as_stars(grid), "value"), value ~ 1), "varies along `band`")
})

test_that("a map on a stars grid is written and averaged as one on terra's is", {
  maps <- lapply(list(others$stars, grid), function(it) suppressMessages(predict(fitted_to(points), it, nsim = 2)))
  written <- cholla_write(maps[[1]], tempfile(fileext = ".tif"))
  expect_true(terra::compareGeom(written, grid))
  expect_equal(written$mean[], maps[[2]]$mean[], tolerance = 1e-6)
  regions <- cholla_regions(maps[[1]], others$stars["height"] > 0)
  expect_equal(regions$mean, cholla_regions(maps[[2]], grid$height > 0)$mean, tolerance = 1e-6)
})
