#' Fit a spatial model by exact maximum likelihood
#'
#' The response is a linear mean, plus a Gaussian field plus independent noise. At distance `d`, with `u = d / range`
#' and `nu = smoothness`, the default (Matern) covariance of the field is
#' `variance * 2^(1 - nu) / gamma(nu) * u^nu * besselK(u, nu)`. The noise has variance `nugget`.
#'
#' The cluster runs the search. An interrupt cancels it.
#'
#' @param formula The response and its mean, as for [lm()]. `value ~ 0` has a mean of zero.
#' @param data A data frame, `sf` points, a terra raster, or a path for [cholla_read()]. Rows with missing values are
#'   treated as `getOption("na.action")` says, and a message counts them.
#' @param crs The coordinate system of `coords`, such as `"EPSG:25832"`. Maps are written with it, and new sites in
#'   another are projected into it. Points and rasters bring their own.
#' @param coords A one-sided formula of two or three coordinates. By default the geometry, `~ lon + lat`, `~ x + y`, or
#'   `~ x + y + z` if `data` is the path of a file that has a column `z` with no other role.
#'   To meet points or rasters under other names, give their roles: `c(east = "Rechts", north = "Hoch")`, and any `up`.
#' @param geographic Whether the coordinates are longitude and latitude in degrees, in which case distances are chords
#'   in km. By default, they are if the second is named `lat` or `latitude`.
#' @param reml Use the restricted likelihood.
#' @param fixed,start Parameters to hold, or to start from, as in `c(smoothness = 0.5)`.
#' @param standard_errors Also find standard errors for the covariance parameters.
#' @param information What those are from. `"observed"` takes two more evaluations for each parameter.
#' @param intervals,level Parameters to find profile likelihood intervals for, by name, and their confidence level. The
#'   fit's `intervals` has a row for each, with `NA` for an end that was not found.
#' @param test A hypothesis to test by the likelihood ratio, as in `c(smoothness = 0.5)`. The fit's `test` is then an
#'   `htest`.
#' @param max_evaluations Give up after this many.
#' @param precision Both keep the log-likelihood to 1e-8. `"double"` is far slower, and serves as a reference.
#' @param method What to try first, `"cholesky"` or `"multiscale"`; by default the latter for a large dataset. Both keep
#'   the log-likelihood to 1e-8. `precision = "double"` always uses the whole Cholesky factor. Prediction takes the default.
#' @param product How the multiscale method's check multiplies by the covariance matrix, `"far_field"` or
#'   `"every_entry"`; by default the cheaper. The latter interpolates nothing, and takes time quadratic in the sites.
#' @param covariance The field's covariance, by a name that `cholla covariances` lists at the shell, or several
#'   as in `c("nested", "anisotropic")`.
#' @param noise A known error variance for each row, which is added to the nugget, as in `~ sd^2`.
#' @param replicate Rows that differ in this, as in `~ day` or `~ year + month`, are independent and share the parameters.
#' @param effects Rows that agree in this, as in `~ station`, share a random level of variance `effect_variance`.
#'   `(1 | station)` in the formula says the same. Unless it is given, or is `"none"`, a fit gives each site an effect where
#'   sites repeat in time.
#' @param nugget_by Each level of this, as in `~ kind`, has its own nugget. In rising order
#'   they are `nugget`, `nugget2` and so on. Two pollutants, as in `cbind(a, b) ~ 1`, have one each
#'   already. A row then needs only one of them, and new sites name one in the column `pollutant`.
#' @param slopes,knots Up to four of the mean's coefficients that vary smoothly over the map, as in `~ raster + cheap` or by their
#'   names, and the step between their knots, in the units of the range. Their variances are `slope_variance`,
#'   `slope_variance2` and so on. There may be 1,000 knots in all.
#' @param scale What the logarithm of the standard deviation is linear in, as in `~ splines::ns(lat, 5)`. Each term has a parameter
#'   `scale_TERM`. One may be `local(KM)`, the roughness of the values within about that distance.
#' @param scale_centre The terms' values where the variances are the parameters' own; by default their means, and 0 for
#'   `local`, which comes last.
#' @param time What a covariance in time, such as `"network"`, takes lags in; by default `~ time`. The date and the time of day may be two
#'   columns, as in `c("date", "hour")`. Dates are counted in days.
#' @param missing Cells that are gaps, such as `c(-999, 9999)`, or `"none"` if such usual codes are meant.
#' @param reading A list of what a file may leave open: its `encoding`, the order of its `dates`, its `decimal` mark, which
#'   `table` of several, what to make of labels that differ in `spelling`, and whether `padded` digits such as 06 are "numbers".
#'   A refusal says what to give.
#' @param centre For `"anisotropic"` on the sphere, the longitude and latitude at which east and north are taken; by
#'   default the mean direction of the sites.
#' @param transform `"log"` models `log(value + shift)`, and still predicts in the value's own units. A fit estimates the
#'   `shift` unless it is `fixed`. The variances, any `noise` and the coefficients are then on the log scale.
#' @param cluster See [cholla_connect()].
#' @param progress Show how the work advances.
#' @return An object of class `cholla`, with [methods][summary.cholla] and a [predict()][predict.cholla] method. It
#'   can be saved, and holds no token unless its formula's environment does.
#' @examplesIf nzchar(Sys.which(Sys.getenv("CHOLLA_BIN", "cholla")))
#' fit <- cholla(depth ~ mag, quakes[1:200, ], coords = ~ long + lat, fixed = c(smoothness = 1))
#' summary(fit)
#' plot(predict(fit, transform(cholla_grid(fit, 20), mag = 4.5)))
#' @export
cholla <- function(formula, data, coords = NULL, geographic = NULL, reml = FALSE, fixed = NULL, start = NULL,
                   standard_errors = TRUE, max_evaluations = NULL, precision = c("mixed", "double"),
                   cluster = NULL, progress = interactive(), method = NULL, covariance = "matern", crs = NULL,
                   information = c("expected", "observed"), intervals = NULL, level = 0.95, test = NULL,
                   product = NULL, noise = NULL, replicate = NULL, time = NULL, centre = NULL, effects = NULL, transform = NULL,
                   missing = NULL, reading = NULL, nugget_by = NULL, slopes = NULL, knots = NULL, scale = NULL, scale_centre = NULL) {
  # `reml` removes the bias from what the mean absorbs (plain tests rejected the truth in 31 to 33% with a
  # trend, before they were corrected). Off, since it cannot compare different means. Turn it on for a trend or
  # many terms. See journal/bugs/absorbed-field.md.
  split <- split_effects(formula, effects)
  marks <- choose_marks(covariance, time, replicate, noise, split$mark, nugget_by)
  covariance <- covariance_for(split$formula, covariance)
  spread <- choose_spread(scale, scale_centre)
  model <- new_model(split$formula, data, coords, geographic, reml, crs, marks, centre, cluster, reading_options(missing, reading), spread = spread)
  model$effects <- split$reserved
  model <- with_slopes(with_transform(model, transform), slopes, knots)
  if (is.null(cluster)) cluster <- default_cluster()
  # Whether the sites have effects is for the cluster to decide.
  covariance <- with_effects(describe_covariance(cluster, covariance, transform, length(model[["nugget_levels"]]), length(model[["slopes"]]), spread_terms(model)), TRUE)
  optimize <- list(
    covariance = covariance$name, mean = model[["mean"]],
    name = as_utf8(deparse1(stats::formula(model$terms))),
    fixed = some_parameters(fixed, covariance), start = some_parameters(start, covariance),
    standard_errors = standard_errors, max_evaluations = max_evaluations, precision = match.arg(precision),
    method = as_method(method), information = match.arg(information), intervals = I(as.character(intervals)),
    level = level, test = some_parameters(test, covariance), product = as_product(product)
  )
  transfer_estimates(cluster, c(optimize$fixed, optimize$test), model, covariance$name)
  # Only cholla_delete() ends it.
  loan <- new_loan()
  fit <- naming_own_rows(model, follow(cluster, start_fit(cluster, model, optimize, loan), progress))
  for (message in fit$warnings) warning(warningCondition(message, class = "cholla_warning"))
  model$centre <- unlist(fit[["centre"]])
  mean <- estimates(fit[["coefficients"]], model$labels)
  df <- c(fit$degrees_of_freedom, length(fit$parameters) - length(optimize$fixed) + length(mean$estimates))[1]
  remember_estimates(structure(class = "cholla", list(
    call = without_token(with_effects_apart(match.call(), split), cluster), terms = model$terms, na.action = model$na.action, spatial = model,
    domains = stats::setNames(covariance$parameters, covariance$names)[names(fit$parameters)],
    covariance = covariance$name, parameters = unlist(fit$parameters) + 0, coefficients = mean$estimates,
    vcov = list(mean = mean$covariance, covariance = estimates(fit$uncertainty)$covariance),
    information = fit[["information"]], intervals = interval_ends(fit[["intervals"]]), test = as_htest(fit[["test"]]),
    loglik = if (is.null(fit$loglik)) NA_real_ else fit$loglik, df = df, reml = reml, fixed = unlist(optimize$fixed), converged = fit$converged,
    surplus = fit[["surplus"]], evaluations = fit$evaluations, warnings = as.character(fit$warnings), id = fit$id, cluster = remember(cluster),
    notes = as.character(fit[["notes"]]), meaning = as_record(fit[["meaning"]]), had_random_term = split$had_term, loan = loan, memo = new.env(parent = emptyenv())
  )))
}

