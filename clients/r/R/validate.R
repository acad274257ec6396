USUAL_FOLDS <- 10
SCORES <- c("rmse", "mae", "crps", "interval_score", "coverage", "mean_squared_z")
GROUP_SCORES <- c("n", "rmse", "crps", "interval_score", "coverage", "mean_squared_z")
# What the earlier terms leave of a covariate is only rounding below the first share of its length, and sets a row apart above the second.
ROUNDING <- 1e-12
APART <- 1e-9

#' Cross-validation, and means over regions
#'
#' `cholla_validate()` predicts each measurement from other data, with the fit's covariance parameters. By default each row
#' is left out alone, which takes one factor for them all. Otherwise each fold takes an evaluation.
#'
#' `cholla_regions()` averages a prediction over regions. Its standard errors come from the prediction's `nsim` joint draws, so
#' they are good to one part in `sqrt(2 * nsim)`.
#'
#' @param fit A fit from [cholla()].
#' @param folds How many random folds; 10 by default if `groups` or `blocks` is given. They follow [set.seed()].
#' @param groups A label for each row that was fitted; with two pollutants, for each row of the data. Rows with one label stay in one fold.
#' @param blocks The side of the cubes that stay in one fold, in the units of the coordinates.
#' @param level The probability of the intervals that are scored.
#' @param cluster By default the fit's own, if this session still has it.
#' @param progress Show a progress bar.
#' @param screen Flag faulty sensors: rows that are this many standard errors off (4 if `TRUE`), and stretches of one site's
#'   rows. The column `flagged` then has the length of the fault that each row is in, or 0.
#' @param by A label for each row, as for `groups`. The result's `by` then has the scores of each level.
#' @param prediction From [predict.cholla()], with `nsim`.
#' @param regions A label for each of its sites, or `NA`. For a raster it may be a raster of the same cells, or a
#'   matrix that is laid out as the map is.
#' @param weights A weight for each site: its population, say.
#' @param limit Adds the column `exceedance`, the chance that a region's mean is above this.
#' @param scale After a formula such as `log(value) ~ 1`, the means and any `limit` are on that scale, and `"formula"` must
#'   say that this is meant. A prediction keeps the mark of its scale through `[`, [transform()], [cbind()], [rbind()] and [merge()].
#'   One that has lost it otherwise is refused, unless this says `"value"` or `"formula"`.
#' @param x A validation. `plot()` maps its standardized residuals.
#' @param ... Passed to [plot()].
#' @return `cholla_validate()` returns a list. Its `scores` are the RMSE, MAE, CRPS, interval score and coverage. Its `rows` have the
#'   coordinates, `value`, `mean`, the `variance` of the measurement and the standardized residual `z`. A row that alone, or with
#'   its fold, determines a coefficient of the mean has no prediction, and is not scored.
#'   Nor are rows that a huge known noise sets aside. If there are any, the column `set_aside` marks them.
#'   Under a `transform` all are in the value's own units, but `z` is that of its logarithm, whose `log_mean` and `log_variance` follow.
#'   Where sites repeat and no folds were asked for, its `by_site` is the same with each whole site left out, which shows how well the model maps.
#'   A warning says so if coverage differs between regions by more than chance.
#'   `cholla_regions()` returns a data frame with a row for each region.
#' @export
cholla_validate <- function(fit, folds = NULL, groups = NULL, blocks = NULL, level = 0.95, cluster = NULL,
                            progress = interactive(), screen = FALSE, by = NULL) {
  tail_quantiles(level)
  model <- fit$spatial
  fold <- deal_folds(model$sites, folds, by_value(groups, model), blocks)
  by <- by_value(as_labels_of_rows(by, "by"), model)
  if (!is.null(by) && length(by) != nrow(model$sites)) invalid("`by` must have a label for each of the ", nrow(model$sites), " rows that were fitted")
  places <- cbind(attr(fold, "group"), model$sites[, 1:2, drop = FALSE])
  fold <- c(fold)
  if (is.null(cluster)) cluster <- recall(fit$cluster)
  screening <- if (!isFALSE(screen)) list(screen = if (isTRUE(screen)) 4 else screen)
  if (!is.null(fold) && length(screening)) invalid("`screen` leaves out each row alone, and so takes no folds")
  fit$cautions <- warnings_of(fit, cluster)
  if (!is.null(fold)) return(as_validation(fit, hold_out(fit, fold, cluster, progress), fold, level, cluster, by, places))
  if (length(screening) && length(model[["replicates"]])) {
    # A screening takes replicates in the order of their numbers, which in a fit of an earlier release is that of their first rows.
    use_reader(cluster, as.list(model[["reading"]]))
    column <- model[["shown_marks"]][["replicate"]]
    order <- rising_labels(if (is.ordered(column)) column else model$replicates)
    numbers <- model$columns[[MARKS[["replicate"]]]]
    model$columns[[MARKS[["replicate"]]]] <- as.double(match(model$replicates[numbers], order$labels))
    if (!order$is_known) screening$unordered_replicates <- TRUE
  }
  singly <- run_kriging(fit, model, NULL, screening, cluster, progress)
  validation <- as_validation(fit, gaussian_part(singly), NULL, level, cluster, by, places)
  validation$rows$flagged <- singly[["flagged"]]
  if (isTRUE(attr(singly, "sites_repeat"))) tryCatch({
    by_site <- run_kriging(fit, model, NULL, list(leave_sites_out = TRUE), cluster, progress)
    validation$by_site <- as_validation(fit, gaussian_part(by_site), NULL, level, cluster, by)
  }, cholla_too_large = function(error) warning("whole sites could not be left out: ", conditionMessage(error), call. = FALSE))
  validation
}

