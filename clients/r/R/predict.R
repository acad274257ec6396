# A request may list this many sites, and this many numbers.
LISTED_SITES <- 4096
LISTED_NUMBERS <- 27 * 4096
# What a prediction has of the normal distribution of log(value + shift), under a transform.
LOG_COLUMNS <- c("log_mean", "log_variance")

#' Kriging and maps
#'
#' `predict()` gives the mean and variance of the field at new sites, `cholla_grid()` makes such sites, and `plot()`
#' maps a prediction: as an image for a grid, and otherwise as points.
#'
#' @param object,fit A fit from [cholla()].
#' @param newdata The coordinates and the covariates: a data frame, `sf` points, a terra raster, or a path for
#'   [cholla_read()]. A row with a missing value is predicted as `NA`. By default, the rows that were fitted.
#' @param interval Adds the columns `lwr` and `upr`: for the field (`"confidence"`), or for a new measurement, which has the
#'   nugget too (`"prediction"`). The covariance's parameters are taken as known.
#' @param level The interval's probability.
#' @param se.fit Adds the column `se.fit`, the root of `variance`.
#' @param precision `"double"` has far smaller numerical errors at up to 4,096 sites, and takes longer.
#' @param cluster By default the fit's own, if this session still has it.
#' @param progress Show a progress bar.
#' @param nsim Adds the columns `draw1`, `draw2` and so on: joint draws of the field, given the data. They follow [set.seed()].
#' @param limit Adds the column `exceedance`, the chance that the field is above this.
#' @param scale After a formula such as `log(value) ~ 1`, a `limit` must be on that scale, and `"formula"` must say so.
#' @param missing,reading How to read `newdata`, as for [cholla()]; by default, as the data was read.
#' @param data Other measurements to predict from, with the fit's formula and covariance parameters: the next hour's, say. The
#'   mean's coefficients are estimated afresh, but a scale and slopes keep the fit's terms. A large map is far cheaper if only the values differ from an earlier one's.
#' @param size The number of grid lines, or one number for each of the first two coordinates.
#' @param bounds `c(x0, x1, y0, y1)`; by default, those of the data.
#' @param x A prediction.
#' @param what The mean or its standard deviation.
#' @param col The colours, from low to high.
#' @param ... For `plot()`, passed to [image()] or [plot()]. Otherwise not used, and a warning says so.
#' @return `predict()` returns a data frame of the coordinates, any `time` and `replicate`, `mean` and `variance`, whose attribute `error_bound`
#'   bounds their absolute numerical errors. The variance includes the coefficients' uncertainty; add the nugget for
#'   that of a new measurement. For points it returns points, and for a raster a raster. [cholla_write()] writes GeoTIFF and NetCDF.
#'   Under `transform = "log"` all is in the value's own units, but for the further columns `log_mean` and `log_variance`. The
#'   nugget then adds to the latter. The attribute `scale` is `"value"`, or else the formula's response, such as `log(value)`.
#'   The attribute `warnings` says if the fit has not converged.
#' @importFrom stats predict
#' @importFrom grDevices hcl.colors
#' @export
predict.cholla <- function(object, newdata, interval = c("none", "confidence", "prediction"), level = 0.95,
                           se.fit = FALSE, precision = c("mixed", "double"), cluster = NULL,
                           progress = interactive(), nsim = 0, limit = NULL, scale = NULL, missing = NULL,
                           reading = NULL, data = NULL, ...) {
  chkDots(...)
  interval <- match.arg(interval)
  if (interval == "none" && !missing(level)) warning("`level` has no effect without `interval`", call. = FALSE)
  tail_quantiles(level)
  if (is.null(cluster)) cluster <- recall(object$cluster)
  if (!is.null(data)) object <- with_other_data(object, data, cluster)
  model <- object$spatial
  if (!is.null(limit)) check_scale(scale_of(model$terms), scale, "a limit in the value's units would give a wrong chance")
  use_reader(cluster, utils::modifyList(as.list(model[["reading"]]), reading_options(missing, reading)))
  source <- if (!missing(newdata)) new_source(model, newdata)
  new <- if (is.null(source)) fitted_sites(model) else new_sites(model, source)
  check_limit(limit, nrow(new$sites))
  draws <- if (nsim > 0) list(draws = nsim, seed = sample.int(.Machine$integer.max, 1))
  ends <- if (interval != "none") list(interval = c(confidence = "field", prediction = "measurement")[[interval]], level = level)
  found <- krige(object, new$columns, c(list(precision = match.arg(precision)), draws, ends), cluster, progress)
  columns <- data.frame(mean = found$mean + new$offset, variance = found$variance)
  if (se.fit) columns$se.fit <- sqrt(columns$variance)
  if (interval != "none") columns[c("lwr", "upr")] <- found[c("lower", "upper")] + new$offset
  logs <- found[names(found) %in% LOG_COLUMNS]
  # The cluster knows of no offset, so it cannot be given the limit.
  normal <- if (length(logs)) logs else columns
  if (!is.null(limit)) columns$exceedance <- stats::pnorm(to_gaussian(object, limit), normal[[1]], sqrt(normal[[2]]), lower.tail = FALSE)
  columns[names(logs)] <- logs
  columns$scale <- found[["scale"]]
  if (nsim > 0) columns <- cbind(columns, signed(found[startsWith(names(found), "draw")] + new$offset))
  prediction <- if (is.null(source[["sites"]])) {
    table <- data.frame(with_marks(new$sites, new[["marks"]]), columns, check.names = FALSE)
    structure(table, geographic = model$geographic, crs = model[["crs"]], east_and_north = east_and_north(model), class = c("cholla_prediction", "cholla_marked", "data.frame"))
  } else {
    like_source(source, columns, new[["marks"]], object$spatial)
  }
  attr(prediction, "scale") <- scale_of(model$terms)
  attr(prediction, "withholds_period_errors") <- attr(found, "withholds_period_errors")
  attr(prediction, "error_bound") <- attr(found, "error_bound")
  attr(prediction, "transform") <- model[["transform"]]
  attr(prediction, "drawn_by") <- if (nsim > 0) sprintf("%d %a", draws$seed, sum(columns$draw1, na.rm = TRUE))
  with_warnings(prediction, warnings_of(object, cluster))
}

