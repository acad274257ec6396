skip_if_not(has_program, "the cholla program is missing")

point <- c(variance = 1.5, range = 0.2, smoothness = 0.5, nugget = 0.2)
fit <- cholla(value ~ 0, survey, fixed = point[-1], cluster = cluster)
covariance <- function(sites) fit$parameters[["variance"]] * exp(-as.matrix(dist(sites)) / 0.2)
sigma <- unname(covariance(survey[1:2])) + diag(0.2, 600)

test_that("a third coordinate is told from the residual", {
  solid <- cholla(value ~ 0, transform(survey, z = x * y), ~ x + y + z, fixed = point, cluster = cluster)
  rows <- cholla_validate(solid)$rows
  expect_equal(rows[["(z)"]], survey$x * survey$y)
  expect_equal(rows$z, (rows$value - rows$mean) / sqrt(rows$variance))
})

test_that("leave-one-out and folds match the dense solution", {
  inverse <- solve(sigma)
  residual <- c(inverse %*% survey$value) / diag(inverse)
  found <- cholla_validate(fit)
  expect_equal(found$rows$z, residual * sqrt(diag(inverse)), tolerance = 1e-6)
  expect_equal(found$scores[["rmse"]], sqrt(mean(residual^2)), tolerance = 1e-6)
  rows <- cholla_validate(fit, groups = survey$soil)$rows
  held <- survey$soil == "clay"
  expect_equal(rows$value[held] - rows$mean[held], c(solve(inverse[held, held], (inverse %*% survey$value)[held])), tolerance = 1e-6)
  expect_equal(rows$variance[held], diag(solve(inverse[held, held])), tolerance = 1e-3)
  expect_setequal(cholla_validate(fit, blocks = 0.5)$rows$fold, 1:4)
})

test_that("draws give a region its standard error", {
  new <- data.frame(x = c(NA, 1:20 / 20), y = 0.5)
  set.seed(1)
  found <- suppressWarnings(suppressMessages(predict(fit, new, nsim = 1000)))
  all <- covariance(rbind(survey[1:2], new[-1, ]))
  conditional <- all[-(1:600), -(1:600)] - all[-(1:600), 1:600] %*% solve(sigma, all[1:600, -(1:600)])
  regions <- cholla_regions(found, rep("all", 21), limit = 0)
  expect_equal(regions$mean, mean(found$mean, na.rm = TRUE))
  expect_equal(regions$standard_error, sqrt(mean(conditional)), tolerance = 0.12)
  expect_error(cholla_regions(found, c("lost", rep("all", 20))), "lost is empty")
})

test_that("a large grid goes as a file", {
  grid <- cholla_grid(fit, 70)
  expect_equal(predict(fit, grid)$mean[c(1, 4900)], predict(fit, grid[c(1, 4900), ])$mean, tolerance = 1e-6)
})

test_that("predictions and validations leave nothing on the cluster", {
  kept <- function() lapply(c("datasets", "fits"), function(kind) request(cluster, "GET", paste0("/v1/", kind))[[kind]])
  ids <- function() lapply(kept(), function(listed) vapply(listed, `[[`, "", "id"))
  before <- ids()
  predict(fit, cholla_grid(fit, 70))
  cholla_validate(fit)
  cholla_validate(fit, folds = 3)
  expect_equal(ids(), before)
})

test_that("likelihoods that are gone and fits that are deleted leave nothing, and take nothing from others", {
  local <- cholla_local(threads = 1)
  on.exit(close(local))
  own <- cholla_connect(local$urls, local$token)
  counts <- function() vapply(c("datasets", "fits"), function(kind) length(request(own, "GET", paste0("/v1/", kind))[[kind]]), 0)
  point <- c(variance = 1, range = 0.2, smoothness = 0.5, nugget = 0.1)
  make <- function(rows) cholla_likelihood(value ~ 1, survey[seq_len(rows), ], cluster = own)
  kept <- make(20)
  gone <- make(21)
  right <- gone(point)
  copy <- unserialize(serialize(gone, NULL))
  rm(gone)
  for (rows in 20:24) make(rows)(point)
  gc()
  last <- make(20)
  expect_equal(counts(), c(datasets = 1, fits = 2))
  expect_equal(kept(point), last(point))
  expect_equal(copy(point), right)
  fits <- lapply(c(20, 30, 30), function(rows) cholla(value ~ 1, survey[seq_len(rows), ], fixed = point, cluster = own))
  lapply(fits[1:2], cholla_delete)
  expect_equal(counts(), c(datasets = 3, fits = 4))
  cholla_delete(fits[[3]])
  expect_equal(counts(), c(datasets = 2, fits = 3))
})

test_that("a map of other data keeps the fit's parameters", {
  later <- transform(survey, value = rev(value))
  new <- data.frame(x = c(0.2, 0.7), y = 0.5)
  weights <- solve(sigma, covariance(rbind(survey[1:2], new))[1:600, 601:602])
  expect_equal(predict(fit, new, data = later[600:1, ])$mean, c(later$value %*% weights), tolerance = 1e-6)
  points <- sf::st_as_sf(survey, coords = c("x", "y"), crs = 25832)
  projected <- cholla(value ~ 0, points, fixed = fit$parameters, cluster = cluster)
  points$value <- later$value
  expect_equal(predict(projected, new, data = points)$mean, c(later$value %*% weights), tolerance = 1e-6)
  expect_error(predict(projected, new, data = sf::st_transform(points, 25833)), "coordinate system")
})

test_that("a screening flags a wild row, and not its neighbours", {
  spoilt <- cholla(value ~ soil + height, transform(survey, value = value + 200 * (seq_along(value) == 7)), fixed = point, cluster = cluster)
  expect_gt(sum(abs(cholla_validate(spoilt)$rows$z) > 4), 1)
  expect_equal(which(cholla_validate(spoilt, screen = TRUE)$rows$flagged > 0), 7)
  expect_error(cholla_validate(spoilt, 3, screen = TRUE), "no folds")
})

test_that("each level is scored by itself", {
  found <- cholla_validate(fit, by = survey$soil)
  expected <- tapply(found$rows$z^2, survey$soil, mean)
  expect_equal(found$by$mean_squared_z, as.vector(expected), tolerance = 1e-9)
  expect_equal(found$by$n, as.vector(table(survey$soil)))
})
