# What the rows of a fit are worth, and how much of the field its mean can absorb. reference.R makes a test's distribution
# from these.

# A row counts in full unless its variance is this many times that of the precise rows.
NOISIER <- 10
# The sites are halved into cells at most so often. Fewer cells than so many show nothing that a quadratic does not.
MOST_HALVINGS <- 12
FEWEST_CELLS <- 8
# The covariance's parameters are moved by so many standard errors, to see what that does to the errors of the mean.
BESIDE <- 0.25
# A range is short if the sites of a level are spread over this many of them, and a longer one is ruled out.
RANGES_A_LEVEL <- 3
# A field is ruled out below this p-value, where it lowers the log-likelihood by 2.5.
RULED_OUT <- 0.0127

mark_of <- function(fit, name) if (name %in% names(fit$spatial$marks)) fit$spatial$columns[[MARKS[[name]]]]

known_noise <- function(fit) if (is.null(known <- mark_of(fit, "noise"))) numeric(stats::nobs(fit)) else known

# The variance of each row's pollutant, over that of the first.
row_units <- function(fit) if ("scale2" %in% names(fit$parameters)) c(1, fit$parameters[["scale2"]]^2)[row_kinds(fit)] else 1

row_kinds <- function(fit) fit$spatial$columns[[MARKS[["nugget_by"]]]]

row_variances <- function(fit) {
  terms <- c("variance", "variance2", "static_variance", "drift_variance")
  (sum(fit$parameters[terms], na.rm = TRUE) * row_units(fit) + row_nuggets(fit)) * row_scales(fit)^2 + known_noise(fit)
}

# From 1 down to 0 for a row that is set aside. The precise rows are the fewest that could carry the fit.
row_weights <- function(fit) {
  variances <- row_variances(fit) / row_units(fit)
  enough <- min(fit$df + 1, length(variances))
  pmin(NOISIER * sort(variances, partial = enough)[enough] / variances, 1)
}

# An orthonormal basis of what the columns of `design` add to those of `others`.
contrasts_beyond <- function(others, design) {
  both <- qr(cbind(others, design))
  qr.Q(both)[, which(both$pivot[seq_len(both$rank)] > ncol(others)), drop = FALSE]
}

# How many times larger an error's variance is than if the rows were independent, for each principal contrast of the mean that
# is orthogonal to the columns of `others`.
inflations <- function(fit, others) {
  deviations <- sqrt(row_variances(fit))
  beyond <- qr.resid(qr(cbind(0, others) / deviations), stats::model.matrix(fit) / deviations)
  all <- Re(eigen(fit$vcov$mean %*% crossprod(beyond), only.values = TRUE)$values)
  sort(all, decreasing = TRUE)[seq_len(max(ncol(beyond) - ncol(others), 1))]
}

# The `value`, which is worked out only the first time that a fit needs it under this name.
# A saved fit keeps these, so a value needs a new name when its meaning changes. Earlier releases had `cells` and `restricted`.
once <- function(fit, name, value) {
  memo <- fit[["memo"]]
  if (is.null(memo)) return(value)
  if (is.null(memo[[name]])) memo[[name]] <- value
  memo[[name]]
}

# The replicates, and then ever finer cells of near rows within them, in each of the `views`. Each level has the number of
# each row's `cell`, their `count`, and how many contrasts of the mean are constant in them, and so are `absorbed` from the field.
# A level `is_stretched` unless its view is that of the sites as they are.
cells <- function(fit) once(fit, "levels", {
  weights <- row_weights(fit)
  basis <- contrasts_beyond(matrix(sqrt(weights)), sqrt(weights) * stats::model.matrix(fit))
  level <- function(cell, is_replicate, is_stretched = FALSE) {
    absorbed <- ncol(basis) * share_between(cell, basis, weights)
    list(list(cell = cell, count = count_of(cell, weights), absorbed = absorbed, is_replicate = is_replicate, is_stretched = is_stretched))
  }
  replicate <- mark_of(fit, "replicate")
  whole <- if (length(replicate)) match(replicate, unique(replicate)) else rep(1L, length(weights))
  levels <- if (length(replicate)) level(whole, TRUE) else list()
  all <- views(fit, weights)
  for (nth in seq_along(all)) {
    cell <- whole
    for (halving in seq_len(MOST_HALVINGS)) {
      finer <- halved(cell, all[[nth]])
      if (max(finer) == max(cell) || count_of(finer, weights) > sum(weights) / 2) break
      cell <- finer
      if (max(cell) >= FEWEST_CELLS) levels <- c(levels, level(cell, FALSE, nth > 1))
    }
  }
  levels
})