# The fit with a model of other `data`, in which its parameters must mean the same.
with_other_data <- function(fit, data, cluster) {
  old <- fit$spatial
  use_reader(cluster, old[["reading"]])
  marks <- old[["marks"]][names(old[["marks"]]) != "pollutant"]
  is_geometry <- identical(old[["origin"]], "geometry")
  as_fitted <- function(formula) with_constants(formula, old[["constants"]])
  spread <- old[["spread"]]
  if (length(spread)) spread$terms <- as_fitted(spread$terms)
  model <- new_model(
    as_fitted(users_formula(old)), data, if (!is_geometry) as_fitted(old$coords), old$geographic, fit$reml, if (!is_geometry && !identical(old[["crs"]], "EPSG:4326")) old[["crs"]],
    lapply(marks, as_fitted), old[["centre"]], cluster, old[["reading"]], old, spread
  )
  model <- with_slopes(with_transform(model, old[["transform"]]), old[["slopes"]], old[["knots"]])
  # The levels are matched below, and the caller warns of a fit that has not converged.
  to <- meaning_of(replace(model, "nugget_levels", list(NULL)), fit[["covariance"]])
  transfer(cluster, replace(record_of(fit), "converged", TRUE), names(fit$parameters), to)
  # New sites are placed as they were for the fit.
  placing <- function(it) list(colnames(it$sites), it[["metres"]], it[["site_units"]], is.null(it[["crs"]]))
  if (!identical(placing(model), placing(old)) || !identical(model[["crs"]], old[["crs"]]) && as_crs(model$crs) != as_crs(old$crs)) {
    invalid("`data` must have the coordinates, the coordinate system and the units that the fit's had")
  }
  for (name in c("effects", "is_east_first")) model[[name]] <- old[[name]]
  if (length(old[["nugget_levels"]])) {
    # These rows may lack some levels, so each is sent as the number of its nugget in the fit.
    places <- match_labels(model$nugget_levels, old$nugget_levels)
    if (anyNA(places)) invalid("`data` may have only the levels of `nugget_by` that the fit's had, not ", model$nugget_levels[is.na(places)][1])
    model$columns[[MARKS[["nugget_by"]]]] <- places[model$columns[[MARKS[["nugget_by"]]]]]
    model$nugget_levels <- old$nugget_levels
  }
  fit$spatial <- model
  fit
}

# A data frame loses its attributes when columns are chosen, as they are by subset().
#' @export
`[.cholla_prediction` <- function(x, ...) {
  part <- NextMethod()
  if (is.data.frame(part)) for (name in c("geographic", "crs", "east_and_north")) attr(part, name) <- attr(x, name)
  marked_like(part, x)
}

with_marks <- function(table, marks) if (length(marks)) data.frame(table, marks, check.names = FALSE) else table

fitted_sites <- function(model) {
  list(sites = model$sites, marks = model[["shown_marks"]], columns = model$columns[names(model$columns) != "value"], offset = offset_of(model$frame))
}

