# A term's error may come from a variance that few things show: the levels of the effects, the knots of a slope, the
# rows of one kind, or those at one end of a scale. Its test then has about as few degrees of freedom.
# journal/bugs/anova-under-options.md has the sizes.

# A spline's values are alike over so many of its cells.
CELLS_A_PATCH <- (20 / 11)^2
# A t variable with more degrees of freedom than this counts as normal in a sum, which is convolved in so many steps.
AMPLE_DF <- 50
SUM_STEPS <- 1024
# Contrasts are judged apart if their degrees of freedom differ by this factor, with none in between.
DF_GAP <- 2

# Satterthwaite's, if a `share` of an error's variance has `df` degrees of freedom, and the rest has those `left`.
blended <- function(share, df, left) 1 / (share^2 / df + (1 - share^2) / left)

# The fewest that any of those leaves the contrasts of the mean that are orthogonal to the columns of `others`.
components_df <- function(fit, others, left) {
  slopes <- fit$spatial[["slopes"]]
  slopes <- slopes[is_estimated(fit, sub("variance1$", "variance", sprintf("slope_variance%d", seq_along(slopes))))]
  has_kinds <- "nugget2" %in% names(fit$parameters)
  scale <- estimated_scale(fit)
  if (!length(c(slopes, scale)) && !has_kinds && !is_estimated(fit, "effect_variance")) return(left)
  root <- 1 / sqrt(row_variances(fit))
  design <- root * stats::model.matrix(fit)
  spans <- weighted_spans(fit, others, root)
  if (!ncol(spans$tested)) return(left)
  # Each column is a share of the errors' variance, and its degrees of freedom.
  parts <- cbind(
    if (is_estimated(fit, "effect_variance")) levels_part(fit, spans, root),
    vapply(slopes, function(name) knots_part(fit, spans, design[, name]), double(2)),
    if (has_kinds) kinds_parts(fit, spans),
    if (has_kinds) kinds_parts(fit, weighted_spans(fit, others, 1 / sqrt(with_fair_nuggets(fit)))),
    if (length(scale)) scale_part(fit, spans, scale),
    # A scale that is too small at a few rows also hides how much the term rests on them.
    if (length(scale)) scale_part(fit, weighted_spans(fit, others, root * row_scales(fit)), scale)
  )
  min(left, blended(parts[1, ], pmax(parts[2, ], 1), left))
}

# The rows' variances, with no nugget below the mean. One that is too small at a few rows, and it is often estimated as
# zero there, hides how much a term rests on them.
with_fair_nuggets <- function(fit) {
  row_variances(fit) + pmax(mean(row_nuggets(fit)) - row_nuggets(fit), 0) * row_scales(fit)^2
}

estimated_scale <- function(fit) {
  columns <- fit$spatial[["spread"]]$columns
  columns[is_estimated(fit, sprintf("scale_%s", columns))]
}

# Those degrees of freedom are pooled over a term's contrasts. But if these rest on different kinds or ends of a scale,
# Wald's statistic is a sum of ratios, and one variance that is too small is enough to inflate it. This is its tail,
# or 0 if all have ample degrees of freedom, since pooling them then does no harm.
unpooled_tail <- function(fit, others) {
  scale <- estimated_scale(fit)
  has_kinds <- "nugget2" %in% names(fit$parameters)
  if (!length(scale) && !has_kinds || length(fit$coefficients) - ncol(others) < 2) return(0)
  variances <- row_variances(fit)
  weighings <- unique(list(variances, variances / row_scales(fit)^2, with_fair_nuggets(fit)))
  max(vapply(weighings, function(it) tail_by_contrast(fit, others, 1 / sqrt(it), scale, has_kinds), 0))
}

# The same with each row times its `root`.
tail_by_contrast <- function(fit, others, root, scale, has_kinds) {
  spans <- weighted_spans(fit, others, root)
  loadings <- cbind(if (length(scale)) scale_loadings(fit, spans, scale), if (has_kinds) kinds_loadings(fit, spans))
  square <- function(loading) crossprod(crossprod(spans$tested, loading * spans$tested))
  if (!length(loadings) || !ncol(spans$tested)) return(0)
  spread <- eigen(Reduce(`+`, lapply(asplit(loadings, 2), function(it) square(c(it)))), symmetric = TRUE)
  dfs <- 1 / pmin(abs(rev(spread$values)), 1)
  if (all(dfs > AMPLE_DF)) return(0)
  # The best known contrasts come first, so that their share of the statistic owes nothing to the others.
  contrasts <- crossprod(spans$tested %*% spread$vectors, root * stats::model.matrix(fit))
  contrasts <- contrasts[rev(seq_along(dfs)), , drop = FALSE]
  errors <- chol(contrasts %*% fit$vcov$mean %*% t(contrasts))
  combined_tail(drop(backsolve(errors, contrasts %*% fit$coefficients, transpose = TRUE))^2, dfs)
}