# From the mean and the variance that were `found` for each measurement, on the scale where the model is Gaussian.
# With `places`, it warns if coverage depends on those. They are two coordinates, after the number of any group that was held out.
as_validation <- function(fit, found, fold, level, cluster, by = NULL, places = NULL) {
  model <- fit$spatial
  # A row that alone determines a coefficient cannot be predicted.
  residual <- ifelse(is.finite(found$variance), to_gaussian(fit, model$columns$value) - found$mean, NA)
  z <- residual / sqrt(found$variance)
  rows <- data.frame(value = response_of(fit), mean = response_of(fit) - residual, variance = found$variance, z)
  is_log <- !is.null(model[["transform"]])
  if (is_log) rows[c("mean", "variance", LOG_COLUMNS)] <- lognormal_rows(fit, found)
  if (is_log) rows$z <- replace(z, is.na(rows$mean), NA)
  rows$fold <- fold
  numbers <- cbind(to_gaussian(fit, model$columns$value), found$mean, found$variance, known_noise(fit))
  ask <- function(numbers, query = NULL) {
    doubles <- writeBin(as.double(t(numbers)), raw(), endian = "little")
    request(cluster, "POST", paste0("/v1/scores?level=", exact(level), if (is_log) "&transform=log", query), doubles)
  }
  scored <- ask(numbers)
  if (!is.null(scored[["set_aside"]])) rows$set_aside <- known_noise(fit) >= scored$set_aside$least_noise
  if (!is.null(by)) by <- addNA(factor(if (inherits(by, "POSIXt")) moments_as_labels(by) else with_all_digits(of_integer64(by, TRUE))), ifany = TRUE)
  sound <- cbind(numbers, if (!is.null(by)) as.integer(by), places)[if (is.null(rows[["set_aside"]])) TRUE else !rows$set_aside, , drop = FALSE]
  examined <- ask(sound, paste0(if (!is.null(by)) "&by=true", if (!is.null(places)) "&sites=true", if (NCOL(places) > 2) "&held=true"))
  for (message in examined[["warnings"]]) warning(warningCondition(message, class = "cholla_warning"))
  # A third coordinate is usually called z too.
  axes <- colnames(model$sites)
  sites <- `colnames<-`(model$sites, ifelse(axes %in% names(rows), paste0("(", axes, ")"), axes))
  rows <- data.frame(sites, rows, check.names = FALSE)
  validation <- structure(list(scores = named_scores(scored, SCORES), rows = rows), geographic = model$geographic, class = "cholla_validation")
  if (!is.null(by)) {
    each <- vapply(seq_along(levels(by)), function(nth) named_scores(examined[["by"]][[as.character(nth)]], GROUP_SCORES), double(length(GROUP_SCORES)))
    validation$by <- data.frame(level = levels(by), t(each))
    validation$by$n[is.na(validation$by$n)] <- 0
  }
  with_warnings(validation, c(fit$cautions, as.character(examined[["warnings"]])))
}

named_scores <- function(json, names) vapply(names, function(name) if (is.null(json[[name]])) NaN else as.double(json[[name]]), 0)

#' @rdname cholla_validate
#' @export
plot.cholla_validation <- function(x, ...) {
  draw_map(as.matrix(x$rows[1:2]), x$rows$z, "z", attr(x, "geographic"), hcl.colors(64, "Blue-Red"), ...)
  invisible(x)
}

