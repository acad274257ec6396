skip_if_not(has_program, "the cholla program is missing")

rows <- transform(survey, value = value * exp(2 * y), known = 0.1 * x)
held <- c(range = 0.2, smoothness = 0.5)
fit <- cholla(value ~ 1, rows, fixed = held, noise = ~known, scale = ~ splines::ns(y, 2) + x + soil, cluster = cluster)
design <- model.matrix(~ splines::ns(y, 2) + x + soil, rows)[, -1]
scales <- unname(exp(c(scale(design, scale = FALSE) %*% fit$parameters[paste0("scale_", colnames(design))])))
distances <- unname(as.matrix(dist(rows[1:2])))
plain <- fit$parameters[["variance"]] * exp(-distances / 0.2) + diag(fit$parameters[["nugget"]], 600)
sigma <- outer(scales, scales) * plain + diag(rows$known)
inverse <- solve(sigma)
projected <- inverse - tcrossprod(rowSums(inverse)) / sum(inverse)

test_that("a fit with a scale has the dense likelihood, and dense folds", {
  deviance <- c(determinant(2 * pi * sigma)$modulus) + sum(rows$value * projected %*% rows$value)
  expect_equal(c(logLik(fit)), -deviance / 2, tolerance = 1e-8)
  found <- cholla_validate(fit, folds = 2)$rows
  first <- found$fold == 1
  expect_equal(found$variance[first], diag(solve(projected[first, first])), tolerance = 0.01)
})

test_that("new sites and other data keep the fit's basis and centre", {
  expect_equal(predict(fit, rows[1:5, ])$scale, scales[1:5])
  expect_equal(predict(fit, rows[1:5, ], data = rows[rows$y > 0.5, ])$scale, scales[1:5])
  terms <- ~ splines::ns(y, 2) + x + soil
  other <- cholla_likelihood(value ~ 1, rows[1:300, ], noise = ~known, scale = terms, cluster = cluster)
  expect_error(other(fit$parameters), "made from the fit's own rows")
})

test_that("simulations have the scale, and a model without one is a special case", {
  expect_equal(mean(apply(simulate(fit, 300, seed = 1), 1, var) / diag(sigma)), 1, tolerance = 0.1)
  expect_lt(anova(cholla(value ~ 1, rows, fixed = held, noise = ~known, cluster = cluster), fit)[2, "Pr(>Chisq)"], 1e-6)
})

test_that("a local term needs no column, and gives no AIC", {
  local <- cholla(value ~ 1, rows, fixed = held, scale = ~ local(0.1), cluster = cluster)
  expect_true(is.na(AIC(local)))
  expect_gt(cor(log(predict(local, rows[c("x", "y")])$scale), rows$y), 0.7)
  expect_output(print(summary(local)), "scale_local")
  expect_error(cholla(value ~ 1, rows, scale = ~ x:local(1), cluster = cluster), "by itself")
  expect_error(cholla(I(value > 1) ~ 1, rows, cluster = cluster), "limit")
})
