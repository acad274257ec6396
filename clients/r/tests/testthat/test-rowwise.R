skip_if_not(has_program, "the cholla program is missing")

start <- as.POSIXct("2021-03-04", "UTC")
own <- transform(survey[1:120, ], code = 1:3, when = start + 1:120 * 5e4)
own$bands <- cbind(own$x, own$y^2)
fitted_to <- function(formula) {
  cholla(formula, own, fixed = c(variance = 1.5, range = 0.2, smoothness = 0.5, nugget = 0.2), cluster = cluster)
}

test_that("a term that goes by row is the same among other rows", {
  clay <- c(20, 3, 60)
  ln <- log
  for (formula in c(
    value ~ ln(x + pi) + base::pmin(height, max(own$y)) + offset(y), value ~ scale(log(x)) + splines::bs(y, 4),
    value ~ poly(height, 2, raw = TRUE) + cut(x, c(0, 0.5, 1)), value ~ clay[code] + I(code %in% 2:3),
    value ~ bands[, 2] + rowMeans(bands), value ~ interaction(factor(code), height > 0),
    value ~ as.numeric(when - start, units = "days") + as.POSIXlt(when)$hour,
    value ~ as.numeric(difftime(when, start, units = "days")) + as.integer(factor(code, levels = 3:1))
  )) {
    fit <- fitted_to(formula)
    expect_equal(predict(fit, own[7:8, ])$mean, predict(fit)$mean[7:8], tolerance = 1e-6)
  }
})

test_that("any other term is fitted, but not predicted", {
  sqrt <- function(numbers) numbers - mean(numbers)
  for (formula in c(
    value ~ I(scale(height)^2), value ~ base::scale(height), value ~ cut(height, 2), value ~ sqrt(height),
    value ~ poly(height - mean(height), 2), value ~ as.integer(factor(code)), value ~ I(height * 1:2),
    value ~ as.numeric(when - start), value ~ height[120:1], value ~ factor(code, labels = "level"), value ~ rank(x)
  )) {
    expect_error(predict(fitted_to(formula), own), "make it a column", class = "cholla_invalid_input")
  }
})
