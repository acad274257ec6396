skip_if_not(has_program)

skewed <- transform(survey[1:200, ], value = exp(value / 2) - 1)
point <- c(variance = 0.4, range = 0.2, smoothness = 0.5, nugget = 0.05)
fit <- cholla(value ~ height, skewed, transform = "log", fixed = c(point, shift = 1), cluster = cluster)
by_formula <- cholla(log(value + 1) ~ height, skewed, fixed = point, cluster = cluster)
new <- survey[201:220, c("x", "y", "height")]

test_that("a transform gives the likelihood and the predictions of the values themselves", {
  expect_equal(fit$loglik, by_formula$loglik - sum(log1p(skewed$value)))
  loglik <- cholla_likelihood(I(value + 1) ~ height, skewed, transform = "log", cluster = cluster)
  expect_equal(loglik(point), fit$loglik)
  for (nsim in c(0, 400)) {
    set.seed(1)
    found <- predict(fit, new, "prediction", 0.9, limit = 4, nsim = nsim)
    set.seed(1)
    logs <- predict(by_formula, new, "prediction", 0.9, limit = log(5), scale = "formula", nsim = nsim)
    expect_equal(found$mean, expm1(logs$mean + logs$variance / 2), tolerance = 1e-3)
    expect_equal(found$log_variance, logs$variance, tolerance = 1e-2)
    expect_equal(found$upr, expm1(logs$mean + qnorm(0.95) * sqrt(logs$variance + 0.05)), tolerance = 1e-3)
    expect_equal(found$exceedance, logs$exceedance, tolerance = 1e-3)
  }
  means <- colMeans(expm1(logs[paste0("draw", 1:400)]))
  region <- cholla_regions(found, rep("all", 20), limit = median(means))
  expect_equal(c(region$mean, region$standard_error), c(mean(means), sd(means)), tolerance = 0.02)
  expect_equal(region$exceedance, 0.5, tolerance = 0.02)
  expect_equal(predict(fit, new, limit = -2)$exceedance, rep(1, 20))
})

test_that("validation scores the values themselves", {
  for (folds in list(NULL, 3)) {
    set.seed(1)
    found <- cholla_validate(fit, folds, level = 0.8)
    set.seed(1)
    logs <- cholla_validate(by_formula, folds, level = 0.8)
    pinball <- function(share) {
      errors <- skewed$value - expm1(qnorm(share, logs$rows$mean, sqrt(logs$rows$variance)))
      mean(errors * (share - (errors < 0)))
    }
    errors <- skewed$value - expm1(logs$rows$mean + logs$rows$variance / 2)
    expect_equal(found$scores, tolerance = 1e-3, c(
      rmse = sqrt(mean(errors^2)), mae = mean(abs(errors)), crps = 2 * mean(vapply(ppoints(5000), pinball, 0)),
      interval_score = 10 * (pinball(0.1) + pinball(0.9)), logs$scores[c("coverage", "mean_squared_z")]
    ))
  }
})

test_that("fitted values and simulations are in the value's units", {
  expect_equal(fitted(fit), expm1(fitted(by_formula)), tolerance = 1e-6)
  expect_equal(simulate(fit, 2, seed = 1)$sim_2, expm1(simulate(by_formula, 2, seed = 1)$sim_2), tolerance = 1e-6)
})

test_that("tests of the mean are those of the logarithms at the fitted shift", {
  weak <- transform(skewed[1:60, ], other = cos(1:60))
  held <- point[c("range", "smoothness")]
  shifted <- cholla(value ~ height + other, weak, transform = "log", fixed = held, cluster = cluster)
  weak$logs <- log(weak$value + shifted$parameters[["shift"]])
  plain <- cholla(logs ~ height + other, weak, fixed = held, cluster = cluster)
  expect_equal(summary(shifted)$coefficients["other", ], summary(plain)$coefficients["other", ], tolerance = 0.02)
  untransformed <- suppressWarnings(update(shifted, transform = NULL))
  expect_true(is.na(anova(untransformed, shifted)[2, "Pr(>Chisq)"]))
})

test_that("under a formula's own transform, limits and regions must say their scale", {
  expect_error(predict(by_formula, new, limit = 4), "transform = \"log\".*scale = \"formula\"")
  drawn <- predict(by_formula, new, nsim = 10)
  expect_error(cholla_regions(subset(drawn, x > 0, -y), rep("all", 20)), "log\\(value \\+ 1\\)")
  expect_equal(cholla_regions(drawn, rep("all", 20), scale = "formula")$mean, mean(drawn$mean))
  expect_null(transformed_response(I((observed - 2 * d$forecast) / 1000) ~ 1))
  expect_equal(transformed_response(I(value^2) ~ 1), "I(value^2)")
  expect_error(cholla(value ~ offset(height), skewed, transform = "log", cluster = cluster), "offset")
})

test_that("the cluster's regions are those of a prediction's draws", {
  towns <- rep(c("b", "a", "a", NA), 5)
  inside <- which(!is.na(towns))
  set.seed(1)
  sites <- predict(fit, new[inside, ], limit = 3, nsim = 200)
  set.seed(1)
  found <- cholla_predict_regions(fit, new, towns, 1:20, limit = 3, percentile = 100)
  expected <- cholla_regions(sites, towns[inside], inside, limit = 3)
  expect_equal(found[names(expected)], expected)
  expect_equal(found$sites, c(10, 5))
  expect_equal(found$sites_above, as.vector(tapply(sites$exceedance, towns[inside], sum)))
  expect_equal(found["b", "percentile"], mean(vapply(sites[towns[inside] == "b", paste0("draw", 1:200)], max, 0)))
  expect_error(cholla_predict_regions(by_formula, new, towns), "region's mean")
})

test_that("fits by REML are compared by what they maximize", {
  skewed$group <- factor(seq_len(nrow(skewed)) %% 30)
  fitted_with <- function(...) cholla(value ~ group, skewed, transform = "log", reml = TRUE, cluster = cluster, ...)
  free <- suppressWarnings(fitted_with(fixed = point[2:3], test = c(shift = 2)))
  held <- suppressWarnings(fitted_with(fixed = c(point[2:3], shift = 2)))
  expect_equal(anova(held, free)[2, "Chisq"], unname(free$test$statistic), tolerance = 0.01)
  expect_equal(AIC(held) - AIC(free) + 2, unname(free$test$statistic), tolerance = 0.01)
})
