set.seed(8)
stations <- data.frame(x = runif(12), y = runif(12), kind = c("reference", "cheap"))
panel <- merge(stations, data.frame(time = 1:10))[-c(3, 40, 41), ]
point <- c(
  variance = 2, range = 0.3, smoothness = 0.5, nugget = 0.9, time_range = 2, static_variance = 1, drift_variance = 0.4,
  drift_range = 7, effect_variance = 0.5, nugget2 = 0.1
)
distances <- as.matrix(dist(panel[c("x", "y")]))
lags <- as.matrix(dist(panel$time))
signal <- exp(-distances / 0.3) * (2 * exp(-lags / 2) + 1) + (distances == 0) * (0.5 + 0.4 * exp(-lags / 7))
sigma <- signal + diag(ifelse(panel$kind == "cheap", 0.9, 0.1))
panel$value <- drop(rnorm(nrow(panel)) %*% chol(sigma))

test_that("a network with two kinds of sensors has the dense likelihood", {
  quadratic <- sum(panel$value * solve(sigma, panel$value))
  expected <- -(nrow(panel) * log(2 * pi) + c(determinant(sigma)$modulus) + quadratic) / 2
  loglik <- cholla_likelihood(value ~ 0, panel, covariance = "network", nugget_by = ~kind)
  expect_equal(loglik(point), expected, tolerance = 1e-8)
  expect_error(cholla_likelihood(value ~ x, panel, covariance = "network", slopes = ~x, knots = 1), "do not go with")
})

test_that("new sites need no kind, and a fold's measurements have their own nugget", {
  fit <- cholla(value ~ 0, panel, covariance = "network", nugget_by = ~kind, fixed = point)
  expect_output(print(fit), "levels cheap, reference")
  expected <- unname(drop(signal[1:5, ] %*% solve(sigma, panel$value)))
  expect_equal(predict(fit, panel[1:5, c("x", "y", "time")])$mean, expected, tolerance = 1e-8)
  expect_equal(dim(simulate(fit, 2, seed = 1)), c(nrow(panel), 2))
  held <- panel$kind == "reference"
  left <- sigma[held, held] - sigma[held, !held] %*% solve(sigma[!held, !held], sigma[!held, held])
  expect_equal(cholla_validate(fit, groups = panel$kind)$rows$variance[held], unname(diag(left)), tolerance = 1e-6)
})

test_that("a network is summarized, and is no larger case of spacetime", {
  held <- c(smoothness = 0.5, drift_range = 7)
  fit <- cholla(value ~ x, panel, covariance = "network", fixed = held) |> suppressWarnings()
  expect_output(print(summary(fit)), "drift_variance")
  other <- cholla(value ~ x, panel, covariance = "spacetime", fixed = held[1]) |> suppressWarnings()
  expect_output(print(anova(other, fit)), "neither is a special case")
})
