skip_if_not(has_program, "the cholla program is missing")

few <- survey[1:200, ]
exponential <- c(smoothness = 0.5)
fit <- cholla(value ~ height + soil, few, fixed = exponential, cluster = cluster)
smaller <- update(fit, . ~ height)

test_that("fitted values, residuals, intervals and tests agree with nlme", {
  skip_if_not_installed("nlme")
  correlation <- nlme::corExp(c(0.2, 0.1), ~ x + y, nugget = TRUE)
  theirs <- nlme::gls(value ~ height + soil, few, correlation, method = "ML")
  their_smaller <- nlme::gls(value ~ height, few, correlation, method = "ML")
  expect_equal(fitted(fit), c(fitted(theirs)), tolerance = 5e-3)
  expect_equal(residuals(fit), c(residuals(theirs)), tolerance = 2e-2)
  their_range <- unlist(nlme::intervals(theirs)$corStruct["range", c(1, 3)])
  range <- fit$parameters[["range"]]
  wald <- range * exp(qnorm(c(0.025, 0.975)) * sqrt(vcov(fit, "covariance")["range", "range"]) / range)
  expect_equal(wald, unname(their_range), tolerance = 0.25)
  for (end in confint(fit, "nugget")) {
    expect_equal(2 * (fit$loglik - update(fit, fixed = c(exponential, nugget = end))$loglik), qchisq(0.95, 1), tolerance = 0.01)
  }
  expect_lt(abs(anova(smaller, fit)$Chisq[2] - anova(their_smaller, theirs)$L.Ratio[2]), 0.05)
  wald <- anova(theirs, type = "marginal")[-1, ]
  expect_equal(anova(fit)$Chisq, wald$numDF * wald[["F-value"]], tolerance = 0.05)
  expect_equal(drop1(fit, "soil", test = "Chisq")$LRT[2], anova(fit, smaller)$Chisq[2], tolerance = 1e-3)
})

test_that("what cannot be compared or estimated says so", {
  expect_error(anova(fit, update(smaller, data = few[-1, ])), "different data")
  expect_error(anova(update(fit, reml = TRUE), update(smaller, reml = TRUE)), "REML")
  expect_warning(confint(fit, "smoothness"), "fixed")
  expect_error(confint(fit, "rnage"), "range")
  expect_equal(rownames(confint(fit, c("height", "range"), level = 0.5)), c("height", "range"))
})

test_that("anova() has the null distributions of the cluster's tests, and no p-value where there is none", {
  p <- function(...) anova(...)[["Pr(>Chisq)"]][2]
  turned <- update(smaller, covariance = "anisotropic", test = c(ratio = 1))
  expect_equal(p(smaller, turned), turned$test$p.value, tolerance = 0.02)
  expect_equal(p(update(turned, fixed = c(exponential, ratio = 1), test = NULL), turned), turned$test$p.value, tolerance = 0.02)
  noisy <- update(smaller, test = c(nugget = 0))
  expect_equal(log(p(noisy, update(smaller, fixed = c(exponential, nugget = 0)))), log(noisy$test$p.value), tolerance = 0.005)
  nested <- suppressWarnings(update(smaller, covariance = "nested", fixed = c(exponential, smoothness2 = 1.5)))
  expect_true(is.na(p(smaller, nested)))
  expect_output(print(anova(smaller, nested)), "not chi-squared")
  others <- list(update(fit, . ~ soil), update(fit, fixed = c(smoothness = 1.5)), update(fit, replicate = ~soil))
  for (other in others) expect_true(is.na(p(smaller, other)))
  expect_true(all(confint(turned, c("range", "ratio"), level = 0.8) > 0))
  # At this level the range has no upper end.
  wide <- suppressWarnings(confint(turned, c("range", "ratio"), level = 0.9999))
  expect_true(all(wide[, "0.005 %"] > 0) && wide["ratio", "99.995 %"] <= 1)
})

