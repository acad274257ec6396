EVALUATIONS_IN_FLIGHT <- 32

#' The log-likelihood as a function
#'
#' For an optimizer or a sampler of your own. The mean's coefficients are profiled out.
#' Default finite differences work, since the cluster brings the answers at very near points into line.
#' Search on the logarithms of the parameters. The function also works in forked and socket workers.
#' A Hessian by differences works at the peak, as that of nlm does, with steps of over 1e-5 of each parameter.
#'
#' @inheritParams cholla
#' @return A function of the parameters, by name or in order (`c(variance, range, smoothness, nugget)` for the Matern
#'   covariance), or of a matrix or data
#'   frame with such a point in each row, which the cluster evaluates side by side. It returns `-Inf` outside the
#'   parameters' domain on this data, at an overflow or `NaN`, and where the matrix is numerically singular, so that a search backs away. With
#'   `strict = TRUE` it stops there instead, and says why. A finite log-likelihood that cannot be vouched for is always
#'   an error, of class `cholla_inaccurate`. With `gradient = TRUE` the result has an attribute `gradient`,
#'   with a row for each point; [cholla_objective()] hands that to [optim()].
#' @examplesIf nzchar(Sys.which(Sys.getenv("CHOLLA_BIN", "cholla")))
#' loglik <- cholla_likelihood(depth ~ 1, quakes[1:200, ], coords = ~ long + lat)
#' loglik(c(variance = 5e4, range = 500, smoothness = 1, nugget = 2000))
#'
#' profile <- function(logs) loglik(c(exp(logs[1:2]), 1, exp(logs[3])))
#' exp(optim(log(c(5e4, 500, 2000)), profile, control = list(fnscale = -1, reltol = 1e-4))$par)
#' @export
cholla_likelihood <- function(formula, data, coords = NULL, geographic = NULL, reml = FALSE,
                              precision = c("mixed", "double"), cluster = NULL, method = NULL,
                              covariance = "matern", crs = NULL, product = NULL, noise = NULL, replicate = NULL,
                              time = NULL, centre = NULL, effects = NULL, transform = NULL, missing = NULL, reading = NULL,
                              nugget_by = NULL, slopes = NULL, knots = NULL, scale = NULL, scale_centre = NULL) {
  method <- as_method(method)
  product <- as_product(product)
  precision <- match.arg(precision)
  # `reml` is off, as in `cholla()`, which says why and when to turn it on (journal/bugs/absorbed-field.md).
  split <- split_effects(formula, effects)
  marks <- choose_marks(covariance, time, replicate, noise, split$mark, nugget_by)
  covariance <- covariance_for(split$formula, covariance)
  spread <- choose_spread(scale, scale_centre)
  model <- new_model(split$formula, data, coords, geographic, reml, crs, marks, centre, cluster, reading_options(missing, reading), spread = spread)
  model$effects <- split$reserved
  model <- with_slopes(with_transform(model, transform), slopes, knots)
  if (is.null(cluster)) cluster <- default_cluster()
  covariance <- describe_covariance(cluster, covariance, transform, length(model[["nugget_levels"]]), length(model[["slopes"]]), spread_terms(model))
  series <- lend_series(cluster, model)
  # `strict` tells why a point has no likelihood. Off, since an error would end an optimizer's run; turn it on
  # to debug. Nothing was measured. See journal/decisions/clients.md. `gradient` saves finite differences. Off, since it
  # added 65% to 130% to the time; turn it on for an optimizer that can use it. See journal/decisions/gradient.md.
  function(parameters, strict = FALSE, gradient = FALSE) {
    covariance <- with_effects(covariance, has_effects(model) || "effect_variance" %in% c(names(parameters), colnames(parameters)))
    points <- as_points(parameters, covariance)
    for (row in seq_len(nrow(points))) transfer_estimates(cluster, points[row, ], model, covariance$name)
    if (strict && !all(is.finite(points))) invalid("the parameters must be finite")
    inside <- which(strict | in_domain(points, covariance))
    requests <- lapply(inside, function(row) {
      c(mark_fields(model), list(
        covariance = covariance$name, parameters = as.list(points[row, ]), mean = model[["mean"]],
        precision = precision, method = method, product = product, gradient = gradient
      ))
    })
    value <- function(evaluation) {
      error <- evaluation[["error"]]
      has_none <- identical(error$code, "not_positive_definite") || isTRUE(error$outside_domain)
      if (has_none && !strict) -Inf else naming_own_rows(model, stop_if_failed(evaluation))$loglik
    }
    run <- function() run_series(cluster, series$path, requests, EVALUATIONS_IN_FLIGHT)
    # A copy of this function, in a file or in another process, may outlive the original and its loan.
    evaluations <- tryCatch(run(), cholla_not_found = function(...) {
      series <<- lend_again(cluster, model, series)
      run()
    })
    said <- unique(unlist(lapply(evaluations, function(it) it[["report"]][["warning"]])))
    for (message in said) warning(warningCondition(message, class = "cholla_warning"))
    values <- replace(rep(-Inf, nrow(points)), inside, vapply(evaluations, value, 0))
    if (!gradient) return(values)
    slopes <- array(0, dim(points), dimnames(points))
    for (nth in which(is.finite(values[inside]))) slopes[inside[nth], ] <- unlist(evaluations[[nth]][["gradient"]])
    structure(values, gradient = slopes)
  }
}
