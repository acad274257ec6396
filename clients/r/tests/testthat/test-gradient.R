some <- quakes[1:200, ]

test_that("optim climbs by the gradient to the fit's maximum", {
  fit <- cholla(depth ~ 1, some, coords = ~ long + lat)
  objective <- cholla_objective(cholla_likelihood(depth ~ 1, some, coords = ~ long + lat))
  start <- rev(1.3 * coef(fit, "covariance"))
  upper <- start * 2
  # The maximum has a smoothness of 10, which is the end of its domain.
  start["smoothness"] <- 7
  upper["smoothness"] <- 10
  found <- optim(start, objective$fn, objective$gr, method = "L-BFGS-B", lower = start / 3, upper = upper,
                 control = list(parscale = start))
  expect_lt(abs(found$value + fit$loglik), 0.01)
  both <- rbind(start, found$par)
  expect_equal(objective$fn(both)[2], found$value, tolerance = 2e-8)
  expect_equal(objective$gr(both)[1, ], objective$gr(start))
})

test_that("intervals and tests agree with fits that fix the parameter", {
  free <- cholla(depth ~ 1, some, coords = ~ long + lat, intervals = "nugget", test = c(smoothness = 0.5))
  statistic <- function(...) 2 * (free$loglik - cholla(depth ~ 1, some, coords = ~ long + lat, fixed = c(...))$loglik)
  expect_lt(abs(statistic(nugget = free$intervals["nugget", "upper"]) - 3.841), 0.05)
  expect_lt(abs(statistic(smoothness = 0.5) - free$test$statistic), 0.02)
  expect_output(print(free), "Likelihood-ratio test")
})
