# What a test of the mean is compared with, when the covariance was estimated. journal/bugs/flat-mean.md and
# journal/bugs/patches-in-a-weak-field.md have the sizes.

# A field is plain to see if it raises the log-likelihood this far above that of noise alone.
PLAIN_FIELD <- 20
# It does if its variance and its range are each so many standard errors from zero. A field without a range is only noise.
PLAIN_ERRORS <- 10
# Otherwise, the error of a term that varies over the whole region is known to about this many degrees of freedom.
SMOOTH_DF <- 3
# It has fewer, down to one, unless the data are worth this many independent observations of the term for each.
OBSERVATIONS_A_DF <- 12
# A term that is constant in each of some cells has a degree of freedom for so many of them. Each contrast of the whole
# mean that is constant in them uses up so many.
CELLS_A_DF <- 8
CELLS_A_CONTRAST <- 3
# A mean with more such contrasts than this absorbs too much of the field for maximum likelihood, unless the field is plain
# and the data are worth so many observations for each.
MOST_ABSORBED <- 2.5
OBSERVATIONS_A_CONTRAST <- 100
# So does any mean that has fewer rows than this for each contrast.
ROWS_A_COEFFICIENT <- 4
# If REML makes the variance of a term's errors so many times larger, its field has run off to where it can mimic any effect.
MOST_GROWTH <- 100
MIMICKED <- "a field of very long range fits the data as well, and cannot be told from such an effect"
# If the field may be stretched, a p-value is only an upper bound, and that for a known covariance is a lower one. It is withheld
# if they lie on either side of this level, and so many times apart. See journal/bugs/days-and-strips.md.
DECISIVE <- 0.05
FAR_APART <- 3
UNDECIDED <- "its levels differ, but the data do not rule out a field that is stretched along them and would do the same"
LOCAL <- "a `local` term is worked out from the values"

# For the contrasts of the mean that are orthogonal to the columns of `others`: Wald's statistic, times `scale` and
# divided by their number, is taken to have an F distribution with `df` degrees of freedom below. There may be a reason
# why a p-value is `withheld`. `restricted` is the fit by REML, or why it is lacking, and is only evaluated if it is needed.
# If all this holds only for a short range, `if_wide` is the same for a wide field, which has the p-value `wide_tail`.
reference <- function(fit, others, restricted = by_reml(fit)) {
  if (fit$df == length(fit$coefficients)) return(list(scale = 1, df = Inf))
  own <- reference_as_fitted(fit, others)
  absorbed <- max(0, vapply(cells(fit), `[[`, 0, "absorbed"))
  is_ample <- own$is_plain && own$units >= OBSERVATIONS_A_CONTRAST * absorbed
  has_few_rows <- sum(row_weights(fit)) < ROWS_A_COEFFICIENT * (length(fit$coefficients) - 1)
  if (!has_few_rows && (absorbed <= MOST_ABSORBED || is_ample)) return(own)
  if (is.character(restricted)) return(list(withheld = restricted))
  contrasts <- crossprod(contrasts_beyond(others, stats::model.matrix(fit)), stats::model.matrix(fit))
  errors <- function(vcov) contrasts %*% vcov %*% t(contrasts)
  growth <- function(vcov) mean(diag(solve(errors(fit$vcov$mean), errors(vcov))))
  # Satterthwaite's, from how far the errors move with the covariance.
  spread <- log(vapply(restricted$beside, growth, 0) / growth(restricted$vcov$mean)) / BESIDE
  df <- max(2 / sum(spread^2), SMOOTH_DF)
  grown <- growth(restricted$vcov$mean)
  # The restricted likelihood allows for what the mean absorbs, so the errors are taken to be at least as large as its own.
  against <- function(levels) {
    own <- reference_as_fitted(fit, others, levels)
    theirs <- reference_as_fitted(restricted, others, levels)
    list(scale = min(own$scale, theirs$scale / grown), df = min(own$df, theirs$df, df), withheld = if (grown > MOST_GROWTH) MIMICKED)
  }
  levels <- Filter(function(level) !isTRUE(level$is_stretched), cells(fit))
  # Rows that are near in time alone share nothing of a field whose range is short.
  wide <- c(against(cells(fit)), is_bound = length(levels) < length(cells(fit)))
  if (!isTRUE(restricted$has_short_range)) return(wide)
  c(against(levels), list(is_bound = wide$is_bound, if_wide = wide, wide_tail = min(restricted$wide_tail, RULED_OUT)))
}

