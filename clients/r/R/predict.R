PREDICTIONS_IN_FLIGHT <- 8
SITES_A_PREDICTION <- 4096

#' Kriging and maps
#'
#' `predict()` gives the mean and variance of the field at new sites, `cholla_grid()` makes such sites, and `plot()`
#' maps a prediction: as an image for a grid, and otherwise as points.
#'
#' @param object,fit A fit from [cholla()].
#' @param newdata A data frame with the coordinates and the covariates. A row with a missing value is predicted as `NA`.
#' @param precision `"double"` has far smaller numerical errors, and takes longer.
#' @param cluster By default the fit's own, if this session still has it.
#' @param progress Show a progress bar.
#' @param size The number of grid lines, or one number for each of the first two coordinates.
#' @param bounds `c(x0, x1, y0, y1)`; by default, those of the data.
#' @param x A prediction.
#' @param what The mean or its standard deviation.
#' @param col The colours, from low to high.
#' @param ... For `plot()`, passed to [image()] or [plot()].
#' @return `predict()` returns a data frame of the coordinates, `mean` and `variance`, whose attribute `error_bound`
#'   bounds their absolute numerical errors. The variance includes the coefficients' uncertainty; add the nugget for
#'   that of a new measurement.
#' @importFrom stats predict
#' @importFrom grDevices hcl.colors
#' @export
predict.cholla <- function(object, newdata, precision = c("mixed", "double"), cluster = NULL,
                           progress = interactive(), ...) {
  if (missing(newdata)) invalid("give the sites in `newdata`; cholla_grid() makes a grid")
  precision <- match.arg(precision)
  model <- object$spatial
  terms <- stats::delete.response(model$terms)
  frame <- stats::model.frame(terms, as.data.frame(newdata), na.action = stats::na.pass, xlev = model$xlevels)
  stats::.checkMFClasses(attr(terms, "dataClasses"), frame)
  sites <- site_matrix(model$coords, as.data.frame(newdata))
  columns <- cluster_columns(model, sites, stats::model.matrix(terms, frame, contrasts.arg = model$contrasts))
  complete <- which(Reduce(`&`, lapply(columns, is.finite)))
  if (!length(complete)) invalid("`newdata` has no complete row")
  requests <- lapply(unname(split(complete, (seq_along(complete) - 1) %/% SITES_A_PREDICTION)), function(rows) {
    list(
      covariance = object[["covariance"]], parameters = as.list(object$parameters), mean = model[["mean"]],
      precision = precision, predict = lapply(columns, function(column) I(column[rows]))
    )
  })
  if (is.null(cluster)) cluster <- recall(object$cluster)
  series <- open_series(cluster, upload(cluster, model))
  evaluations <- lapply(run_series(cluster, series, requests, PREDICTIONS_IN_FLIGHT, progress), stop_if_failed)
  gather <- function(name) unlist(lapply(evaluations, function(evaluation) evaluation$prediction[[name]]))
  by_row <- function(name) replace(rep(NA_real_, nrow(sites)), complete, gather(name))
  structure(
    data.frame(sites, mean = by_row("mean") + offset_of(frame), variance = by_row("variance"), check.names = FALSE),
    error_bound = c(mean = max(gather("mean_error_bound")), variance = max(gather("variance_error_bound"))),
    geographic = model$geographic, class = c("cholla_prediction", "data.frame")
  )
}

#' @rdname predict.cholla
#' @export
cholla_grid <- function(fit, size = 100, bounds = NULL) {
  sites <- fit$spatial$sites
  if (is.null(bounds)) bounds <- c(range(sites[, 1]), range(sites[, 2]))
  size <- rep_len(size, 2)
  axes <- list(seq(bounds[1], bounds[2], length.out = size[1]), seq(bounds[3], bounds[4], length.out = size[2]))
  expand.grid(stats::setNames(axes, colnames(sites)[1:2]), KEEP.OUT.ATTRS = FALSE)
}

#' @rdname predict.cholla
#' @export
plot.cholla_prediction <- function(x, what = c("mean", "sd"), col = hcl.colors(64), ...) {
  what <- match.arg(what)
  values <- if (what == "mean") x$mean else sqrt(x$variance)
  east <- sort(unique(x[[1]]))
  north <- sort(unique(x[[2]]))
  aspect <- if (isTRUE(attr(x, "geographic"))) 1 / max(cospi(mean(range(north)) / 180), 0.1) else 1
  style <- utils::modifyList(list(xlab = names(x)[1], ylab = names(x)[2], asp = aspect), list(...))
  limits <- range(values, na.rm = TRUE)
  shade <- function(value) col[findInterval(value, seq(limits[1], limits[2], length.out = length(col) + 1), all.inside = TRUE)]
  if (min(length(east), length(north)) > 1 && as.double(length(east)) * length(north) == nrow(x)) {
    surface <- matrix(NA_real_, length(east), length(north))
    surface[cbind(match(x[[1]], east), match(x[[2]], north))] <- values
    do.call(graphics::image, c(list(east, north, surface, col = col), style))
  } else {
    do.call(plot, c(list(x[[1]], x[[2]], col = shade(values), pch = 16), style))
  }
  levels <- rev(pretty(limits))
  levels <- levels[levels >= limits[1] & levels <= limits[2]]
  if (length(levels)) graphics::legend("topright", format(levels), fill = shade(levels), title = what, bg = "white")
  invisible(x)
}