new_source <- function(model, newdata) {
  as_source(newdata, c(names_sought(list(model$coords)), names(model[["learnt"]]), names_of_scale(model)), function(header) {
    others <- wanted_of_new_sites(header, uses_at_new_sites(for_new_sites(model, names(header))), model[["learnt"]])
    foreseen(header, c(wanted_of_data(uses_of_terms(model$coords, header, "coordinate")), others), of_new_sites = TRUE)
  })
}

new_sites <- function(model, source) {
  tryCatch(as_new_sites(model, source), cholla_invalid_input = function(refusal) {
    found <- whatever_the_zeros(model, function(widths) as_new_sites(model, source, widths))
    if (is.null(found)) stop(refusal) else found
  })
}

# The codes that have `widths` are read as numbers, and get zeros up to those.
as_new_sites <- function(model, source, widths = NULL) {
  if (length(model[["tied"]])) refuse_tied(model$tied[1])
  model <- for_new_sites(model, names(source$frame))
  check_layers(source, c(names(uses_at_new_sites(model)), names_of_scale(model)))
  constants <- model[["constants"]]
  model[c("terms", "coords")] <- lapply(model[c("terms", "coords")], with_constants, constants)
  model$marks <- lapply(model[["marks"]], with_constants, constants)
  source$frame[intersect(names(constants), names(source$frame))] <- NULL
  for (name in intersect(names(model[["site_units"]]), names(source$frame))) {
    if (is.object(source$frame[[name]]) && !is.character(source$frame[[name]])) source$frame[[name]] <- in_units_of(model$site_units[[name]], source$frame[[name]], name)
  }
  data <- source$frame
  sites <- locate_new_sites(model, source)
  # A trend in the coordinates is a trend in the model's own coordinates. Any other `x` or `y` of the data may be in any system.
  others <- if (!model$geographic) c(names(model[["learnt"]]), names_of_scale(model))
  for (name in union(model$added, setdiff(colnames(sites), c(names(data), others)))) data[[name]] <- sites[, name]
  given <- data
  data <- read_as_fitted(model, data, uses_at_new_sites(model), widths)
  terms <- stats::delete.response(model$terms)
  # A fit of an earlier version has no meetings of its own, and needs them only for its dates.
  if (any(vapply(learnt_of(model), is_read_dates, NA))) terms <- with_meetings(terms)
  # An earlier version may have judged these otherwise, and a function may have been masked since.
  placeholders <- sapply(setdiff(all.vars(model$coords), names(constants)), function(name) NA, simplify = FALSE)
  for (it in c(stats::terms(model$coords, data = data), at_new_sites(model$marks))) lapply(tied_variables(it, c(data, placeholders)), refuse_tied)
  if (is.null(model[["learnt"]])) check_earlier_terms(terms, data, learnt_of(model))
  frame <- frame_as_fitted(model, terms, model$xlevels, data)
  design <- design_of(terms, frame, model[["pair"]], model$contrasts)
  marks <- read_marks(at_new_sites(model[["marks"]]), data, model[["dated"]], model[["zone"]])
  if (isTRUE(model[["dated"]] != has_dates(marks))) {
    kind <- if (model$dated) "dates" else "numbers"
    invalid("the data's times are ", kind, ", so the new sites need ", kind, " too")
  }
  marked <- mark_matrix(marks, model$replicates, model[["groups"]], union(model[["pair"]]$labels, model$xlevels[["pollutant"]]))
  spread <- model[["spread"]]
  scale_on <- fitted_scale_frames(model_of_scale(model), given, widths)
  of_scale <- if (!is.null(scale_on)) spread_matrix(spread, scale_on(seq_len(nrow(given))))
  columns <- with_spread_columns(cluster_columns(model, sites, marked, design), spread, of_scale)
  list(sites = sites, marks = marks[names(marks) != "effects"], columns = columns, offset = offset_of(frame))
}

# A fit that an earlier version saved knows only its model frame and its replicates.
learnt_by_earlier_version <- function(model) {
  learnt <- learn_columns(model$frame, uses_at_new_sites(model))
  replicate <- model[["marks"]][["replicate"]][[2]]
  if (is.name(replicate) && is.character(model$replicates)) learnt[[as.character(replicate)]] <- model$replicates
  learnt
}