#' Remove a fit from its cluster
#'
#' The cluster forgets the fit and every evaluation of it, and its data unless something else wants that.
#' The object keeps its estimates, and can still predict.
#'
#' @param object A fit from [cholla()].
#' @param cluster The cluster that ran it, which must be given if the fit was saved in another session.
#' @return `object`, invisibly.
#' @export
cholla_delete <- function(object, cluster = NULL) {
  # Not the default cluster, where the same id may be another fit's.
  if (is.null(cluster)) cluster <- session$clusters[[object$cluster]]
  if (is.null(cluster)) invalid("give the cluster that ran this fit")
  request(cluster, "DELETE", paste0("/v1/fits/", object[["id"]]))
  if (!is.null(object[["loan"]])) end_loan(cluster, object$loan, TRUE)
  invisible(object)
}

as_method <- function(method) if (!is.null(method)) match.arg(method, c("cholesky", "multiscale"))

as_product <- function(product) if (!is.null(product)) match.arg(product, c("far_field", "every_entry"))

start_fit <- function(cluster, model, optimize, loan = NULL) {
  optimize$data <- list(meaning = meaning_of(model, optimize$covariance))
  request(cluster, "POST", "/v1/fits", list(dataset = upload(cluster, model, loan), optimize = c(optimize, mark_fields(model))))
}

