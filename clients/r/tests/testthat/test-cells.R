skip_if_not(has_program, "the cholla program is missing")
for (package in c("sf", "terra", "ncdf4", "units")) skip_if_not_installed(package)

point <- c(variance = 1.5, range = 2e4, smoothness = 0.5, nugget = 0.2)
own <- transform(survey[1:120, ], x = 4e5 + 1e5 * x, y = 56e5 + 1e5 * y, cover = c(11L, 21L, 100000L))
fitted_to <- function(formula, data = own, ...) cholla(formula, data, fixed = point, cluster = cluster, ...)
as_points <- function(table) sf::st_as_sf(table, coords = c("x", "y"), crs = 25832, remove = FALSE)
refused <- function(call, words) expect_error(call, words, class = "cholla_invalid_input")

test_that("codes of any type match the levels", {
  right <- predict(fitted_to(value ~ factor(cover)), own[2:3, ])$mean
  fits <- list(fitted_to(value ~ factor(cover)), fitted_to(value ~ cover, transform(own, cover = factor(cover))))
  for (fit in c(fits, list(fitted_to(value ~ relevel(factor(cover), "21"))))) {
    for (convert in c(as.double, as.character, factor)) {
      expect_equal(predict(fit, transform(own[2:3, ], cover = convert(cover)))$mean, right, tolerance = 1e-6)
    }
    refused(predict(fit, transform(own[2:3, ], cover = 41)), "level")
  }
})

test_that("integers do not overflow", {
  expect_equal(nobs(fitted_to(value ~ I(cover * cover))), 120)
})

test_that("new sites need their own covariates", {
  height <- own$height
  refused(predict(fitted_to(value ~ height), own[c("x", "y")]), "no column `height`")
  slope <- own$height
  refused(predict(fitted_to(value ~ slope), own), "no column `slope`")
})

test_that("a term that depends on other rows is refused at new sites, and no other", {
  data <- transform(own, height = c(-1, 1, height[3:118], -1, 1), day = 20050101 + 0:9)
  for (formula in c(value ~ I(height > median(height)), value ~ pmin(height, quantile(height, 0.99)), value ~ cut(height, 3))) {
    refused(predict(fitted_to(formula, data), data[1:4, ]), "depends on the other rows")
  }
  fit <- fitted_to(value ~ splines::ns(height, 3) + I(soil == "clay") + as.double(as.Date(as.character(day), "%Y%m%d")), data)
  expect_length(predict(fit, transform(data[1:4, ], day = 20050120))$mean, 4)
})

test_that("the sites are those of the command line, or in doubt", {
  solid <- transform(own, z = 1e4 * height)
  utils::write.csv(solid, path <- tempfile(fileext = ".csv"))
  expect_equal(logLik(fitted_to(value ~ 1, path)), logLik(fitted_to(value ~ 1, solid, coords = ~ x + y + z)))
  degrees <- transform(own, lon = x / 1e5, lat = y / 1e5)
  refused(fitted_to(value ~ 1, degrees), "say which")
  refused(fitted_to(value ~ 1, degrees, coords = ~ lat + lon, crs = "EPSG:4326"), "longitude before latitude")
  refused(fitted_to(value ~ 1, degrees, coords = ~ lon + lat, crs = "EPSG:4807"), "not in degrees")
})

test_that("new points are read as the data was", {
  solid <- transform(own, z = 1e4 * height)
  fit <- fitted_to(value ~ x, as_points(solid), coords = ~ x + y + z)
  elsewhere <- transform(sf::st_transform(as_points(solid[1:3, ]), 3857), x = 0)
  expect_equal(predict(fit, elsewhere)$mean, predict(fit, solid[1:3, ])$mean, tolerance = 1e-6)
  halved <- fitted_to(value ~ 1, coords = ~ I(x / 2) + I(y / 2))
  expect_equal(predict(halved, as_points(own[1:3, ]))$mean, predict(halved, own[1:3, ])$mean)
  refused(predict(halved, as_points(own[1:3, ])["height"]), "need them too")
})