# Nor does it know the columns within its expressions. So these must not need a factor's codes.
check_earlier_terms <- function(terms, data, learnt) {
  for (name in setdiff(intersect(all.vars(terms), names(Filter(is.factor, data))), names(learnt))) {
    column <- data[[name]]
    recoded <- factor(column, c("(another level)", rev(levels(column))), exclude = if (!anyNA(levels(column))) NA)
    evaluate <- function(rows) refusing(suppressWarnings(stats::model.frame(terms, rows, na.action = stats::na.pass)))
    if (!all(mapply(are_equal, evaluate(data), evaluate(`[[<-`(data, name, value = recoded))))) {
      invalid("an earlier version saved this fit without the levels of `", name, "`, whose order its formula needs; fit it again")
    }
  }
}

# In the model's coordinate system.
locate_new_sites <- function(model, source) {
  names <- all.vars(model$coords)
  missing <- setdiff(names, names(source$frame))
  # A name that is no column, and has no number for each row, is a constant.
  missing <- Filter(function(name) name %in% colnames(model$sites) || length(get0(name, environment(model$coords))) != 1, missing)
  # Coordinates that are worked out from columns are no geometry's.
  origin <- if (all(colnames(model$sites) %in% names)) c(model[["origin"]], "table")[1] else "instead"
  # Axes that have no system may merely count the cells.
  if (model$geographic && origin != "instead" && !is.null(degrees <- degrees_beside(source))) return(`colnames<-`(degrees, colnames(model$sites)))
  if (model$geographic && origin != "instead") refuse_counts(source)
  can_project <- !is.null(model[["crs"]]) && !is.null(source[["crs"]])
  is_geometry <- !is.null(source[["sites"]]) && switch(origin,
    geometry = TRUE, table = can_project || any(names[1:2] %in% missing), instead = can_project && length(missing) > 0
  )
  if (!is_geometry) {
    if (length(missing)) invalid("the model's sites are the columns ", toString(names), ", so the new sites need them too")
    refuse_mixed_units(source$frame, colnames(model$sites), model[["crs"]])
    return(site_matrix(model$coords, source$frame))
  }
  require_roles(colnames(model$sites), east_and_north(model))
  sites <- project(source, model)
  if (origin != "geometry" && !isTRUE(model[["is_east_first"]])) refuse_mirrored(model$sites, sites)
  if (ncol(model$sites) == 3) cbind(sites, third_coordinate(model, source, origin == "geometry" || "z" %in% missing)) else sites
}

third_coordinate <- function(model, source, may_be_height) {
  # The points' Z stands only for a coordinate that is called z.
  if (!is.null(source[["heights"]]) && colnames(model$sites)[3] == "z" && may_be_height) {
    if (!is.null(model[["crs"]]) && !is.null(source[["crs"]]) && as_crs(source$crs) != as_crs(model$crs)) {
      lengths <- c(axis_lengths(source$crs), axis_lengths(model$crs))
      if (length(lengths) > 4 || varies(lengths)) invalid("the new points' Z may have another unit or origin; give them in the model's coordinate system")
    }
    return(cbind(z = source$heights))
  }
  third <- stats::reformulate(labels(stats::terms(model$coords))[3], env = environment(model$coords))
  if (!all(all.vars(third) %in% names(source$frame))) invalid("the new sites need the column ", colnames(model$sites)[3])
  refuse_mixed_units(source$frame, colnames(model$sites)[3], model[["crs"]])
  site_matrix(third, source$frame)
}

krige <- function(fit, columns, options, cluster, progress) {
  rows <- length(columns[[1]])
  complete <- which(Reduce(`&`, lapply(columns, is.finite)))
  if (!length(complete)) invalid("`newdata` has no complete row")
  count_gaps(rows - length(complete), rows, "predicted as NA")
  if (is.null(cluster)) cluster <- recall(fit$cluster)
  found <- run_kriging(fit, fit$spatial, lapply(columns, `[`, complete), options, cluster, progress)
  structure(found[match(seq_len(rows), complete), ], row.names = seq_len(rows), error_bound = attr(found, "error_bound"),
            withholds_period_errors = attr(found, "withholds_period_errors"))
}

most_listed <- function(sites) min(LISTED_SITES, LISTED_NUMBERS %/% max(1, length(sites)))

# Only listed sites can be kriged in double-double. So a map that is refused in double is tried again in parts.
run_kriging <- function(fit, data, sites, options, cluster, progress) {
  run <- function(sites) krige_at_once(fit, data, sites, options, cluster, progress)
  rows <- seq_along(sites[[1]])
  if (length(rows) <= most_listed(sites) || !is.null(options[["draws"]])) return(run(sites))
  in_parts <- function(...) {
    parts <- lapply(unname(split(rows, (rows - 1) %/% most_listed(sites))), function(part) run(lapply(sites, `[`, part)))
    structure(do.call(rbind, parts), error_bound = do.call(pmax, lapply(parts, attr, "error_bound")))
  }
  tryCatch(run(sites), cholla_inaccurate = in_parts, cholla_not_positive_definite = in_parts)
}

