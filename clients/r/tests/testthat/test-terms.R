skip_if_not(has_program, "the cholla program is missing")

held <- c(variance = 1, range = 0.2, smoothness = 0.5, nugget = 0.3)
rows <- transform(survey[1:120, c("x", "y", "value")], h = 900 * x^2, g = sin(9 * y), kind = c("a", "b", "c"))
rows$at <- as.POSIXct("2024-02-14", "UTC") + 3600 * (1:120)
later <- rows[rows$x > 0.3, ]
fitted_with <- function(formula, data = rows, ...) {
  suppressWarnings(cholla(formula, data, fixed = held, ..., cluster = cluster))
}
likelihood_of <- function(formula, data = rows, ...) cholla_likelihood(formula, data, ..., cluster = cluster)
in_file <- function(table) {
  utils::write.csv(table, file <- tempfile(fileext = ".csv"), row.names = FALSE)
  file
}

test_that("a scale's terms keep their brackets", {
  point <- unname(c(held, 0.2, 0.4))
  plain <- likelihood_of(value ~ 1, transform(rows, high = (h > 300) + 0), scale = ~ high + g)
  expect_equal(likelihood_of(value ~ 1, scale = ~ (h > 300) + g)(point), plain(point))
})

test_that("a file's z is no coordinate if the scale has it", {
  point <- unname(c(held, 0.3))
  found <- likelihood_of(value ~ 1, in_file(transform(rows, z = g)), scale = ~z)(point)
  expect_equal(found, likelihood_of(value ~ 1, scale = ~g)(point))
})

test_that("effects that read as crossed or nested are refused, and so is any other bar", {
  for (effects in c(~ kind + g, ~ kind * g, ~ 1 | kind / g)) {
    expect_error(likelihood_of(value ~ 1, effects = effects), "kind:g", class = "cholla_invalid_input")
  }
  expect_error(likelihood_of(value ~ g | h), "the bar in `g | h`", fixed = TRUE)
  expect_error(likelihood_of(value ~ 1, scale = ~ 1 | h), "the bar")
  expect_error(likelihood_of(value ~ 1, nugget_by = ~ g | h), "the bar")
  expect_true(is.finite(likelihood_of(value ~ 1, nugget_by = ~ g > 0 | h > 300)(c(held, nugget2 = 1))))
})

test_that("hours without their zeros are refused", {
  expect_error(likelihood_of(value ~ I(format(at, "%H") %in% c("7", "12"))), "with its zeros")
  expect_error(likelihood_of(value ~ I(format(at, "%H") > "6")), "with its zeros")
})

test_that("later rows keep the unit of a time and the order of a factor's codes", {
  dated <- transform(rows, at = format(at, "%F %H:%M"))
  fit <- fitted_with(value ~ 1, in_file(dated), scale = ~ I(as.numeric(at) / 1e5 - 17080))
  midnights <- in_file(transform(dated, at = substr(at, 1, 10)))
  expect_equal(predict(fit, in_file(dated), data = midnights)$scale, predict(fit)$scale)
  graded <- transform(rows, kind = factor(kind))
  fit <- fitted_with(value ~ 1, graded, scale = ~ as.numeric(kind))
  lacking <- droplevels(graded[graded$kind != "a", ])
  expect_equal(predict(fit, data = lacking)$scale, predict(fit)$scale[graded$kind != "a"])
  other <- likelihood_of(value ~ 1, lacking, scale = ~ as.numeric(kind))
  expect_error(other(fit$parameters), "the order of the levels of `kind` was a, b, c")
})

test_that("the marks of later rows keep the fit's longitudes and units", {
  globe <- transform(rows, lon = 250 + x, lat = 40 + y, x = NULL, y = NULL)
  fit <- cholla(value ~ 1, globe, nugget_by = ~ lon > 250.5, fixed = c(range = 20, nugget2 = 5), cluster = cluster)
  expect_equal(predict(fit, globe, data = transform(globe, lon = lon - 360)), predict(fit, globe))
  dated <- transform(rows, at = format(as.Date("2024-02-14") + 1:4, "%F 00:00"))
  hourly <- `[<-`(dated, 1, "at", "2024-02-14 06:00")
  fit <- cholla(
    value ~ 1, in_file(hourly), covariance = "spacetime", time = ~ I(as.numeric(at) / 3600), effects = "none",
    fixed = c(held, time_range = 30), cluster = cluster
  )
  means <- function(data) predict(fit, in_file(hourly), data = in_file(data))$mean
  expect_equal(means(dated[-1, ]), suppressMessages(means(`[<-`(hourly, 1, "value", NA))))
  skip_if_not_installed("units")
  metres <- transform(rows, h = units::set_units(h, "m"))
  fit <- fitted_with(value ~ 1, metres, nugget_by = ~ as.numeric(h) > 300)
  expect_equal(predict(fit, rows, data = transform(metres, h = units::set_units(h, "km"))), predict(fit, rows))
})

