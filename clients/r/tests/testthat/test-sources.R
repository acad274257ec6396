skip_if_not(has_program, "the cholla program is missing")
for (package in c("sf", "terra", "ncdf4")) skip_if_not_installed(package)

point <- c(variance = 1.5, range = 2e4, smoothness = 0.5, nugget = 0.2)
own <- with(survey, data.frame(east = 4e5 + 1e5 * x, north = 56e5 + 1e5 * y, height, y = value))
points <- sf::st_as_sf(own, coords = c("east", "north"), crs = 25832)
fit <- cholla(y ~ height + east, own, ~ east + north, crs = "EPSG:25832", fixed = point, cluster = cluster)

test_that("points in memory and in a file are the same data as a table", {
  path <- tempfile(fileext = ".gpkg")
  sf::st_write(points, path, quiet = TRUE)
  for (data in list(points, terra::vect(points), path)) {
    other <- cholla(y ~ height + x, data, fixed = point, cluster = cluster)
    expect_equal(logLik(other), logLik(fit))
  }
  expect_output(print(other), "range in m)", fixed = TRUE)
  expect_output(print(cholla(y ~ 1, sf::st_transform(points, 4326), fixed = point, cluster = cluster)), "range in km")
  expect_error(cholla(y ~ 1, sf::st_buffer(points[1:9, ], 1)), "must be points")
  expect_error(cholla(y ~ 1, own, ~ east + north, crs = "UTM"), "not a coordinate system")
})

test_that("new points are projected, and come back as they came", {
  degrees <- sf::st_transform(points[1:5, ], 4326)
  found <- predict(fit, degrees)
  expect_equal(sf::st_geometry(found), sf::st_geometry(degrees))
  expect_equal(found$mean, predict(fit, own[1:5, ])$mean, tolerance = 1e-6)
})

test_that("a map is written where it belongs", {
  grid <- transform(cholla_grid(fit, c(11, 6), c(4e5, 5e5, 56e5, 57e5)), height = 0)
  prediction <- predict(fit, grid[grid$east != 45e4, ])
  for (path in tempfile(fileext = c(".tif", ".nc"))) {
    cholla_write(prediction, path)
    raster <- cholla_read(path)
    expect_named(raster, c("mean", "variance"))
    expect_equal(terra::res(raster), c(1e4, 2e4))
    expect_true(sf::st_crs(terra::crs(raster)) == sf::st_crs(25832))
    expect_identical(terra::extract(raster, as.matrix(prediction[1:2]))$mean, prediction$mean)
  }
  expect_error(cholla_raster(predict(fit, own[1:20, ])), "regular grid")
})

test_that("every date has its own layers, and repeats are refused", {
  dates <- as.Date("2005-01-01") + 0:2
  timed <- cholla(y ~ 1, transform(own[1:90, ], day = dates), ~ east + north, crs = "EPSG:25832", covariance = "spacetime",
                  time = ~day, fixed = c(point, time_range = 2), cluster = cluster)
  grid <- merge(cholla_grid(timed, c(4, 3)), data.frame(day = dates))
  prediction <- predict(timed, grid)
  expect_equal(prediction$time, grid$day)
  for (path in tempfile(fileext = c(".tif", ".nc"))) {
    cholla_write(prediction, path)
    cells <- terra::extract(cholla_read(path), as.matrix(grid[1:2]))
    expect_identical(cells[cbind(1:36, match(paste0("mean_time_", grid$day), names(cells)))], prediction$mean)
  }
  expect_error(cholla_raster(prediction[c(1:36, 1), ]), "repeated")
  expect_error(plot(prediction), "hide all layers")
})

test_that("rasters go in and come back", {
  height <- terra::rast(terra::ext(4e5, 5e5, 56e5, 57e5), nrows = 12, ncols = 15, crs = "EPSG:25832", names = "height")
  height <- terra::setValues(height, replace(survey$height[1:180], 17, NA))
  expect_message(map <- predict(fit, height, interval = "confidence"), "1 of 180")
  expect_true(terra::compareGeom(map, height))
  expect_named(map, c("mean", "variance", "lwr", "upr"))
  cells <- stats::setNames(terra::as.data.frame(c(height, map[["mean"]]), xy = TRUE), c("east", "north", "height", "mean"))
  expect_equal(cells$mean, predict(fit, cells)$mean)
  expect_message(again <- cholla(mean ~ height, c(height, map), fixed = point, cluster = cluster), "1 of 180")
  expect_equal(logLik(again), logLik(cholla(mean ~ height, cells, ~ east + north, fixed = point, cluster = cluster)))
})

test_that("a missing program or file is named in one line", {
  expect_error(cholla_read("nowhere.parquet"), "no file nowhere.parquet")
  before <- Sys.getenv("CHOLLA_BIN")
  on.exit(if (nzchar(before)) Sys.setenv(CHOLLA_BIN = before) else Sys.unsetenv("CHOLLA_BIN"))
  Sys.setenv(CHOLLA_BIN = "/nowhere/cholla")
  expect_error(cholla_local(), "CHOLLA_BIN is /nowhere/cholla")
})

test_that("the Z of points is their third coordinate, or is refused", {
  deep <- with(survey[1:100, ], data.frame(x = 4e5 + 1e5 * x, y = 56e5 + 1e5 * y, z = 2e4 * height, value = value))
  solid <- function(rows, crs = "EPSG:25832", ...) sf::st_as_sf(rows, coords = c("x", "y", "z"), crs = crs, ...)
  fitted <- function(formula, data, ...) cholla(formula, data, ..., fixed = point, cluster = cluster)
  for (formula in c(value ~ 1, value ~ z)) {
    found <- fitted(formula, solid(deep))
    right <- fitted(formula, deep, ~ x + y + z, crs = "EPSG:25832")
    expect_equal(logLik(found), logLik(right))
    new <- transform(deep[1:5, ], z = 300)
    for (sites in list(new, solid(new), sf::st_transform(solid(new), 4326))) {
      expect_equal(c(predict(found, sites)$mean, predict(right, sites)$mean), rep(predict(right, new)$mean, 2), tolerance = 1e-6)
    }
  }
  flat <- logLik(fitted(value ~ 1, deep))
  expect_equal(logLik(fitted(value ~ 1, solid(transform(deep, z = 0)))), flat)
  expect_equal(logLik(fitted(value ~ 1, solid(transform(deep, z = value)))), flat)
  expect_equal(logLik(fitted(z ~ 1, solid(transform(deep, z = value)))), flat)
  expect_error(fitted(value ~ 1, sf::st_transform(solid(deep), 4326)), "degrees have none")
  expect_error(fitted(value ~ 1, solid(deep, "EPSG:26915+6360")), "another unit")
  expect_error(fitted(value ~ z, solid(deep, remove = FALSE)), "uses the column z")
  expect_error(predict(found, solid(deep, "EPSG:2263")), "another unit")
})