test_that("what cholla_read() returns is the same data as its file", {
  path <- tempfile(fileext = ".csv")
  utils::write.csv(transform(own, month = c("2021.1", "2021.10"), depth = c("1.5", "1.50", "2"), flag = height > 0), path)
  data <- cholla_read(path)
  expect_equal(unname(vapply(data[c("x", "soil", "flag")], class, "")), c("numeric", "character", "logical"))
  fits <- lapply(list(path, transform(data[120:1, ], more = 1)), fitted_to, formula = value ~ depth + flag, replicate = ~month)
  expect_equal(fits[[1]]$loglik, fits[[2]]$loglik)
  expect_named(coef(fits[[2]]), c("(Intercept)", "depth", "flagTRUE"))
  earlier <- fits[[1]]
  earlier$spatial[c("learnt", "origin")] <- NULL
  expect_equal(predict(earlier, path)$mean, predict(fits[[1]], path)$mean)
  expect_output(print(data[1:2, ]), "2021.10")
})

test_that("regions are matched with a raster's cells", {
  district <- terra::rast(terra::ext(4e5, 5e5, 56e5, 57e5), nrows = 4, ncols = 4, crs = "EPSG:25832", vals = rep(1:2, each = 8))
  map <- predict(fitted_to(value ~ 1), district, nsim = 2)
  right <- cholla_regions(map, rep(1:2, each = 8))
  expect_equal(cholla_regions(map, district), right)
  expect_equal(cholla_regions(map, terra::as.matrix(district, wide = TRUE)), right)
})

test_that("a raster's file says where its cells are", {
  cells <- transform(expand.grid(x = 1:5, y = 1:4 * 3), value = own$value[1:20])
  written <- function(x, order) {
    axes <- list(ncdf4::ncdim_def("x", "", x), ncdf4::ncdim_def("y", "", 1:4 * 3))
    file <- ncdf4::nc_create(path <- tempfile(fileext = ".nc"), ncdf4::ncvar_def("value", "", axes[order], prec = "double"))
    ncdf4::ncvar_put(file, "value", aperm(matrix(cells$value, 5), order))
    ncdf4::nc_close(file)
    path
  }
  image <- tempfile(fileext = ".tif")
  terra::writeRaster(terra::rast(cells, type = "xyz", crs = ""), image, datatype = "FLT8S")
  for (path in c(written(1:5, 1:2), written(1:5, 2:1), image)) {
    fit <- suppressWarnings(fitted_to(value ~ x, path))
    expect_equal(fit[c("loglik", "coefficients")], fitted_to(value ~ x, cells)[c("loglik", "coefficients")], tolerance = 1e-6)
  }
  refused(suppressWarnings(cholla_read(written(c(1:4, 9), 1:2))), "not evenly spaced")
})

test_that("a validation can be plotted", {
  grDevices::pdf(NULL)
  on.exit(grDevices::dev.off())
  found <- cholla_validate(fitted_to(value ~ 1))
  expect_identical(plot(found), found)
  expect_output(print(found), "rmse")
  expect_lt(length(utils::capture.output(found)), 12)
})

test_that("what a formula finds outside the data is kept as it was", {
  limit <- 0
  fit <- fitted_to(value ~ I(height > limit) + I((height - mean(own$height))^2))
  right <- predict(fit)$mean[1:9]
  limit <- 1
  expect_equal(predict(fit, own[1:9, ])$mean, right, tolerance = 1e-6)
  expect_equal(predict(fit, transform(own[1:9, ], limit = -1))$mean, right, tolerance = 1e-6)
  refused(predict(fitted_to(value ~ own$height), own[120:1, ]), "depends on the other rows")
})

test_that("an expression meets the data's levels again, and new sites do not fill their own gaps", {
  for (formula in c(value ~ factor(cover, labels = c("a", "b", "c")), value ~ relevel(factor(cover), "11"))) {
    fit <- fitted_to(formula)
    expect_equal(predict(fit, own[2:3, ])$mean, predict(fit)$mean[2:3], tolerance = 1e-6)
    refused(predict(fit, transform(own[1:3, ], cover = c(21, 31, 41))), "formula")
  }
  fit <- fitted_to(value ~ ifelse(is.na(height), mean(height, na.rm = TRUE), height))
  refused(predict(fit, transform(own[1:3, ], height = c(NA, 5, 6))), "depends on the other rows")
})

