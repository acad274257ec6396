test_that("known noise, replicates and times reach the cluster", {
  set.seed(4)
  n <- 200
  data <- data.frame(
    x = runif(n), y = runif(n), sd = runif(n, 0.1, 0.5), run = sample(c("a", "b"), n, TRUE),
    date = as.Date("2005-01-01") + sample(0:9, n, TRUE)
  )
  parameters <- c(variance = 2, range = 0.3, smoothness = 0.5, nugget = 0.1, time_range = 4)
  lags <- as.matrix(dist(cbind(data$x / 0.3, data$y / 0.3, as.double(data$date) / 4)))
  field <- 2 * exp(-lags) * outer(data$run, data$run, "==")
  sigma <- field + diag(0.1 + data$sd^2)
  data$value <- drop(rnorm(n) %*% chol(sigma))
  expected <- -(n * log(2 * pi) + c(determinant(sigma)$modulus) + sum(data$value * solve(sigma, data$value))) / 2

  model <- list(value ~ 0, data, covariance = "spacetime", noise = ~ sd^2, replicate = "run", time = ~date)
  expect_equal(do.call(cholla_likelihood, model)(parameters), expected, tolerance = 1e-8)
  fit <- do.call(cholla, c(model, list(fixed = parameters)))
  new <- data[1:5, c("x", "y", "run", "date")]
  expect_equal(predict(fit, new)$mean, c(field[1:5, ] %*% solve(sigma, data$value)), tolerance = 1e-6)
  expect_error(predict(fit, transform(new, run = "c")), "no replicate")
  expect_error(predict(fit, transform(new, date = 2005)), "need dates too")
  expect_equal(dim(simulate(fit, 2, seed = 1)), c(n, 2))
})

test_that("folds keep the centre of the fit", {
  set.seed(5)
  data <- transform(expand.grid(lon = seq(0, 24, 2), lat = seq(45, 59, 2)), value = rnorm(104))
  parameters <- c(variance = 1, range = 300, smoothness = 0.5, nugget = 0.01, ratio = 0.3, angle = 30)
  fit <- cholla(value ~ 0, data, covariance = "anisotropic", fixed = parameters)
  west <- data$lon < 9
  found <- cholla_validate(fit, groups = west)$rows$mean
  east <- cholla(value ~ 0, data[!west, ], covariance = "anisotropic", fixed = parameters, centre = c(12, 52))
  expect_equal(found[west], predict(east, data[west, ])$mean, tolerance = 1e-6)
  expect_equal(dim(simulate(east, seed = 1)), c(sum(!west), 1))
  # As an earlier version saved it.
  fit$spatial$centre <- NULL
  expect_equal(cholla_validate(fit, groups = west)$rows$mean, found, tolerance = 1e-6)
})

test_that("replicates keep their labels, in folds too", {
  set.seed(6)
  data <- data.frame(x = runif(60), y = runif(60), value = rnorm(60), run = 1:3)
  parameters <- c(variance = 1, range = 0.3, smoothness = 0.5, nugget = 0.1)
  fit <- cholla(value ~ 0, data, replicate = ~run, fixed = parameters)
  expect_equal(cholla(value ~ 0, data, replicate = ~ 1 + run * 2^-52, fixed = parameters)$loglik, fit$loglik)
  expect_equal(cholla_validate(fit, groups = data$run)$rows$variance, rep(1.1, 60))
})

test_that("nothing is centred again on new sites", {
  set.seed(7)
  data <- data.frame(x = runif(60), y = runif(60), value = rnorm(60), day = 1:60, soil = c("a", "b", "c"))
  parameters <- c(variance = 1, range = 0.3, smoothness = 0.5, nugget = 0.1, time_range = 5)
  fit <- function(formula, time = ~day, ...) cholla(formula, data, covariance = "spacetime", time = time, fixed = parameters, ...)
  sound <- fit(value ~ scale(day) + poly(x, y, degree = 2) + factor(soil), ~ day / 7)
  expect_equal(predict(sound, data[5:9, ])$mean, predict(sound)$mean[5:9], tolerance = 1e-6)
  for (tied in list(fit(value ~ I(x - mean(x))), fit(value ~ 1, ~ day - min(day)), fit(value ~ 1, coords = ~ scale(x) + y))) {
    expect_error(predict(tied, data[5:9, ]), "depends on the other rows")
  }
})
