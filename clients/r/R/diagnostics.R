VARIOGRAM_SITES <- 2000

#' Fitted values, residuals, plots and simulations of a spatial model
#'
#' As for `nlme::gls()`, the fitted values are by default the mean alone, so the residuals hold the field and the noise.
#' Under a `transform` they are in the value's units, and the linear mean becomes the median.
#'
#' `simulate()` draws new responses from the fitted model, at the data's sites. It runs on this machine, and needs the
#' `cholla` program. Up to 1,000 sites a draw is exact. Each further site is drawn given its 47 nearest among those before
#' it, in a random order.
#'
#' @param object,x A fit from [cholla()].
#' @param type `"mean"` for the linear mean alone, or `"kriged"` for the mean and the field, which asks the cluster.
#' @param which Any of: 1, a map of the data; 2, a map of the residuals; 3, their semivariogram on up to 2,000 sites, with the
#'   model's if its covariance is the Matern. Under a `transform`, these residuals are on its scale.
#' @param nsim How many draws.
#' @param seed For [set.seed()]; R's generator is then left as it was.
#' @param ... For `plot()`, passed to [plot()]. Otherwise not used, and a warning says so.
#' @return A vector with a number for each row of the data. `simulate()` returns a data frame with a column for each draw.
#' @importFrom stats fitted
#' @export
fitted.cholla <- function(object, type = c("mean", "kriged"), ...) {
  chkDots(...)
  stats::napredict(object$na.action, fitted_rows(object, match.arg(type)))
}

#' @rdname fitted.cholla
#' @importFrom stats residuals
#' @export
residuals.cholla <- function(object, type = c("mean", "kriged"), ...) {
  chkDots(...)
  stats::naresid(object$na.action, response_of(object) - fitted_rows(object, match.arg(type)))
}

response_of <- function(fit) c(stats::model.response(fit$spatial$frame))

fitted_rows <- function(fit, type = "mean") {
  values <- if (type == "kriged") stats::predict(fit)$mean else to_value(fit, linear_mean(fit))
  stats::setNames(values, rownames(fit$spatial$frame))
}

linear_mean <- function(fit) c(stats::model.matrix(fit) %*% fit$coefficients + offset_of(fit$spatial$frame))

#' @rdname fitted.cholla
#' @importFrom stats simulate
#' @export
simulate.cholla <- function(object, nsim = 1, seed = NULL, ...) {
  chkDots(...)
  if (!exists(".Random.seed", globalenv())) stats::runif(1)
  state <- get(".Random.seed", globalenv())
  if (!is.null(seed)) {
    on.exit(assign(".Random.seed", state, globalenv()))
    set.seed(seed)
  }
  file <- tempfile(fileext = ".csv")
  on.exit(unlink(file), add = TRUE)
  plain <- with_plain_spread(object)
  model <- unstacked(plain$spatial)
  rows <- do.call(paste, c(unname(lapply(model$columns, exact)), sep = ","))
  writeLines(c(header_of(model), rows), file, useBytes = TRUE)
  flags <- c(
    like = file, missing = "none", dates = "none", draws = sprintf("%.0f", nsim), seed = sample.int(.Machine$integer.max, 1), covariance = object$covariance,
    with = paste0(names(plain$parameters), "=", exact(plain$parameters), collapse = ","),
    value = model$values, vapply(mark_fields(model), function(it) paste(if (is.numeric(it)) exact(it) else it, collapse = ","), "")
  )
  draws <- with_output(c("simulate", paste0("--", chartr("_", "-", names(flags)), "=", flags)), utils::read.csv)
  draws <- as.data.frame(to_value(object, to_gaussian(object, as.matrix(draws)) + linear_mean(object)))
  dimnames(draws) <- list(rownames(object$spatial$frame), paste0("sim_", seq_len(nsim)))
  structure(with_warnings(draws, warnings_of(object)), seed = if (is.null(seed)) state else structure(seed, kind = as.list(RNGkind())))
}

#' @rdname fitted.cholla
#' @export
plot.cholla <- function(x, which = 1:3, ...) {
  if (!all(which %in% 1:3)) invalid("`which` must be among 1, 2 and 3")
  if (length(which) > prod(graphics::par("mfrow"))) {
    before <- graphics::par(mfrow = grDevices::n2mfrow(length(which)))
    on.exit(graphics::par(before))
  }
  model <- x$spatial
  residuals <- to_gaussian(x, response_of(x)) - linear_mean(x)
  if (1 %in% which) draw_map(model$sites, response_of(x), names(model$frame)[1], model$geographic, hcl.colors(64), ...)
  if (2 %in% which) draw_map(model$sites, residuals, "residual", model$geographic, hcl.colors(64, "Blue-Red"), ...)
  if (3 %in% which) draw_variogram(x, residuals / row_scales(x), ...)
  invisible(x)
}

# The sites, with distances in the unit of the range.
in_range_units <- function(fit) {
  if (!fit$spatial$geographic) return(fit$spatial$sites)
  turns <- fit$spatial$sites / 180
  6371 * cbind(cospi(turns[, 2]) * cospi(turns[, 1]), cospi(turns[, 2]) * sinpi(turns[, 1]), sinpi(turns[, 2]))
}

draw_variogram <- function(fit, residuals, ...) {
  rows <- unique(round(seq(1, length(residuals), length.out = VARIOGRAM_SITES)))
  sites <- in_range_units(fit)[rows, , drop = FALSE]
  distances <- c(stats::dist(sites))
  # The bins are narrower at short distances, where the curve bends.
  bins <- cut(distances, max(distances) / 2 * seq(0, 1, length.out = 21)^2, include.lowest = TRUE)
  lag <- tapply(distances, bins, mean)
  observed <- tapply(c(stats::dist(residuals[rows]))^2 / 2, bins, mean)
  along <- seq(0, max(distances) / 2, length.out = 400)[-1]
  expected <- if (fit$covariance == "matern") matern_variogram(along, as.list(fit$parameters))
  style <- list(
    xlab = paste("distance in", distance_unit(fit$spatial)), ylab = "semivariance of the residuals",
    ylim = range(0, observed, expected, finite = TRUE)
  )
  do.call(plot, c(list(c(lag), c(observed)), utils::modifyList(style, list(...))))
  if (!is.null(expected)) graphics::lines(along, expected)
}

matern_variogram <- function(distances, parameters) {
  u <- distances / parameters$range
  nu <- parameters$smoothness
  parameters$nugget + parameters$variance * (1 - 2^(1 - nu) / gamma(nu) * u^nu * besselK(u, nu))
}