#' @export
print.cholla_validation <- function(x, ...) {
  if (!is.null(x[["by_site"]])) {
    cat("Whole sites left out:\n")
    print(x$by_site$scores, ...)
    cat("Single rows left out:\n")
  }
  print(x$scores, ...)
  if (!is.null(x[["by"]])) print(x$by, row.names = FALSE, ...)
  if (!is.null(x$rows[["flagged"]])) cat("Rows flagged:", sum(x$rows$flagged > 0), "\n")
  if (!is.null(x$rows[["set_aside"]])) cat("Rows set aside by their noise, and not scored:", sum(x$rows$set_aside), "\n")
  cat("`$rows` has the", nrow(x$rows), "predictions.\n")
  cat(sprintf("Warning: %s\n", attr(x, "warnings")), sep = "")
  invisible(x)
}

# The fold of each site, or NULL for leave-one-out. An attribute numbers any groups or blocks, from 0.
deal_folds <- function(sites, folds, groups, blocks) {
  if (!is.null(blocks)) {
    if (!is.null(groups) || !isTRUE(blocks > 0)) invalid("`blocks` must be a positive length, and excludes `groups`")
    groups <- do.call(paste, unname(as.data.frame(floor(sites / blocks))))
  }
  if (is.null(groups) && is.null(folds)) return(NULL)
  is_random <- is.null(groups)
  if (is_random) groups <- seq_len(nrow(sites))
  as_labels_of_rows(groups, "groups")
  if (length(groups) != nrow(sites)) invalid("`groups` must have a label for each of the ", nrow(sites), " rows that were fitted")
  refuse_rounded(groups <- of_integer64(groups, TRUE), "groups")
  units <- match(groups, unique(groups))
  count <- min(if (is.null(folds)) USUAL_FOLDS else folds, max(units))
  if (count < 2) invalid("all rows would be held out together; use more folds, or smaller blocks")
  structure(sample.int(max(units))[units] %% count + 1, group = if (!is_random) units - 1)
}

as_labels_of_rows <- function(labels, name) {
  if (sum(dim(labels) > 1) > 1) invalid("`", name, "` must be a vector in the order of the rows; for a raster, take terra::values()")
  labels
}

hold_out <- function(fit, fold, cluster, progress) {
  columns <- fit$spatial$columns
  if (is.null(fit$spatial[["centre"]]) && fit$spatial$geographic && isTRUE(grepl("anisotropic", fit[["covariance"]]))) {
    # An earlier version saved this fit without its centre.
    fit$spatial$centre <- centre_of(cluster, fit$spatial)
  }
  # A fold may hold all the rows of a replicate.
  options <- if (MARKS[["replicate"]] %in% names(columns)) list(new_replicates = TRUE)
  known <- if ("noise" %in% names(fit$spatial[["marks"]])) columns[[MARKS[["noise"]]]]
  found <- data.frame(mean = numeric(length(fold)), variance = if (is.null(known)) 0 else known)
  nuggets <- rep_len(row_nuggets(fit), length(fold))
  for (held in split(seq_along(fold), fold)) {
    narrow <- narrowed(fit, held)
    rest <- list(columns = lapply(columns, `[`, -held), stacked = users_rows(fit$spatial)[-held], mean = narrow[["mean"]])
    kriged <- run_kriging(fit, rest, lapply(columns, `[`, held), options, cluster, progress)
    found$variance[held] <- found$variance[held] + nuggets[held] * if (is.null(kriged[["scale"]])) 1 else kriged$scale^2
    found[held, ] <- found[held, ] + gaussian_part(kriged)[c("mean", "variance")]
    found$variance[narrow$unknown] <- Inf
  }
  unscored <- sum(is.infinite(found$variance))
  if (unscored == length(fold)) invalid("no row can be predicted from the other folds; use other folds, or fewer covariates")
  if (unscored) message(sprintf("%d of %d rows are not scored, as their fold alone determines a coefficient", unscored, length(fold)))
  found
}

# The fit's mean without each covariate that only the `held` rows tell from the terms before it, such as a level that the other rows
# lack. And the rows that need those, and so are `unknown`.
narrowed <- function(fit, held) {
  mean <- fit$spatial[["mean"]]
  rows <- nrow(fit$spatial$sites)
  dot <- function(one, other) sum((one * other)[-held])
  basis <- if (isTRUE(mean$intercept)) list(rep((rows - length(held))^-0.5, rows))
  unknown <- integer()
  for (name in mean$covariates) {
    rest <- fit$spatial$columns[[name]]
    size <- sqrt(dot(rest, rest))
    for (unit in c(basis, basis)) rest <- rest - unit * dot(unit, rest)
    left <- sqrt(dot(rest, rest))
    if (left > ROUNDING * size) {
      basis <- c(basis, list(rest / left))
    } else if (length(apart <- held[abs(rest[held]) > APART * size])) {
      unknown <- c(unknown, apart)
      mean$covariates <- I(setdiff(mean$covariates, name))
    }
  }
  list(mean = mean, unknown = unknown)
}

