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
  expect_equal(dim(simulate(fit, 2, seed = 1)), c(n, 2))
})
