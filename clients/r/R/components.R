# A term's error may come from a variance that few things show: the levels of the effects, the knots of a slope, or the
# rows of one kind. Its test then has about as few degrees of freedom.
# journal/bugs/anova-under-options.md has the sizes.

# A spline's values are alike over so many of its cells.
CELLS_A_PATCH <- (20 / 11)^2

# Satterthwaite's, if a `share` of an error's variance has `df` degrees of freedom, and the rest has those `left`.
blended <- function(share, df, left) 1 / (share^2 / df + (1 - share^2) / left)

# The fewest that any of those leaves the contrasts of the mean that are orthogonal to the columns of `others`.
components_df <- function(fit, others, left) {
  slopes <- fit$spatial[["slopes"]]
  slopes <- slopes[is_estimated(fit, sub("variance1$", "variance", sprintf("slope_variance%d", seq_along(slopes))))]
  has_kinds <- "nugget2" %in% names(fit$parameters)
  if (!length(slopes) && !has_kinds && !is_estimated(fit, "effect_variance")) return(left)
  root <- 1 / sqrt(row_variances(fit))
  design <- root * stats::model.matrix(fit)
  spans <- list(all = contrasts_beyond(design[, 0], design), others = root * others)
  spans$tested <- contrasts_beyond(spans$others, design)
  if (!ncol(spans$tested)) return(left)
  # Each column is a share of the errors' variance, and its degrees of freedom.
  parts <- cbind(
    if (is_estimated(fit, "effect_variance")) levels_part(fit, spans, root),
    vapply(slopes, function(name) knots_part(fit, spans, design[, name]), double(2)),
    if (has_kinds) kinds_parts(fit, spans)
  )
  min(left, blended(parts[1, ], pmax(parts[2, ], 1), left))
}

# Each contrast that the mean takes from a variance costs it a degree of freedom. Maximum likelihood also makes that
# variance too small, which a second one makes up for.
spare_df <- function(fit, count, absorbed) count - (2 - fit$reml) * absorbed

# How many equal things would weigh as these do.
effective_count <- function(weights) sum(weights)^2 / sum(weights^2)

# The share of each column of an orthonormal `basis` that is a multiple of a `loading` in each `cell`, beyond chance.
along_cells <- function(basis, cell, loading) {
  squares <- drop(rowsum(loading^2, cell))
  by_chance <- sum(squares > 0) / length(cell)
  explained <- colSums(rowsum(loading * basis, cell)^2 / pmax(squares, .Machine$double.xmin))
  if (by_chance >= 1) 0 * explained else pmax(1 - (1 - explained) / (1 - by_chance), 0)
}

levels_part <- function(fit, spans, root) {
  labels <- if (length(mark_of(fit, "effects"))) mark_of(fit, "effects") else site_labels(fit)
  level <- paste(labels, mark_of(fit, "replicate"))
  count <- count_of(level, row_weights(fit))
  c(mean(along_cells(spans$tested, level, root)), spare_df(fit, count, sum(along_cells(spans$all, level, root))))
}

# A slope's own coefficient is the mean of its surface, and so is as uncertain as that.
knots_part <- function(fit, spans, column) {
  sites <- in_range_units(fit)[, seq_len(2 + fit$spatial$geographic), drop = FALSE]
  places <- floor(sweep(sites, 2, apply(sites, 2, min)) / fit$spatial$knots)
  cell <- paste(do.call(paste, as.data.frame(unname(places))), mark_of(fit, "replicate"))
  is_tested <- ncol(contrasts_beyond(spans$others, column)) > 0
  patches <- effective_count(rowsum(row_weights(fit) * (column != 0), cell)) / CELLS_A_PATCH
  further <- max(sum(along_cells(spans$all, cell, column)) - 1, 0)
  c(if (is_tested) 1 else mean(along_cells(spans$tested, cell, column)), patches - further / 2)
}

kinds_parts <- function(fit, spans) {
  kind <- row_kinds(fit)
  sums <- rowsum(cbind(rowMeans(spans$tested^2), row_weights(fit), rowSums(spans$all^2)), kind)
  is_free <- is_estimated(fit, sub("nugget1$", "nugget", paste0("nugget", rownames(sums))))
  rbind(pmin(sums[, 1], 1), spare_df(fit, sums[, 2], sums[, 3]))[, is_free, drop = FALSE]
}