test_that("new sites get the data's units and time zone", {
  start <- as.POSIXct("2021-03-04", "Europe/Berlin")
  data <- transform(own, far = units::set_units(height, "m"), age = as.difftime(height, units = "days"), when = start + 1:120 * 5000)
  data$day <- as.Date(data$when)
  new <- transform(data[1:4, ], far = units::set_units(far, "km"), age = `units<-`(age, "hours"), when = `attr<-`(when, "tzone", "Asia/Tokyo"))
  for (formula in c(value ~ far, value ~ age, value ~ as.double(format(when, "%H")))) {
    fit <- fitted_to(formula, data)
    expect_equal(predict(fit, new)$mean, predict(fit)$mean[1:4], tolerance = 1e-6)
  }
  fit <- fitted_to(value ~ as.numeric(day), data)
  expect_equal(predict(fit, transform(new, day = format(day)))$mean, predict(fit)$mean[1:4], tolerance = 1e-6)
  refused(predict(fit, transform(new, day = when)), "as Date")
})

test_that("numbers that are labels keep their digits, and do not overflow", {
  right <- fitted_to(value ~ factor(cover))$loglik
  expect_equal(fitted_to(value ~ factor(serial), transform(own, serial = 1e15 + 0:2))$loglik, right)
  utils::write.csv(transform(own, serial = paste0(1:3, "000000000000000001")), path <- tempfile(fileext = ".csv"))
  expect_equal(fitted_to(value ~ factor(serial), cholla_read(path))$loglik, right)
  expect_equal(nrow(cholla_regions(predict(fitted_to(value ~ 1), own[1:3, ], nsim = 2), 1e15 + 0:2)), 3)
  expect_equal(nobs(fitted_to(value ~ factor(cover) + I(cover * cover):height)), 120)
})

test_that("a covariate named x is not taken from the new geometry", {
  fit <- fitted_to(value ~ x, sf::st_transform(as_points(own), 3857))
  refused(predict(fit, as_points(own[1:3, ])["height"]), "no column `x`")
})

test_that("labels in a frame may be in any encoding", {
  words <- c("s\xe5nd", "s\xf6nd", "clay")
  fit <- fitted_to(value ~ 1, transform(own, run = words), replicate = ~run)
  expect_equal(fit$loglik, fitted_to(value ~ 1, replicate = ~cover)$loglik)
  expect_equal(predict(fit, transform(own[1:3, ], run = words))$mean, predict(fit)$mean[1:3], tolerance = 1e-6)
  expect_equal(fitted_to(value ~ run, transform(own, run = words))$loglik, fitted_to(value ~ factor(cover))$loglik)
})

test_that("a file's words equal a formula's without a locale", {
  word <- rawToChar(as.raw(c(0xc3, 0xa5)))
  writeLines(c("x,y,value,land", paste(own$x, own$y, own$value, c(word, "b", "c"), sep = ",")), path <- tempfile(), useBytes = TRUE)
  locale <- Sys.getlocale("LC_CTYPE")
  on.exit(Sys.setlocale("LC_CTYPE", locale))
  Sys.setlocale("LC_CTYPE", "C")
  expect_equal(fitted_to(value ~ I(land == word | land == "b"), path)$loglik, fitted_to(value ~ I(cover < 100))$loglik)
})

test_that("a NetCDF file's cells are where its coordinates say, in every layer", {
  for (x in list(1:5, 5:1)) for (y in list(1:4, 4:1)) {
    axes <- list(ncdf4::ncdim_def("x", "", x), ncdf4::ncdim_def("y", "", y), ncdf4::ncdim_def("time", "", 1:2))
    file <- ncdf4::nc_create(path <- tempfile(fileext = ".nc"), ncdf4::ncvar_def("code", "", axes, -9999.9))
    ncdf4::ncvar_put(file, "code", replace(c(outer(x, 10 * y, `+`)) + rep(c(0, 100), each = 20), 40, NA))
    ncdf4::nc_close(file)
    cells <- terra::as.data.frame(cholla_read(path), xy = TRUE, na.rm = TRUE)
    expect_equal(nrow(cells), 19)
    expect_equal(c(cells$code_1, cells$code_2 - 100), rep(cells$x + 10 * cells$y, 2))
  }
})

