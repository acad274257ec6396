# What a test of the mean is compared with, when the covariance was estimated. journal/bug-flat-mean.md has the sizes.

# A field is plain to see if it raises the log-likelihood this far above that of noise alone.
PLAIN_FIELD <- 20
# Otherwise, the error of a term that varies over the whole region is known to about this many degrees of freedom.
SMOOTH_DF <- 3
# It has fewer, down to one, unless the data are worth this many independent observations of the term for each.
OBSERVATIONS_A_DF <- 12

# For the contrasts of the mean that are orthogonal to the columns of `others`: Wald's statistic, times `scale` and
# divided by their number, is taken to have an F distribution with `df` degrees of freedom below.
reference <- function(fit, others) {
  design <- stats::model.matrix(fit)
  estimated <- fit$df - ncol(design)
  if (!estimated) return(list(scale = 1, df = Inf))
  left <- max(nrow(design) - fit$df + 1, 1)
  scale <- left / (nrow(design) - fit$reml * ncol(design))
  observations <- effective_observations(fit, others)
  if (has_plain_field(fit) && observations >= FEWEST_OBSERVATIONS) return(list(scale = scale, df = left))
  both <- qr(cbind(others, design))
  basis <- qr.Q(both)[, setdiff(seq_len(both$rank), seq_len(ncol(others))), drop = FALSE]
  mark <- function(name) if (name %in% names(fit$spatial$marks)) fit$spatial$columns[[MARKS[[name]]]]
  blend <- function(share, df) 1 / (share^2 / df + (1 - share^2) / left)
  smooth_df <- min(max(observations / OBSERVATIONS_A_DF, 1), SMOOTH_DF)
  df <- blend(smooth_share(cbind(fit$spatial$sites, mark("time")), basis), smooth_df)
  # A term that is constant in each replicate is as smooth as can be, but each replicate shows its error anew.
  replicate <- mark("replicate")
  if (length(replicate)) df <- min(df, blend(share_between(replicate, basis), max(length(unique(replicate)) - 2, smooth_df)))
  list(scale = scale, df = df)
}

wald_tail <- function(fit, at, statistic) {
  against <- reference(fit, stats::model.matrix(fit)[, !at, drop = FALSE])
  stats::pf(statistic * against$scale / sum(at), sum(at), against$df, lower.tail = FALSE)
}

# For the interval of one coefficient, in its standard errors.
mean_quantiles <- function(fit, name, level) {
  against <- reference(fit, stats::model.matrix(fit)[, names(fit$coefficients) != name, drop = FALSE])
  stats::qt((1 + c(-level, level)) / 2, against$df) / sqrt(against$scale)
}

# The tail of a likelihood ratio, by way of Wald's statistic that goes with it in a linear model.
ratio_tail <- function(large, others, statistic, df) {
  against <- reference(large, others)
  rows <- stats::nobs(large)
  wald <- if (is.finite(against$df)) rows * expm1(statistic / rows) else statistic
  stats::pf(wald * against$scale / df, df, against$df, lower.tail = FALSE)
}

# A weak field hides in the terms of the mean: its estimate shrinks, and with it their standard errors.
has_plain_field <- function(fit) {
  model <- fit$spatial
  design <- stats::model.matrix(fit)
  known <- if ("noise" %in% names(model$marks)) model$columns[[MARKS[["noise"]]]] else numeric(nrow(design))
  plain <- qr(design)
  noise_alone <- function(log_nugget) {
    deviations <- sqrt(exp(log_nugget) + known)
    white <- qr(design / deviations)
    restriction <- fit$reml * (sum(log(abs(diag(white$qr) / diag(plain$qr)))) - ncol(design) * log(2 * pi) / 2)
    sum(stats::dnorm(qr.resid(white, model$columns$value / deviations), log = TRUE) - log(deviations)) - restriction
  }
  whole <- log(mean(qr.resid(plain, model$columns$value)^2))
  fit$loglik - stats::optimize(noise_alone, whole + c(-20, 2), maximum = TRUE)$objective > PLAIN_FIELD
}

# How much of an orthonormal basis of those contrasts the replicates' means explain, beyond what they would by chance.
share_between <- function(replicate, basis) {
  counts <- drop(rowsum(rep(1, nrow(basis)), replicate))
  if (length(counts) >= nrow(basis) || !ncol(basis)) return(0)
  max(1 - (1 - mean(colSums(rowsum(basis, replicate)^2 / counts))) / (1 - length(counts) / nrow(basis)), 0)
}

# The same for a quadratic in the coordinates and the time.
smooth_share <- function(sites, basis) {
  centred <- scale(sites, scale = FALSE)
  products <- lapply(seq_len(ncol(sites)), function(axis) centred * centred[, axis])
  smooth <- qr(do.call(cbind, c(list(1, centred), products)))
  if (smooth$rank >= nrow(sites) || !ncol(basis)) return(1)
  max(1 - mean(colSums(qr.resid(smooth, basis)^2)) / (1 - smooth$rank / nrow(sites)), 0)
}