# The coordinates in which rows may be near, if the model can stretch time or a direction. The fitted stretch is no guide, as a
# mean that absorbs the field distorts it. So these are the extremes, in which one axis alone counts, and for each term of
# several columns the stretch in which its levels are round, where it absorbs most.
views <- function(fit, weights) {
  sites <- fit$spatial$sites
  time <- if ("time_range" %in% names(fit$parameters)) mark_of(fit, "time")
  has_direction <- "ratio" %in% names(fit$parameters)
  if (is.null(time) && !has_direction) return(list(sites))
  rounded <- lapply(wide_terms(fit, weights), function(term) {
    space <- in_units_within(sites, term, weights, has_direction)
    c(list(cbind(space, if (!is.null(time)) in_units_within(cbind(time), term, weights, FALSE))), if (has_direction) list(space[, ncol(space)]))
  })
  alone <- c(if (!is.null(time)) list(time), if (has_direction) asplit(sites, 2))
  lapply(c(list(sites), alone, unlist(rounded, recursive = FALSE)), as.matrix)
}

# Each term of several columns, with an intercept, weighted and decomposed.
wide_terms <- function(fit, weights) {
  design <- stats::model.matrix(fit)
  terms <- Filter(function(columns) length(columns) > 1, split(seq_len(ncol(design)), attr(design, "assign")))
  lapply(terms, function(columns) qr(sqrt(weights) * cbind(1, design[, columns])))
}

# Coordinates in units of their spread within the levels of a `term`: one for all, or one for each principal axis, the narrowest last.
in_units_within <- function(coordinates, term, weights, is_by_axis) {
  centred <- scale(coordinates, scale = FALSE)
  axes <- eigen(crossprod(qr.resid(term, sqrt(weights) * centred)), symmetric = TRUE)
  spreads <- sqrt(pmax(axes$values, 1e-8 * sum(centred^2), .Machine$double.xmin))
  if (is_by_axis) centred %*% sweep(axes$vectors, 2, spreads, "/") else centred / sqrt(mean(spreads^2))
}

# Each cell is cut across its longest axis. Rows at one site stay together.
halved <- function(cell, sites) {
  is_upper <- logical(length(cell))
  for (rows in split(seq_along(cell), cell)) {
    spans <- apply(sites[rows, , drop = FALSE], 2, function(axis) diff(range(axis)))
    along <- sites[rows, which.max(spans)]
    middle <- stats::median(along)
    is_upper[rows] <- if (middle < max(along)) along > middle else along == middle
  }
  halves <- 2L * cell + is_upper
  match(halves, unique(halves))
}

count_of <- function(cell, weights) sum(pmin(rowsum(weights, cell), 1))

# How much of an orthonormal basis of weighted contrasts the means of cells explain, beyond what they would by chance.
share_between <- function(cell, basis, weights) {
  by_chance <- count_of(cell, weights) / sum(weights)
  if (by_chance >= 1 || !ncol(basis)) return(0)
  explained <- mean(colSums(rowsum(sqrt(weights) * basis, cell)^2 / drop(rowsum(weights, cell))))
  max(1 - (1 - explained) / (1 - by_chance), 0)
}

