set.seed(6)
stations <- data.frame(station = paste0("s", 1:20), x = runif(20), y = runif(20), height = rnorm(20))
panel <- merge(stations, data.frame(time = 1:8))
point <- c(variance = 2, range = 0.3, smoothness = 0.5, nugget = 0.1, time_range = 2, effect_variance = 1.5)
lags <- as.matrix(dist(cbind(panel$x / 0.3, panel$y / 0.3, panel$time / 2)))
signal <- 2 * exp(-lags) + 1.5 * outer(panel$station, panel$station, "==")
sigma <- signal + diag(0.1, nrow(panel))
panel$value <- drop(rnorm(nrow(panel)) %*% chol(sigma))

test_that("a random term, the argument and the sites' own effects are one model", {
  quadratic <- sum(panel$value * solve(sigma, panel$value))
  expected <- -(nrow(panel) * log(2 * pi) + c(determinant(sigma)$modulus) + quadratic) / 2
  at_point <- function(formula, ...) cholla_likelihood(formula, panel, covariance = "spacetime", ...)(point)
  expect_equal(at_point(value ~ 0 + (1 | station)), expected, tolerance = 1e-8)
  expect_equal(at_point(value ~ (1 | x:y) - 1), expected, tolerance = 1e-8)
  expect_equal(at_point(value ~ 0, effects = "station"), expected, tolerance = 1e-8)
  expect_equal(at_point(value ~ 0), expected, tolerance = 1e-8)
  expect_error(at_point(value ~ (height | station)), "only random term")
  expect_error(at_point(value ~ (1 | station) + (1 | time)), "one set of effects")
})

test_that("new sites may have known labels, new ones or none", {
  held <- panel$station == "s1" | panel$station == "s2" & panel$time > 5
  fit <- cholla(value ~ 0 + (1 | station), panel[!held, ], covariance = "spacetime", fixed = point)
  weights <- unname(solve(sigma[!held, !held], signal[!held, held]))
  found <- predict(fit, panel[held, ])
  expect_equal(found$mean, c(panel$value[!held] %*% weights), tolerance = 1e-6)
  expect_equal(found$variance, unname(3.5 - colSums(weights * signal[!held, held])), tolerance = 1e-4)
  is_new <- panel$station[held] == "s1"
  expect_equal(predict(fit, panel[held, c("x", "y", "time")])$mean[is_new], found$mean[is_new], tolerance = 1e-6)
  expect_equal(update(fit, . ~ . + height)$spatial$groups, fit$spatial$groups)
  # A station's mean over its times would have well under half this variance without its effect.
  means <- rowsum(simulate(fit, 300, seed = 1), panel$station[!held])["s3", ] / 8
  expect_equal(mean(unlist(means)^2), mean(sigma[panel$station == "s3", panel$station == "s3"]), tolerance = 0.25)
})

test_that("sites that repeat in time have effects unless told otherwise", {
  fit <- cholla(value ~ 1, panel, covariance = "spacetime", fixed = point[1:5])
  expect_gt(fit$parameters[["effect_variance"]], 0.3)
  expect_named(update(fit, effects = "none")$parameters, names(point)[1:5])
})

test_that("validation leaves out whole sites, and shows that first", {
  found <- cholla_validate(cholla(value ~ 0, panel, covariance = "spacetime", fixed = point))
  held <- panel$station == "s4"
  expected <- signal[held, !held] %*% solve(sigma[!held, !held], panel$value[!held])
  expect_equal(found$by_site$rows$mean[held], c(expected), tolerance = 1e-5)
  expect_gt(found$by_site$scores[["rmse"]], found$scores[["rmse"]])
  shown <- capture.output(print(found))
  expect_true(startsWith(shown[1], "Whole sites") && length(shown) < 15)
})

test_that("with too many sites, only a mean at one time has a standard error", {
  many <- transform(merge(data.frame(x = runif(510), y = runif(510)), data.frame(time = 1:2)), value = rnorm(1020))
  expect_warning(fit <- cholla(value ~ 0, many, covariance = "spacetime", fixed = point[1:5]), "`network`")
  expect_warning(found <- predict(fit, data.frame(x = 1:4 / 5, y = 0.5, time = c(1, 1, 1, 2)), nsim = 9), "`network`")
  means <- cholla_regions(found, c("moment", "moment", "period", "period"), limit = 0)
  expect_equal(unname(is.na(means)), rbind(FALSE, c(FALSE, TRUE, TRUE)))
})

test_that("a fit without effects is compared with one that has them on the edge of their variance", {
  set.seed(2)
  faint <- panel
  faint$value <- drop(rnorm(nrow(panel)) %*% chol(sigma - 1.4 * outer(panel$station, panel$station, "==")))
  fitted_with <- function(...) cholla(value ~ 0, faint, covariance = "spacetime", fixed = point[2:5], ...)
  without <- fitted_with(effects = "none")
  for (effects in c("(site)", "station")) {
    larger <- fitted_with(effects = effects, test = c(effect_variance = 0))
    expect_gt(larger$test$statistic, 0.1)
    expect_equal(anova(without, larger)[2, "Pr(>Chisq)"] / larger$test$p.value, 1, tolerance = 0.02)
  }
})