test_that("a time keeps the fit's unit at new sites and on later rows, or its range is refused", {
  in_time <- function(model, data, time, ...) {
    model(value ~ 1, data, covariance = "spacetime", time = time, effects = "none", ...)
  }
  fit <- in_time(fitted_with, rows, ~ as.numeric(at - as.Date("2024-02-14")))
  midnight <- `[<-`(rows, 3, "at", rows$at[1] - 3600)
  expect_equal(predict(fit, midnight)$mean[-3], predict(fit)$mean[-3])
  skip_if_not_installed("units")
  days <- transform(rows, t = units::set_units(rep(1:4, 30), "days"))
  hours <- transform(days, t = units::set_units(t, "hours"))
  fit <- in_time(fitted_with, days, ~t)
  expect_equal(predict(fit, days, data = hours)$mean, predict(fit)$mean)
  expect_error(in_time(likelihood_of, hours, ~t)(fit$parameters), "the unit of `t` was d")
})

test_that("a slope of a level allows later rows a new one", {
  graded <- transform(rows, kind = factor(kind))
  fit <- fitted_with(value ~ I(0 + (kind == "b")), graded, slopes = ~ I(0 + (kind == "b")), knots = 0.5)
  expect_equal(predict(fit, data = transform(rows, kind = factor(sub("c", "d", kind))))$mean, predict(fit)$mean)
})

test_that("later rows' gaps in the scale are dropped, and their codes for gaps are doubted", {
  fit <- fitted_with(value ~ g, scale = ~ h + kind)
  gappy <- transform(rows, h = replace(h, 1:3, NA), kind = replace(kind, 4, NA))
  expect_equal(suppressMessages(predict(fit, rows, data = gappy)), predict(fit, rows, data = rows[-(1:4), ]))
  expect_error(predict(fit, rows, data = transform(rows, h = replace(h, 1:3, -9999))), "-9999")
  newer <- transform(rows, kind = replace(kind, 1:4, "d"))
  expect_error(predict(fit, rows, data = newer), "new level")
  newer$value[1:4] <- NA
  expect_equal(suppressMessages(predict(fit, rows, data = newer)), predict(fit, rows, data = rows[-(1:4), ]))
})

test_that("a term that depends on the other rows keeps its parameter to its own", {
  fit <- fitted_with(value ~ I(g - mean(g)), slopes = ~ I(g - mean(g)), knots = 0.5)
  expect_error(predict(fit, data = later), "depends on the other rows")
  other <- likelihood_of(value ~ I(g - mean(g)), later, slopes = ~ I(g - mean(g)), knots = 0.5)
  expect_error(other(fit$parameters), "made from the fit's own rows")
  expect_equal(rev(predict(fit, data = rows[120:1, ])$mean), predict(fit)$mean, tolerance = 1e-6)
  expect_error(predict(fitted_with(value ~ 1, scale = ~ I(h / mean(h))), data = later), "depends on the other rows")
  fit <- fitted_with(value ~ 1, nugget_by = ~ h > median(h))
  expect_error(predict(fit, data = later), "depends on the other rows")
  is_high <- function(h) h > 300
  fit <- fitted_with(
    value ~ is_high(h), nugget_by = ~ is_high(h), scale = ~ is_high(h), slopes = "is_high(h)TRUE", knots = 0.5
  )
  expect_equal(predict(fit, data = later)$scale, predict(fit)$scale[rows$x > 0.3])
})

test_that("a likelihood refuses a fit's scale under another unit, constant, zone or first level", {
  refusal <- function(scale, first, other, words, change = NULL) {
    fit <- fitted_with(value ~ 1, first, scale = scale)
    force(change)
    again <- likelihood_of(value ~ 1, other, scale = scale, scale_centre = fit$meaning$scale_centre)
    expect_error(again(fit$parameters), words, fixed = TRUE)
  }
  refusal(~kind, rows, transform(rows, kind = sub("a", "A1", kind)), 'the levels ["a", "b", "c"]')
  k <- 1000
  refusal(~ I(h / k), rows, rows, "`k` was 1000, and here it is 10", k <- 10)
  refusal(~ I(format(at, "%H") > "11"), rows, transform(rows, at = .POSIXct(at, "Asia/Tokyo")), "was UTC")
  skip_if_not_installed("units")
  metres <- transform(rows, h = units::set_units(h, "m"))
  refusal(~h, metres, transform(metres, h = units::set_units(h, "km")), "was m, and here it is km")
})