# The same fit by REML, as far as a test of the mean needs it. `beside` has the covariance of its coefficients at a short
# step along each principal axis of the errors in its parameters.
by_reml <- function(fit) once(fit, "by_reml", {
  mean <- utils::modifyList(fit$spatial[["mean"]], list(reml = TRUE))
  of_mean <- function(answer) estimates(answer$coefficients, fit$spatial$labels)$covariance
  # Another shift would put the coefficients on another scale.
  fit$fixed <- fit$parameters[names(fit$parameters) %in% c(names(fit$fixed), "shift")]
  again <- run_again(fit, mean = mean, standard_errors = TRUE)
  fit$vcov$mean <- of_mean(again)
  fit[c("reml", "parameters", "loglik")] <- list(TRUE, unlist(again$parameters) + 0, c(again$loglik, NA)[1])
  moved <- function(parameters) of_mean(run_again(replace(fit, "fixed", list(parameters)), mean = mean))
  fit$beside <- lapply(steps_beside(fit, estimates(again$uncertainty)$covariance), moved)
  fit$wide_tail <- wide_field_tail(fit, mean)
  fit$has_short_range <- fit$wide_tail < RULED_OUT
  if (may_hide_a_lasting_field(fit)) {
    fit$lasting_tail <- rival_tail(fit, mean, c(time_range = diff(range(mark_of(fit, "time")))))
  }
  fit$memo <- list2env(list(levels = cells(fit)), parent = emptyenv())
  fit
})

# The p-value of a field that reaches across the sites of a level, such as a day, given a spacetime fit by REML.
wide_field_tail <- function(fit, mean) {
  known <- names(fit$parameters)
  if (!"time_range" %in% known || any(c("ratio", "range2") %in% known)) return(1)
  far <- spread_within_levels(fit) / sqrt(max(2 * fit$parameters[["smoothness"]], 1))
  if (RANGES_A_LEVEL * fit$parameters[["range"]] >= far) return(1)
  if ("range" %in% names(fit$fixed)) 0 else rival_tail(fit, mean, c(range = far))
}

# An estimate alone does not rule out this `value` of a parameter. So a fit by REML is compared with the best fit
# that has it, for which the cluster finds its own start. This is the one-sided p-value.
rival_tail <- function(fit, mean, value) {
  held <- c(fit$parameters[names(fit$parameters) %in% c(names(fit$fixed), "smoothness")], value)
  rival <- replace(fit, c("fixed", "parameters"), list(held, held))
  rival <- tryCatch(run_again(rival, mean = mean, standard_errors = FALSE), cholla_error = function(error) {
    if (error$code %in% c("cancelled", "unavailable")) stop(error)
  })
  loss <- if (isTRUE(rival$converged)) fit$loglik - rival$loglik
  if (isTRUE(loss > 0)) stats::pchisq(2 * loss, 1, lower.tail = FALSE) / 2 else 1
}

# The standard deviation of a coordinate, in the range's unit, within the levels of the term that leaves it least.
spread_within_levels <- function(fit) {
  weights <- row_weights(fit)
  sites <- in_range_units(fit)
  within <- function(term) sum(qr.resid(term, sqrt(weights) * sites)^2)
  sqrt(min(vapply(c(list(qr(sqrt(weights))), wide_terms(fit, weights)), within, 0)) / sum(weights) / ncol(fit$spatial$sites))
}

steps_beside <- function(fit, covariance) {
  if (!length(covariance)) return(list())
  at <- fit$parameters[rownames(covariance)]
  is_scale <- startsWith(names(at), "scale_")
  units <- ifelse(names(at) == "angle", 1, ifelse(is_scale, sqrt(diag(covariance)), at))
  most <- vapply(fit$domains[names(at)], function(domain) c(as.double(domain$upper$value), Inf)[1], 0)
  axes <- eigen(covariance / outer(units, units), symmetric = TRUE)
  lapply(seq_along(at), function(axis) {
    step <- BESIDE * sqrt(max(axes$values[axis], 0)) * axes$vectors[, axis]
    step <- step / max(1, abs(step[names(at) != "angle"]))
    moved <- ifelse(names(at) == "angle", (at + step) %% 180, ifelse(is_scale, at + units * step, at * exp(step)))
    replace(fit$parameters, names(at), pmin(moved, most))
  })
}
