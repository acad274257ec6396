skip_if_not(has_program)

sensors <- transform(survey[1:200, ], cheap = as.numeric(soil != "clay"))
sensors$value <- sensors$value + 4 * sensors$cheap * sin(5 * sensors$x)
held <- c(smoothness = 0.5, range = 0.2)
fit <- cholla(value ~ height + cheap, sensors, slopes = ~cheap, knots = 0.3, fixed = held, cluster = cluster)

test_that("a fit with slopes maps other rows, is simulated, and is tested against one without", {
  new <- data.frame(x = 0.3, y = c(0.2, 0.6), height = 0, cheap = 0:1)
  expect_equal(predict(fit, new, data = sensors[200:1, ])$mean, predict(fit, new)$mean, tolerance = 1e-6)
  expect_equal(dim(simulate(fit, 2, seed = 1)), c(200, 2))
  tests <- anova(update(fit, slopes = NULL, knots = NULL), fit)
  expect_lt(tests[["Pr(>Chisq)"]][2], 1e-6)
})

test_that("a slope's variance is refused for other knots or another column", {
  loglik <- function(...) cholla_likelihood(value ~ height + cheap, sensors, ..., cluster = cluster)(fit$parameters)
  expect_equal(loglik(slopes = "cheap", knots = 0.3), fit$loglik, tolerance = 1e-7)
  expect_error(loglik(slopes = ~cheap, knots = 0.2), "knots were 0.3 apart")
  expect_error(loglik(slopes = ~height, knots = 0.3), "slope of `cheap`")
  expect_error(loglik(slopes = ~soil, knots = 0.3), "among the mean's coefficients")
  expect_error(loglik(slopes = ~cheap), "give both")
})