# The cluster's answer when a fit is run again from its estimates, with these further options. It leaves nothing behind.
run_again <- function(fit, ..., mean = fit$spatial[["mean"]]) {
  free <- fit$parameters[setdiff(names(fit$parameters), names(fit$fixed))]
  optimize <- list(
    covariance = fit$covariance, mean = mean,
    fixed = if (length(fit$fixed)) as.list(fit$fixed), start = if (length(free)) as.list(free), ...
  )
  if (!"effect_variance" %in% names(fit$parameters)) fit$spatial$effects <- "none"
  cluster <- recall(fit$cluster)
  loan <- new_loan()
  begun <- ended <- NULL
  on.exit({
    # A fit that the cluster optimizes cannot be on loan.
    if (!is.null(begun)) exchange(cluster, "DELETE", paste0("/v1/fits/", begun$id), NULL, NULL, if (is.null(ended)) 1 else FIRST_ANSWER_SECONDS)
    end_loan(cluster, loan, !is.null(ended))
  })
  begun <- start_fit(cluster, fit$spatial, optimize, loan)
  ended <- follow(cluster, begun, interactive())
  ended
}

follow <- function(cluster, fit, progress) {
  path <- paste0("/v1/fits/", fit$id)
  on.exit({
    if (fit$state == "running") cancel(cluster, path)
    if (progress) message()
  })
  told <- awaited <- NULL
  while (fit$state == "running") {
    fit <- request(cluster, "GET", sprintf("%s?wait=2&ended=%.0f", path, fit$ended))
    if (progress) told <- tell_notice(fit$notice, told)
    if (progress && !is.null(fit$waiting_for) && !identical(fit$waiting_for, awaited)) {
      awaited <- fit$waiting_for
      message("\nwaiting for ", awaited)
    }
    if (progress) message(sprintf("\r%.0f evaluations, best %.3f ", fit$ended, fit$loglik), appendLF = FALSE)
  }
  if (fit$state == "cancelled") refuse("cancelled", paste("fit", fit$id, "was cancelled"))
  stop_if_failed(fit)
}

estimates <- function(json, labels = as.character(json$names)) {
  list(
    estimates = stats::setNames(as.double(json$estimates), labels),
    covariance = matrix(as.double(json$covariance), length(labels), length(labels), dimnames = list(labels, labels))
  )
}

interval_ends <- function(json) {
  if (!length(json)) return(NULL)
  row <- function(interval) c(lower = c(interval$lower, NA)[1], upper = c(interval$upper, NA)[1], level = interval$level)
  `rownames<-`(t(vapply(json, row, c(lower = 0, upper = 0, level = 0))), vapply(json, `[[`, "", "name"))
}

as_htest <- function(json) {
  if (is.null(json)) return(NULL)
  structure(class = "htest", list(
    method = paste(c("Likelihood-ratio test", remarks(isTRUE(json$mixture), isTRUE(json$conservative))), collapse = "; "),
    data.name = hypothesis_name(unlist(json$hypothesis)),
    statistic = c(Chisq = json$statistic), parameter = c(df = json$degrees_of_freedom), p.value = json$p_value,
    estimate = unlist(json$parameters)
  ))
}

hypothesis_name <- function(values) toString(paste(names(values), "=", values))

# A fit names its cluster rather than holding it, so that saveRDS() writes no token.
remember <- function(cluster) {
  if (is.null(cluster$name)) cluster$name <- new_key()
  session$clusters[[cluster$name]] <- cluster
  cluster$name
}

# Likewise its call, into which do.call() and Map() put the cluster itself. update() still finds that.
without_token <- function(called, cluster) {
  if (is.null(called[["cluster"]]) || is.name(called[["cluster"]])) return(called)
  called$cluster <- as.call(list(call(":::", quote(cholla), quote(recall)), remember(cluster)))
  called
}

recall <- function(name) {
  cluster <- session$clusters[[name]]
  if (is.null(cluster) || has_stopped(cluster)) default_cluster() else cluster
}