test_that("a term too smooth for the data's extent gets no p-value, unless the covariance is known", {
  trend <- update(smaller, . ~ . + x)
  expect_true(is.na(anova(smaller, trend)[["Pr(>Chisq)"]][2]))
  expect_equal(is.na(anova(trend)[["Pr(>Chisq)"]]), c(FALSE, TRUE))
  expect_output(print(anova(trend)), "No p-value for x, .*no simple distribution")
  expect_output(print(summary(trend)), "No p-value for \\(Intercept\\), x")
  expect_false(anyNA(anova(update(trend, fixed = coef(trend, "covariance")))[["Pr(>Chisq)"]]))
})

test_that("intervals have the widths that they should", {
  field <- predict(fit, survey[201:600, ], interval = "confidence", level = 0.8, se.fit = TRUE)
  expect_equal(field$upr - field$mean, qnorm(0.9) * field$se.fit)
  new <- predict(fit, survey[201:600, ], interval = "prediction", level = 0.8)
  expect_equal(((new$mean - new$lwr) / qnorm(0.9))^2, field$variance + sigma(fit)^2)
  expect_equal(mean(survey$value[201:600] > new$lwr & survey$value[201:600] < new$upr), 0.8, tolerance = 0.1)
  expect_equal(unname(fitted(fit, "kriged")), predict(fit, few)$mean)
})

test_that("dropped rows are counted, and keep their places under na.exclude", {
  before <- options(na.action = "na.exclude")
  on.exit(options(before))
  gappy <- transform(few, height = replace(height, c(2, 7), NA))
  expect_message(padded <- cholla(value ~ height, gappy, fixed = coef(fit, "covariance"), cluster = cluster), "2 of 200")
  expect_equal(unname(which(is.na(residuals(padded)))), c(2, 7))
  expect_message(predict(padded, gappy), "2 of 200 rows are predicted as NA")
})

test_that("simulations have the model's mean and covariance, and follow the seed", {
  state <- .Random.seed
  draws <- simulate(fit, 500, seed = 1)
  expect_identical(.Random.seed, state)
  expect_equal(simulate(fit, 2, seed = 1)[[2]], draws[[2]])
  parameters <- as.list(coef(fit, "covariance"))
  sigma <- with(parameters, variance * exp(-as.matrix(dist(few[1:2])) / range) + diag(nugget, 200))
  white <- backsolve(chol(sigma), as.matrix(draws) - fitted(fit), transpose = TRUE)
  expect_equal(mean(white^2), 1, tolerance = 0.03)
  expect_lt(max(abs(rowMeans(white))), 6 / sqrt(500))
})

test_that("no argument is ignored in silence", {
  for (method in c(coef, vcov, logLik, nobs, summary, confint, fitted, residuals, simulate, sigma, model.matrix)) {
    expect_warning(method(fit, unheard_of = 1), "unheard_of")
  }
  expect_warning(predict(fit, few[1, ], type = "link"), "type")
  expect_warning(predict(fit, few[1, ], level = 0.9), "interval")
  expect_error(anova(fit, unheard_of = 1), class = "cholla_invalid_input")
})

test_that("a fit is drawn", {
  grDevices::pdf(NULL)
  on.exit(grDevices::dev.off())
  expect_no_warning(plot(fit, pch = 1))
  expect_no_warning(plot(cholla(depth ~ 0, quakes[1:50, ], ~ long + lat, cluster = cluster, fixed = c(smoothness = 1, nugget = 1)), 3))
})

test_that("tests and intervals of the mean keep their size in small surveys, and still find plain effects", {
  set.seed(8)
  small <- function(effect) {
    data <- data.frame(x = runif(30), y = runif(30), soil = gl(6, 1, 30))
    data$value <- effect * data$x + drop(rnorm(30) %*% chol(exp(-as.matrix(dist(data[1:2])) / 0.2) + diag(0.1, 30)))
    suppressWarnings(cholla(value ~ x + soil, data, fixed = exponential, standard_errors = FALSE, cluster = cluster))
  }
  wrong <- replicate(100, {
    flat <- small(0)
    c(anova(flat)[["Pr(>Chisq)"]] < 0.05, summary(flat)$coefficients["x", 4] < 0.05, prod(confint(flat, "x")) > 0)
  })
  expect_lte(max(rowSums(wrong, na.rm = TRUE)), 12)
  expect_gt(confint(small(30), "x")[1], 0)
  expect_output(print(add1(smaller, ~ . + x, test = "Chisq")), "give both fits to anova")
  trend <- update(smaller, . ~ . + x)
  expect_equal(drop1(trend, test = "Chisq")[["Pr(>Chi)"]][-1], c(anova(update(trend, . ~ x), trend)[["Pr(>Chisq)"]][2], NA))
})