test_that("the parameters of a fit that was saved in another session are checked", {
  file <- tempfile()
  saveRDS(fitted_with(value ~ 1, scale = ~ scale(h)), file)
  other <- likelihood_of(value ~ 1, later, scale = ~ scale(h))
  for (take in c(function(fit) fit$parameters, function(fit) fit[["parameters"]])) {
    rm(list = ls(cholla:::records), envir = cholla:::records)
    environment(take) <- globalenv()
    expect_error(other(take(readRDS(file))), "made from the fit's own rows")
  }
})

test_that("step() keeps the term of a slope", {
  fit <- cholla(value ~ g + h, rows, slopes = ~g, knots = 0.5, fixed = c(held, slope_variance = 1), cluster = cluster)
  expect_equal(drop1(fit, test = "Chisq")[c("g", "h"), "Df"], c(NA, 1))
  expect_output(print(drop1(update(fit, . ~ g), test = "Chisq")), "<none>")
  expect_equal(labels(terms(step(fit, k = 1000, trace = 0))), "g")
})

test_that("scores by moments tell apart the hours that a clock repeats", {
  hours <- .POSIXct(as.POSIXct("2024-10-27 00:00", "UTC") + 3600 * rep(0:1, 60), "Europe/Berlin")
  expect_equal(cholla_validate(fitted_with(value ~ 1), by = hours)$by$n, c(60, 60))
})

test_that("a standardized response keeps the fit's spread, and standardized coordinates need the fit's rows", {
  fit <- cholla(scale(value) ~ 1, rows, fixed = held[2:3], cluster = cluster)
  standardized <- transform(later, value = (value - mean(rows$value)) / sd(rows$value))
  by_hand <- cholla(value ~ 1, standardized, fixed = signif(fit$parameters, 10), cluster = cluster)
  expect_equal(predict(fit, rows, data = later)$mean, predict(by_hand, rows)$mean, tolerance = 1e-6)
  expect_error(likelihood_of(scale(value) ~ 1, later)(fit$parameters), "the spread was")
  fit <- fitted_with(value ~ 1, coords = ~ scale(x) + scale(y))
  expect_error(predict(fit, data = later), "depends on the other rows")
  expect_equal(predict(fit, data = rows)$mean, predict(fit)$mean)
})

test_that("a limit is not recycled, and parts of a map may be joined if no region spans them", {
  fit <- fitted_with(value ~ 1)
  expect_error(predict(fit, limit = c(0, 50)), "one number")
  parts <- lapply(split(rows, rows$kind), predict, object = fit, nsim = 20)
  joined <- do.call(rbind, parts)[120:1, ]
  expect_equal(cholla_regions(joined, rep(3:1, each = 40))[2, ], cholla_regions(parts$b, rep(2, 40)))
  expect_error(cholla_regions(joined, rep(1:2, each = 60)), "independent")
  expect_equal(cholla_regions(rbind(parts$a[1:9, ], parts$a[10:40, ]), rep(1, 40)), cholla_regions(parts$a, rep(1, 40)))
})

test_that("ignored spellings meet the labels of a table, of an own function, and of new sites alone", {
  named <- in_file(transform(rows, kind = c("Urban", "rural", "road")))
  sites <- transform(rows[1:3, ], kind = "Suburban")
  sizes <- c(urban = 1, suburban = 1, rural = 0, road = 0)
  towns <- c("urban", "suburban")
  is_town <- function(label) label %in% towns
  environment(is_town) <- list2env(list(towns = towns), parent = globalenv())
  right <- fitted_with(value ~ town, transform(rows, town = c(1, 0, 0)))
  for (formula in c(value ~ sizes[kind], value ~ I(kind %in% towns), value ~ is_town(kind))) {
    expect_equal(fitted_with(formula, named, reading = list(spelling = "ignore"))$loglik, right$loglik)
  }
  fit <- fitted_with(value ~ I(kind %in% towns), named, reading = list(spelling = "ignore"))
  expect_equal(predict(fit, sites)$mean, predict(right, transform(sites, town = 1))$mean)
})