# The same for a p-value, which is no less than any `lasting_tail`: that of a field which could mimic the term.
reference_of_test <- function(fit, others, restricted = by_reml(fit)) {
  if (has_local_term(fit)) return(list(withheld = LOCAL))
  if (hides_effects(fit, others)) return(list(withheld = HIDDEN))
  if (!may_hide_a_lasting_field(fit, others)) return(reference(fit, others, restricted))
  if (is.character(restricted)) return(list(withheld = restricted))
  if (!isTRUE(restricted$lasting_tail < RULED_OUT)) return(list(withheld = HIDDEN))
  c(reference(fit, others, restricted), lasting_tail = restricted$lasting_tail)
}

# The same from the fit's own estimates. It also says whether the field `is_plain`, and how many independent `units` there are.
reference_as_fitted <- function(fit, others, levels = cells(fit)) {
  design <- stats::model.matrix(fit)
  weights <- row_weights(fit)
  observations <- effective_observations(fit, others)
  # Rows at one station count as one, if the term does not tell them apart. A smoother term is allowed for below.
  units <- sum(weights) / if (observations >= FEWEST_OBSERVATIONS) max(mean(inflations(fit, others)), 1) else 1
  left <- max(units - fit$df + 1, min(sum(weights) - fit$df + 1, SMOOTH_DF), 1)
  scale <- left / max(units - fit$reml * ncol(design), left)
  is_plain <- observations >= FEWEST_OBSERVATIONS && isTRUE(has_plain_field(fit))
  answer <- function(df) list(scale = scale, df = min(df, components_df(fit, others, left)), is_plain = is_plain, units = units)
  if (is_plain) return(answer(left))
  basis <- contrasts_beyond(sqrt(weights) * others, sqrt(weights) * design)
  blend <- function(share, df) blended(share, df, left)
  smooth_df <- min(max(observations / OBSERVATIONS_A_DF, 1), SMOOTH_DF)
  df <- blend(smooth_share(cbind(fit$spatial$sites, mark_of(fit, "time")), basis, weights), smooth_df)
  of_replicates <- 0
  for (level in levels) {
    share <- share_between(level$cell, basis, weights)
    if (level$is_replicate) {
      # A term that is constant in each replicate is as smooth as can be, but each replicate shows its error anew.
      of_replicates <- share
      df <- min(df, blend(share, max(level$count - 1 - level$absorbed, smooth_df)))
    } else {
      spare <- level$count - CELLS_A_CONTRAST * level$absorbed
      df <- min(df, blend(max(share - of_replicates, 0), max(spare / CELLS_A_DF, smooth_df)))
    }
  }
  answer(df)
}

# This, `wald_tail` and `ratio_tail` give a p-value, or else why there is none. The `second` p-value is only evaluated if the
# first is undecided.
tail_against <- function(against, statistic, df, second) {
  if (!is.null(against$withheld)) return(against$withheld)
  tail_of <- function(against) stats::pf(statistic * against$scale / df, df, against$df, lower.tail = FALSE)
  # A test that has ruled out a field is no more certain than that ruling, unless it would hold in that field too.
  if_wide <- if (length(against$if_wide)) min(against$wide_tail, tail_of(against$if_wide))
  tail <- max(tail_of(against), against$lasting_tail, if_wide)
  least <- stats::pchisq(statistic, df, lower.tail = FALSE)
  if (!isTRUE(against$is_bound) || !isTRUE(tail > DECISIVE && least < min(DECISIVE, tail / FAR_APART))) return(tail)
  if (isTRUE(second < DECISIVE)) second else UNDECIDED
}

wald_tail <- function(fit, at, statistic, ...) {
  if (is_too_smooth(fit, at)) return(TOO_SMOOTH)
  others <- stats::model.matrix(fit)[, !at, drop = FALSE]
  tail <- tail_against(reference_of_test(fit, others, ...), statistic, sum(at), random_levels_tail(fit, others))
  if (is.character(tail)) tail else max(tail, unpooled_tail(fit, others))
}