# A field with an exponential covariance of this range and a nugget, at 100 sites.
drawn <- function(seed, range, nugget) {
  set.seed(seed)
  data <- data.frame(x = runif(100), y = runif(100))
  transform(data, value = drop(rnorm(100) %*% chol(exp(-as.matrix(dist(data)) / range) + diag(nugget, 100))))
}
quietly <- function(formula, data, ..., fixed = NULL) {
  suppressWarnings(cholla(formula, data, fixed = c(exponential, fixed), cluster = cluster, ...))
}
p_value <- function(...) anova(...)[["Pr(>Chisq)"]][2]

test_that("anova() does not take a peak of chance for anisotropy", {
  p <- vapply(1:8, function(seed) {
    data <- drawn(seed, 0.03, 0.3)
    p_value(quietly(value ~ 1, data), quietly(value ~ 1, data, covariance = "anisotropic"))
  }, 0)
  expect_lte(sum(p < 0.05), 1)
})

test_that("anova() and confint() allow for the field that a trend absorbs", {
  wrong <- vapply(1:10, function(seed) {
    free <- quietly(value ~ poly(x, y, degree = 2), data <- drawn(seed, 0.3, 0.1))
    held <- quietly(value ~ poly(x, y, degree = 2), data, fixed = c(range = 0.3))
    c(p_value(held, free) < 0.05, isTRUE(suppressWarnings(confint(free, "range"))[2] < 0.3))
  }, c(NA, NA))
  expect_lte(max(rowSums(wrong)), 2)
})

test_that("the interval of an intercept allows for a field that is longer than the region", {
  misses <- vapply(1:20, function(seed) prod(confint(quietly(value ~ 1, drawn(seed, 3, 0.01)))) > 0, NA)
  expect_lte(sum(misses), 2)
})

test_that("a trend in time, or a covariate of few replicates, does not hide a weak field", {
  wrong <- vapply(1:40, function(seed) {
    set.seed(seed)
    data <- data.frame(x = runif(80), y = runif(80), when = runif(80), day = gl(4, 20), rain = rep(rnorm(4), each = 20))
    with_field <- function(field) transform(data, value = drop(rnorm(80) %*% chol(field + diag(2, 80))))
    timed <- with_field(exp(-as.matrix(dist(cbind(data$x, data$y, 2 * data$when)))))
    daily <- with_field(exp(-as.matrix(dist(data[1:2]))) * outer(data$day, data$day, "=="))
    fits <- list(quietly(value ~ when, timed, covariance = "spacetime", time = ~when), quietly(value ~ rain, daily, replicate = ~day))
    vapply(fits, function(fit) prod(confint(fit, 2)) > 0, NA)
  }, c(NA, NA))
  expect_lte(max(rowSums(wrong)), 4)
})

test_that("anova() gives no p-value for a fit that has not converged", {
  unfinished <- suppressWarnings(update(smaller, fixed = c(exponential, nugget = 0)))
  unfinished$converged <- FALSE
  expect_output(print(anova(unfinished, smaller)), "has not converged")
})

test_that("confint() leaves nothing on the cluster", {
  held <- function() lapply(c("fits", "datasets"), function(kind) lapply(request(cluster, "GET", paste0("/v1/", kind))[[kind]], `[[`, "id"))
  before <- held()
  expect_false(anyNA(confint(smaller, "nugget")))
  expect_equal(held(), before)
  expect_gt(min(lengths(before)), 0)
})