# The p-value of the `squares` of independent t variables with falling degrees of freedom.
# Those with about as many are added up, since they may be any mixture of each other. Each sum then counts as the
# chi-square with its own tail, so that a heavy tail of one cannot hide a plain effect in another.
combined_tail <- function(squares, dfs) {
  group <- cumsum(c(TRUE, -diff(log(pmin(dfs, DF_GAP * AMPLE_DF))) > log(DF_GAP)))
  tails <- mapply(tail_of_sum, rowsum(squares, group), split(dfs, group))
  statistic <- sum(stats::qchisq(pmin(tails, 1), tabulate(group), lower.tail = FALSE))
  stats::pchisq(statistic, length(dfs), lower.tail = FALSE)
}

# The chance that the squares of independent t variables with these degrees of freedom add up to more than `statistic`.
tail_of_sum <- function(statistic, dfs) {
  is_ample <- dfs > AMPLE_DF
  ends <- seq(0, statistic, length.out = SUM_STEPS + 1)
  tail <- stats::pchisq(ends, sum(is_ample), lower.tail = FALSE)
  for (df in dfs[!is_ample]) {
    own <- stats::pf(ends, 1, df, lower.tail = FALSE)
    at_middles <- c(double(SUM_STEPS), (tail[-1] + tail[-length(tail)]) / 2)
    tail <- own + utils::tail(c(stats::filter(at_middles, -diff(own), sides = 1)), SUM_STEPS + 1)
  }
  tail[SUM_STEPS + 1]
}

# With each row times its `root`: the columns of `others`, and orthonormal bases of the mean and of what it adds.
weighted_spans <- function(fit, others, root) {
  design <- root * stats::model.matrix(fit)
  tested <- contrasts_beyond(root * others, design)
  list(all = contrasts_beyond(design[, 0], design), others = root * others, tested = tested)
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

# Satterthwaite's for effects with this `loading` within each `cell`, if their variance is small. They may then be plain
# in a large cell that the term rests on, and yet too faint in the small ones that would show their variance.
faint_df <- function(spans, cell, loading) {
  squares <- drop(rowsum(loading^2, cell))
  taken <- rowsum(loading * spans$all, cell)
  information <- sum(squares^2) - 2 * sum(squares * taken^2) + sum(crossprod(taken)^2)
  reach <- mean(colSums(rowsum(loading * spans$tested, cell)^2))
  # Other terms of the mean may have taken up the effects.
  if (reach < 1e-8 * mean(squares)) Inf else information / reach^2
}

levels_part <- function(fit, spans, root) {
  labels <- if (length(mark_of(fit, "effects"))) mark_of(fit, "effects") else site_labels(fit)
  level <- paste(labels, mark_of(fit, "replicate"))
  count <- count_of(level, row_weights(fit))
  absorbed <- sum(along_cells(spans$all, level, root))
  by_count <- c(mean(along_cells(spans$tested, level, root)), spare_df(fit, count, absorbed))
  cbind(by_count, c(1, min(faint_df(spans, level, root), length(level))))
}

# A slope's own coefficient is the mean of its surface, and so is as uncertain as that.
knots_part <- function(fit, spans, column) {
  sites <- in_range_units(fit)[, seq_len(2 + fit$spatial$geographic), drop = FALSE]
  places <- floor(sweep(sites, 2, apply(sites, 2, min)) / fit$spatial$knots)
  cell <- paste(do.call(paste, as.data.frame(unname(places))), mark_of(fit, "replicate"))
  is_tested <- ncol(contrasts_beyond(spans$others, column)) > 0
  patches <- effective_count(rowsum(row_weights(fit) * (column != 0), cell)) / CELLS_A_PATCH
  further <- max(sum(along_cells(spans$all, cell, column)) - 1, 0)
  df <- min(patches - further / 2, faint_df(spans, cell, column))
  c(if (is_tested) 1 else mean(along_cells(spans$tested, cell, column)), df)
}

# A column for each kind whose nugget is estimated, which marks its rows.
free_kinds <- function(fit) {
  kinds <- sort(unique(row_kinds(fit)))
  outer(row_kinds(fit), kinds[is_estimated(fit, sub("nugget1$", "nugget", paste0("nugget", kinds)))], "==")
}

kinds_parts <- function(fit, spans) {
  sums <- crossprod(free_kinds(fit), cbind(rowMeans(spans$tested^2), row_weights(fit), rowSums(spans$all^2)))
  rbind(pmin(sums[, 1], 1), spare_df(fit, sums[, 2], sums[, 3]))
}

# As `scale_loadings`.
kinds_loadings <- function(fit, spans) sweep(free_kinds(fit), 2, sqrt(pmax(kinds_parts(fit, spans)[2, ], 1)), "/")

# The logarithm of an error's variance is the rows' own, averaged by their shares in it. Those are a regression on the
# scale's `columns`, in which a row counts by what the mean leaves of it. A column of the result says how far one
# independent error of that regression moves each row's.
scale_loadings <- function(fit, spans, columns) {
  terms <- cbind(1, scale(do.call(cbind, as.list(fit$spatial$columns)[columns])))
  weights <- row_weights(fit) * pmax(1 - rowSums(spans$all^2), 1e-4)^(2 - fit$reml)
  root <- sqrt(pmax(weights, 1e-12))
  contrasts_beyond(terms[, 0], root * terms) / root
}

scale_part <- function(fit, spans, columns) {
  c(1, 1 / sum(crossprod(scale_loadings(fit, spans, columns), rowMeans(spans$tested^2))^2))
}