test_that("the cells under a GeoTIFF's mask are empty", {
  image <- terra::rast(nrows = 2, ncols = 3, nlyrs = 2, vals = c(1:6, 0, 0, rep(255, 4)))
  paths <- c(tempfile(fileext = ".tif"), tempfile(fileext = ".tif"))
  terra::writeRaster(image, paths[1], datatype = "INT2S")
  sf::gdal_utils("translate", paths[1], paths[2], c("-b", "1", "-mask", "2"))
  expect_equal(c(is.na(terra::values(cholla_read(paths[2])))), 1:6 < 3)
})

test_that("a trend in longitude crosses the date line as the data does", {
  fit <- cholla(mag ~ long, quakes[1:50, ], ~ long + lat, fixed = replace(point, "range", 300), cluster = cluster)
  points <- sf::st_transform(sf::st_as_sf(quakes[1:50, ], coords = c("long", "lat"), crs = 4326), 32760)
  expect_equal(predict(fit, points)$mean, predict(fit)$mean, tolerance = 1e-6)
})

test_that("an integer is spelt as one", {
  right <- fitted_to(value ~ chosen, transform(own, chosen = cover != 21))
  utils::write.csv(own, path <- tempfile(fileext = ".csv"), row.names = FALSE)
  for (data in list(own, path)) {
    fit <- fitted_to(value ~ I(substr(cover, 1, 2) %in% c("10", "11")), data)
    expect_equal(predict(fit, transform(own, cover = cover + 0))$mean, predict(right)$mean, tolerance = 1e-6)
  }
})

test_that("64-bit integers are read without the package that made them", {
  as_64 <- function(low, high) structure(readBin(writeBin(as.integer(rbind(low, high)), raw()), "double", length(low)), class = "integer64")
  expect_equal(
    of_integer64(as_64(c(1, -1, 0, 0, -1, 1, 0), c(2^21, -1, 0, NA, 2^31 - 1, NA, -1)), TRUE),
    c("9007199254740993", "-1", "0", NA, "9223372036854775807", "-9223372036854775807", "-4294967296")
  )
  long <- own
  long$cover <- outside <- as_64(own$cover, 0)
  long$serial <- as_64(match(own$cover, c(11, 21, 100000)), 2^22)
  expect_equal(predict(fitted_to(value ~ cover, long), long)$mean, predict(fitted_to(value ~ cover))$mean, tolerance = 1e-6)
  map <- predict(fitted_to(value ~ factor(serial), long), long, nsim = 2)
  expect_equal(map$mean, predict(fitted_to(value ~ factor(cover)))$mean, tolerance = 1e-6)
  expect_equal(cholla_regions(map, own$soil, long$cover), cholla_regions(map, own$soil, own$cover))
  expect_equal(max(deal_folds(own, NULL, as_64(-own$cover, -1), NULL)), 3)
  refused(fitted_to(value ~ offset(outside)), "64-bit")
})

test_that("a map with no coordinate system is not written as if in degrees", {
  fit <- fitted_to(value ~ 1, survey[1:50, ])
  map <- predict(fit, cholla_grid(fit, c(4, 3))[-2, ])
  cholla_write(map, path <- tempfile(fileext = ".nc"))
  expect_equal(terra::crs(cholla_read(path)), "")
  for (read in c(cholla_read, terra::rast)) expect_equal(terra::values(read(path)), terra::values(cholla_raster(map)))
})

test_that("a fit of an earlier version refuses what it cannot work out again", {
  earlier <- function(formula) {
    fit <- fitted_to(formula)
    fit$spatial[c("learnt", "inputs", "constants", "tied")] <- NULL
    fit
  }
  refused(predict(earlier(value ~ as.integer(soil)), droplevels(own[2:3, ])), "fit it again")
  refused(predict(earlier(value ~ I(height > median(height))), own[1:9, ]), "other rows")
  fit <- earlier(value ~ relevel(soil, "loam") + poly(height, 2))
  expect_equal(predict(fit, own[1:9, ])$mean, predict(fit)$mean[1:9], tolerance = 1e-6)
})