# A raster lists its cells row by row, and a matrix column by column.
by_site <- function(given, prediction) {
  if (inherits(given, "stars")) return(stars_cells(given, prediction))
  is_raster <- inherits(prediction, "SpatRaster")
  if (inherits(given, "SpatRaster")) {
    if (!is_raster || terra::nlyr(given) != 1 || !terra::compareGeom(given, prediction, crs = nzchar(terra::crs(given)), stopOnError = FALSE)) {
      invalid("a raster of regions or weights needs one layer, with the cells of the prediction")
    }
    refuse_undecoded(given)
    return(terra::values(given, dataframe = TRUE)[[1]])
  }
  if (!is.array(given) || all(dim(given)[-1] == 1)) return(given)
  if (inherits(prediction, "stars") && any(dim(given)[1:2] != dim(prediction)[1:2])) {
    invalid("a matrix of regions or weights needs the dimensions of the grid, with x first")
  }
  if (!is_raster) return(given)
  if (any(dim(given)[1:2] != dim(prediction)[1:2]) || any(dim(given)[-(1:2)] != 1)) invalid("a matrix of regions or weights needs the rows and columns of the raster")
  c(aperm(given))
}

#' @rdname cholla_validate
#' @export
cholla_regions <- function(prediction, regions, weights = 1, limit = NULL, scale = NULL) {
  marked <- marked_scale(prediction)
  check_scale(marked, scale, "a region's mean of it cannot be turned into the mean value")
  table <- as.data.frame(prediction, na.rm = FALSE)
  errors <- as.matrix(table[grep("^draw[0-9]+$", names(table))]) - table$mean
  if (!ncol(errors)) invalid("a region's standard error needs joint draws; predict with `nsim = 200`")
  members <- region_members(regions, weights, prediction, !is.na(table$mean))
  check_limit(limit, length(members$totals))
  refuse_separate_draws(prediction, table, members)
  regions <- members$regions
  weights <- members$weights
  inside <- members$inside
  totals <- members$totals
  means <- rowsum((weights * cbind(table$mean, errors))[inside, , drop = FALSE], regions[inside]) / totals
  found <- data.frame(mean = means[, 1], standard_error = sqrt(rowMeans(means[, -1, drop = FALSE]^2)), row.names = names(totals))
  found <- with_warnings(found, attr(prediction, "warnings"))
  # A prediction that has lost its marks may have had this one.
  if (isTRUE(attr(prediction, "withholds_period_errors")) || is.null(marked) && !is.null(table[["time"]])) {
    times <- if (is.null(table[["time"]])) seq_len(nrow(table)) else table$time
    is_period <- tapply(times[inside & weights > 0], regions[inside & weights > 0], function(own) length(unique(own)) > 1)
    found$standard_error[is_period] <- means[is_period, -1] <- NA
  }
  if (is.null(limit)) return(found)
  # A mean of lognormal values has no distribution in closed form.
  found$exceedance <- if (!is.null(attr(prediction, "transform")) || all(LOG_COLUMNS %in% names(table))) {
    unname(rowMeans(found$mean + means[, -1, drop = FALSE] > limit))
  } else {
    stats::pnorm(limit, found$mean, found$standard_error, lower.tail = FALSE)
  }
  found
}

# The regions of some `sites` as a factor, with the weights, which sites are `inside` a region, and each region's total weight.
region_members <- function(regions, weights, sites, is_predicted) {
  refuse_rounded(regions <- of_integer64(by_site(regions, sites), TRUE), "regions")
  regions <- with_all_digits(regions)
  weights <- of_integer64(by_site(weights, sites))
  if (length(regions) != length(is_predicted) || !length(weights) %in% c(1, length(is_predicted))) invalid("give a region and a weight for each site")
  weights <- rep_len(weights, length(is_predicted))
  inside <- !is.na(regions)
  if (!all(is.finite(weights[inside]) & weights[inside] >= 0)) invalid("every weight must be 0 or more")
  inside <- inside & is_predicted
  regions <- as.factor(regions)
  totals <- c(tapply(weights[inside], regions[inside], sum, default = 0))
  if (!length(totals)) invalid("no site is in a region")
  if (any(totals == 0)) invalid("region ", names(totals)[totals == 0][1], " is empty: it has no predicted site with a weight")
  list(regions = regions, weights = weights, inside = inside, totals = totals)
}
