skip_if_not(has_program, "the cholla program is missing")

point <- c(variance = 1.5, range = 0.2, smoothness = 0.5, nugget = 0.2)
formula <- value ~ poly(height, 2) + soil
gappy <- survey
gappy$x[1] <- gappy$value[2] <- NA
fit <- cholla(formula, gappy, fixed = c(smoothness = 0.5), cluster = cluster)

test_that("a fit answers the usual generics", {
  expect_named(coef(fit), names(coef(lm(formula, survey))))
  expect_equal(nobs(fit), 598)
  expect_equal(AIC(fit), 2 * 8 - 2 * c(logLik(fit)))
  expect_equal(rownames(vcov(fit, "covariance")), c("variance", "range", "nugget"))
  expect_lt(abs(coef(fit)[["soilsand"]] - 1), diff(confint(fit)["soilsand", ]))
  expect_output(print(fit), "2 observations deleted")
  expect_output(print(summary(fit)), "Std. Error.*z value")
})

test_that("optim finds the same maximum", {
  loglik <- cholla_likelihood(formula, gappy, cluster = cluster)
  profile <- function(logs) loglik(c(exp(logs[1:2]), 0.5, exp(logs[3])))
  found <- optim(log(c(1, 0.1, 0.1)), profile, control = list(fnscale = -1, reltol = 1e-6))
  expect_lt(abs(found$value - logLik(fit)), 0.01)
})

test_that("a batch keeps its order, and every digit is sent", {
  loglik <- cholla_likelihood(value ~ 0, survey, cluster = cluster)
  points <- data.frame(nugget = 0.2, range = c(0.1, -1, 0.3), variance = 1, smoothness = 0.5)
  expect_identical(loglik(points), c(loglik(c(1, 0.1, 0.5, 0.2)), -Inf, loglik(points[3, ])))
  numbers <- c(1 / 3, 0.1 + 0.2, 1e-300, rnorm(100))
  expect_identical(from_json(to_json(list(x = I(numbers))))$x, numbers)
})

test_that("forked workers get their own answers", {
  loglik <- cholla_likelihood(value ~ 0, survey[1:50, ], cluster = cluster)
  alone <- loglik(cbind(1:12, 0.1, 0.5, 0.2))
  forked <- parallel::mclapply(1:12, function(variance) loglik(c(variance, 0.1, 0.5, 0.2)), mc.cores = 2)
  expect_identical(unlist(forked), alone)
})

test_that("new data gets the fit's own bases and levels, in any number of rows", {
  grid <- transform(cholla_grid(fit, c(70, 60)), height = seq(-1, 1, length.out = 4200), soil = "sand")
  grid$height[5] <- NA
  whole <- predict(fit, grid)
  expect_equal(which(is.na(whole$mean)), 5)
  expect_equal(predict(fit, grid[4200, ])$mean, whole$mean[4200], tolerance = 1e-4)
  grDevices::pdf(NULL)
  expect_no_error(plot(whole, "sd"))
  expect_no_error(plot(whole[c(1, 100, 1000), ]))
  grDevices::dev.off()
})

test_that("an offset is taken out and put back, and a covariate may be called z", {
  data <- transform(survey, z = height, known = 10 * x)
  shifted <- cholla(I(value + known) ~ z + offset(known), data, fixed = point, cluster = cluster)
  plain <- cholla(value ~ height, data, fixed = point, cluster = cluster)
  expect_equal(logLik(shifted), logLik(plain))
  expect_equal(predict(shifted, data[1:3, ])$mean, predict(plain, data[1:3, ])$mean + data$known[1:3], tolerance = 1e-5)
})

test_that("a saved fit holds no token, and predicts on another cluster", {
  portable <- fit
  environment(portable$terms) <- environment(portable$spatial$terms) <- environment(portable$spatial$coords) <- globalenv()
  saved <- serialize(portable, NULL)
  expect_length(grepRaw(cluster$token, saved, fixed = TRUE), 0)
  other <- cholla_local(threads = 1)
  expect_equal(predict(unserialize(saved), survey[1:3, ], cluster = other), predict(fit, survey[1:3, ]), tolerance = 1e-5)
  close(other)
  expect_error(predict(fit, survey[1:3, ], cluster = other), class = "cholla_unavailable")
})

test_that("errors have classes", {
  twice <- cholla_likelihood(value ~ 0, survey[c(1, 2, 3, 3), ], cluster = cluster)
  expect_identical(twice(c(1, 1, 1, 0)), -Inf)
  expect_error(twice(c(1, 1, 1, 0), strict = TRUE), class = "cholla_not_positive_definite")
  expect_error(twice(c(1, 1, 11, 1), strict = TRUE), "smoothness", class = "cholla_invalid_input")
  expect_error(cholla(value ~ height + I(2 * height), survey, cluster = cluster), class = "cholla_invalid_input")
  expect_error(cholla(depth ~ 1, quakes, ~ lat + long), "longitude before", class = "cholla_invalid_input")
  expect_error(cholla_connect(cluster$urls, "wrong"), class = "cholla_unauthorized")
  expect_error(cholla_connect("127.0.0.1:1", "token", patience = 0), class = "cholla_unavailable")
})

test_that("either method gives the same fit, which predicts after it is deleted", {
  other <- cholla(formula, gappy, fixed = c(smoothness = 0.5), cluster = cluster, method = "multiscale")
  expect_equal(c(logLik(other)), c(logLik(fit)), tolerance = 1e-5)
  path <- paste0("/v1/fits/", other$id, "/evaluations/0")
  expect_equal(request(cluster, "GET", path)$report$method, "multiscale")
  loglik <- cholla_likelihood(formula, gappy, cluster = cluster, method = "multiscale")
  expect_equal(loglik(coef(fit, "covariance")), c(logLik(fit)), tolerance = 2e-8)
  expect_error(cholla(formula, gappy, cluster = cluster, method = "guess"))
  cholla_delete(other)
  expect_error(request(cluster, "GET", path), class = "cholla_not_found")
  expect_equal(predict(other, survey[1:3, ])$mean, predict(fit, survey[1:3, ])$mean, tolerance = 0.01)
})