# One evaluation on the columns of `data`, with its mean. It predicts at the `sites`, or without them leaves out each row in turn.
krige_at_once <- function(fit, data, sites, options, cluster, progress) {
  loan <- new_loan()
  rows <- NULL
  on.exit(end_loan(cluster, loan, !is.null(rows)))
  places <- if (is.null(sites)) {
    list(leave_one_out = is.null(options[["leave_sites_out"]]))
  } else if (length(sites[[1]]) <= most_listed(sites)) {
    list(predict = lapply(sites, I))
  } else {
    # A dataset must have values, though those of new sites are never read.
    list(predict_at = upload(cluster, list(columns = replace(sites, "value", 0)), loan))
  }
  point <- list(covariance = fit[["covariance"]], parameters = as.list(fit$parameters), mean = data[["mean"]])
  series <- open_series(cluster, upload(cluster, data, loan), loan)
  asked <- c(mark_fields(fit$spatial), point, options, places, map_only = TRUE)
  found <- naming_own_rows(data, stop_if_failed(run_series(cluster, series, list(asked), 1, progress)[[1]]))$prediction
  for (message in found[["warnings"]]) warning(warningCondition(message, class = "cholla_warning"))
  rows <- if (is.null(found[["file"]])) {
    data.frame(found[names(found) %in% c("mean", "variance", "lower", "upper", LOG_COLUMNS, "scale")])
  } else {
    from_csv(download(cluster, found$file))
  }
  structure(rows, error_bound = c(mean = found$mean_error_bound, variance = found$variance_error_bound),
            sites_repeat = found[["sites_repeat"]], withholds_period_errors = found[["withholds_period_errors"]])
}

#' @rdname predict.cholla
#' @export
cholla_grid <- function(fit, size = 100, bounds = NULL) {
  sites <- fit$spatial$sites
  if (fit$spatial$geographic) sites[, 1] <- contiguous_longitudes(sites)
  if (is.null(bounds)) bounds <- c(range(sites[, 1]), range(sites[, 2]))
  if (fit$spatial$geographic) bounds[1:2] <- eastwards(bounds[1], bounds[2])
  size <- rep_len(size, 2)
  axes <- list(seq(bounds[1], bounds[2], length.out = size[1]), seq(bounds[3], bounds[4], length.out = size[2]))
  expand.grid(stats::setNames(axes, colnames(sites)[1:2]), KEEP.OUT.ATTRS = FALSE)
}

#' @rdname predict.cholla
#' @export
plot.cholla_prediction <- function(x, what = c("mean", "sd"), col = hcl.colors(64), ...) {
  what <- match.arg(what)
  if (length(layer_rows(x)) > 1 && anyDuplicated(stats::na.omit(as.data.frame(x)[1:2]))) {
    invalid("one map would hide all layers but the last; plot some of the rows, or cholla_raster() of them all")
  }
  values <- if (what == "mean") x$mean else sqrt(x$variance)
  draw_map(as.matrix(as.data.frame(x)[1:2]), values, what, isTRUE(attr(x, "geographic")), col, ...)
  invisible(x)
}

draw_map <- function(sites, values, title, geographic, colours, ...) {
  if (geographic) sites[, 1] <- contiguous_longitudes(sites)
  east <- sort(unique(sites[, 1]))
  north <- sort(unique(sites[, 2]))
  aspect <- if (geographic) 1 / max(cospi(mean(range(north)) / 180), 0.1) else 1
  style <- utils::modifyList(list(xlab = colnames(sites)[1], ylab = colnames(sites)[2], asp = aspect), list(...))
  limits <- range(values, na.rm = TRUE)
  shade <- function(value) colours[findInterval(value, seq(limits[1], limits[2], length.out = length(colours) + 1), all.inside = TRUE)]
  if (min(length(east), length(north)) > 1 && as.double(length(east)) * length(north) == nrow(sites)) {
    surface <- matrix(NA_real_, length(east), length(north))
    surface[cbind(match(sites[, 1], east), match(sites[, 2], north))] <- values
    do.call(graphics::image, c(list(east, north, surface, col = colours), style))
  } else {
    do.call(plot, c(list(sites[, 1], sites[, 2]), utils::modifyList(list(col = shade(values), pch = 16), style)))
  }
  levels <- rev(pretty(limits))
  levels <- levels[levels >= limits[1] & levels <= limits[2]]
  if (length(levels)) graphics::legend("topright", format(levels), fill = shade(levels), title = title, bg = "white")
}