# For the interval of one coefficient, in its standard errors.
mean_quantiles <- function(fit, name, level) {
  against <- reference(fit, stats::model.matrix(fit)[, names(fit$coefficients) != name, drop = FALSE])
  if (isTRUE(1 - level < against$wide_tail)) against <- against$if_wide
  stats::qt((1 + c(-level, level)) / 2, against$df) / sqrt(against$scale)
}

# The tail of a likelihood ratio, by way of Wald's statistic that goes with it in a linear model.
ratio_tail <- function(large, others, statistic, df) {
  if (is_too_smooth(large, others = others)) return(TOO_SMOOTH)
  against <- reference_of_test(large, others)
  if (!is.null(against$withheld)) return(against$withheld)
  rows <- sum(row_weights(large))
  wald <- if (is.finite(against$df)) rows * expm1(statistic / rows) else statistic
  tail_against(against, wald, df, random_levels_tail(large, others))
}

# A weak field hides in the terms of the mean: its estimate shrinks, and with it their standard errors.
has_plain_field <- function(fit) {
  if (length(grep("^(nugget|scale_|slope_variance|effect_variance)", names(fit$parameters))) == 1) return(gain_over_noise(fit) > PLAIN_FIELD)
  own <- c("variance", "range")
  isTRUE(all(fit$parameters[own] > PLAIN_ERRORS * sqrt(diag(fit$vcov$covariance))[own])) || gain_over_the_rest(fit) > PLAIN_FIELD
}

# How far the field raises the log-likelihood above that of all else in the model: kinds, a scale, effects and slopes. The
# cluster fits that, with a field of next to nothing. NA if it cannot, or is gone, and tests are then as cautious as for a weak field.
gain_over_the_rest <- function(fit) once(fit, paste("without field", fit$reml), {
  all <- fit$parameters
  is_nugget <- startsWith(names(all), "nugget")
  is_field <- names(all) %in% c("variance", "variance2", "static_variance")
  is_free <- is_nugget | grepl("^(scale_|slope_variance|effect_variance|drift_)", names(all)) & !names(all) %in% names(fit$fixed)
  all[is_nugget] <- all[is_nugget] + sum(all[is_field])
  all[is_field] <- 1e-9 * min(all[is_nugget])
  mean <- fit$spatial[["mean"]]
  if (fit$reml) mean$reml <- TRUE
  rest <- tryCatch(
    run_again(replace(fit, c("fixed", "parameters"), list(all[!is_free], all)), mean = mean, standard_errors = FALSE),
    cholla_error = function(error) if (inherits(error, "cholla_cancelled")) stop(error)
  )
  fit$loglik - c(rest[["loglik"]], NA)[1]
})

# The same for a model with nothing else but one nugget.
gain_over_noise <- function(fit) {
  values <- to_gaussian(fit, fit$spatial$columns$value)
  design <- stats::model.matrix(fit)
  known <- known_noise(fit)
  plain <- qr(design)
  noise_alone <- function(log_nugget) {
    deviations <- sqrt(exp(log_nugget) + known)
    white <- qr(design / deviations)
    restriction <- fit$reml * (sum(log(abs(diag(white$qr) / diag(plain$qr)))) - ncol(design) * log(2 * pi) / 2)
    sum(stats::dnorm(qr.resid(white, values / deviations), log = TRUE) - log(deviations)) - restriction
  }
  whole <- log(mean(qr.resid(plain, values)^2))
  fit$loglik - log_jacobian(fit) - stats::optimize(noise_alone, whole + c(-20, 2), maximum = TRUE)$objective
}

# How much of an orthonormal basis of weighted contrasts a quadratic in the coordinates and the time explains, beyond what
# it would by chance.
smooth_share <- function(sites, basis, weights) {
  centred <- scale(sites, scale = FALSE)
  products <- lapply(seq_len(ncol(sites)), function(axis) centred * centred[, axis])
  smooth <- qr(sqrt(weights) * do.call(cbind, c(list(1, centred), products)))
  if (smooth$rank >= sum(weights) || !ncol(basis)) return(1)
  max(1 - mean(colSums(qr.resid(smooth, basis)^2)) / (1 - smooth$rank / sum(weights)), 0)
}
