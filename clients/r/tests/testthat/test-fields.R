skip_if_not(has_program, "the cholla program is missing")
skip_if_not_installed("fields")
# fields looks its covariance functions up by name.
suppressPackageStartupMessages(library(fields))

sites <- as.matrix(survey[c("x", "y")])

# The conversions are those of docs/parameters.md.
krig <- function(range, smoothness, lambda) {
  mKrig(sites, survey$value, Z = cbind(survey$height), m = 2, lambda = lambda, find.trA = FALSE,
        cov.args = list(Covariance = "Matern", aRange = range, smoothness = smoothness))
}

converted <- function(theirs) {
  with(as.list(theirs$summary), c(variance = sigma2, range = aRange, smoothness = theirs$args$smoothness, nugget = tau^2))
}

for (case in list(c(0.2, 0.5, 0.1), c(0.05, 1.3, 0.3))) {
  theirs <- krig(case[1], case[2], case[3])
  point <- converted(theirs)

  test_that(paste("log-likelihoods match at smoothness", case[2]), {
    loglik <- function(reml) cholla_likelihood(value ~ x + y + height, survey, reml = reml, cluster = cluster)(point)
    expect_equal(loglik(FALSE), theirs$summary[["lnProfileLike.FULL"]], tolerance = 1e-8)
    shift <- 2 * log(2 * pi * point[["variance"]]) + log(det(crossprod(cbind(1, sites, survey$height)))) / 2
    expect_equal(loglik(TRUE), theirs$summary[["lnProfileREML.FULL"]] + shift, tolerance = 1e-8)
  })

  test_that(paste("coefficients, predictions and variances match at smoothness", case[2]), {
    ours <- cholla(value ~ x + y + height, survey, fixed = point, cluster = cluster)
    expect_equal(unname(coef(ours)), drop(theirs$beta), tolerance = 1e-6)
    expect_equal(vcov(ours), theirs$fixedEffectsCov, tolerance = 1e-6, ignore_attr = TRUE)

    new <- data.frame(x = runif(40, -0.2, 1.2), y = runif(40), height = rnorm(40))
    at <- list(theirs, xnew = as.matrix(new[1:2]), Z = cbind(new$height))
    for (precision in c("mixed", "double")) {
      prediction <- predict(ours, new, precision = precision)
      bound <- attr(prediction, "error_bound") + 1e-10
      expect_lt(max(bound), 1e-2)
      expect_lt(max(abs(prediction$mean - do.call(predict, at))), bound[["mean"]])
      expect_lt(max(abs(prediction$variance - do.call(predictSE, at)^2)), bound[["variance"]])
    }
  })
}

test_that("the maximum matches", {
  few <- survey[1:250, ]
  theirs <- spatialProcess(few[c("x", "y")], few$value, Z = cbind(few$height), smoothness = 0.5)
  ours <- cholla(value ~ x + y + height, few, fixed = c(smoothness = 0.5), cluster = cluster)
  expect_lt(abs(logLik(ours) - theirs$summary[["lnProfileLike.FULL"]]), 0.01)
  expect_equal(coef(ours, "covariance"), converted(theirs), tolerance = 0.05)
})
