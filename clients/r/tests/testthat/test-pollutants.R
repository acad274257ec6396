test_that("two pollutants have the dense likelihood and the dense map", {
  set.seed(3)
  sites <- data.frame(x = runif(40), y = runif(40), height = runif(40), o3 = rnorm(40), no2 = 30 * rnorm(40))
  sites$o3[1:15] <- NA
  point <- c(variance = 2, range = 0.3, smoothness = 0.5, nugget = 0.5, scale2 = 20, correlation = -0.7, nugget2 = 90)
  site <- c(16:40, 1:40, 1:2)
  kind <- c(rep(1, 25), rep(2, 40), 1:2)
  signal <- 2 * exp(-as.matrix(dist(sites[site, c("x", "y")])) / 0.3) * matrix(c(1, -14, -14, 400), 2)[kind, kind]
  design <- model.matrix(~ factor(kind) * sites$height[site])
  old <- 1:65
  inverse <- solve(signal[old, old] + diag(c(0.5, 90)[kind[old]]))
  values <- c(sites$o3[16:40], sites$no2)
  mean <- design %*% solve(t(design[old, ]) %*% inverse %*% design[old, ], t(design[old, ]) %*% inverse %*% values)
  weights <- inverse %*% (values - mean[old])

  fit <- cholla(cbind(o3, no2) ~ height, sites, fixed = point)
  expected <- (c(determinant(inverse)$modulus) - 65 * log(2 * pi) - sum((values - mean[old]) * weights)) / 2
  expect_equal(fit$loglik, expected, tolerance = 1e-9)
  write.csv(sites, path <- tempfile(fileext = ".csv"), row.names = FALSE)
  expect_equal(cholla_likelihood(cbind(o3, no2) ~ height, path)(point), expected, tolerance = 1e-9)
  found <- predict(fit, cbind(sites[1:2, c("x", "y", "height")], pollutant = c("o3", "no2")))
  expect_equal(found$mean, c(mean[-old] + signal[-old, old] %*% weights), tolerance = 1e-8, ignore_attr = TRUE)
})
