# A second test of a factor, for when a stretched field may mimic it: its levels as random effects. The field is then
# fitted with and without them, so the mean absorbs none of it. journal/bugs/days-and-strips.md has the sizes.

# Fewer levels show their variance too poorly.
FEWEST_RANDOM_LEVELS <- 8

# The level of each row, if the `columns` of a design are those of one factor beside an intercept.
levels_in <- function(columns) {
  patterns <- do.call(paste, as.data.frame(unname(columns)))
  level <- match(patterns, unique(patterns))
  if (max(level) == ncol(columns) + 1) level
}

# The p-value for no variance among the levels of the factor that the columns of `others` lack. NA if there is none.
random_levels_tail <- function(fit, others) {
  design <- stats::model.matrix(fit)
  is_tested <- !colnames(design) %in% colnames(others)
  mean <- fit$spatial$mean
  suits <- all(
    mean$intercept, !is_tested[1], sum(!is_tested) == ncol(others), length(mean$covariates) == ncol(design) - 1,
    # A model has one set of effects. Under anisotropy this test finds strips that are not there.
    !c("effect_variance", "ratio") %in% names(fit$parameters)
  )
  level <- if (suits) levels_in(design[, is_tested, drop = FALSE])
  if (max(level, 0) < FEWEST_RANDOM_LEVELS) return(NA_real_)
  mean[c("covariates", "reml")] <- list(I(mean$covariates[!is_tested[-1]]), TRUE)
  once(fit, paste("random", toString(which(is_tested))), no_effects_tail(fit, mean, level))
}

# The cluster's test of effects by `level`, in the fit's model with this `mean`. It starts from estimates that the
# levels have distorted, and may stay on a lesser peak without the effects. So that model is also fitted afresh.
no_effects_tail <- function(fit, mean, level) {
  tried <- function(model, ...) {
    tryCatch(
      run_again(model, mean = mean, standard_errors = FALSE, ...),
      cholla_error = function(error) if (error$code %in% c("cancelled", "unavailable")) stop(error)
    )
  }
  afresh <- tried(replace(fit, "parameters", list(fit$parameters[names(fit$fixed)])))
  fit$spatial$marks$effects <- ~level
  fit$spatial$effects <- NULL
  fit$spatial$columns[[MARKS[["effects"]]]] <- as.double(level)
  fit$parameters[["effect_variance"]] <- fit$parameters[["variance"]] / 4
  again <- tried(fit, test = list(effect_variance = 0))
  gain <- again[["loglik"]] - afresh[["loglik"]]
  if (!length(gain) || is.null(again[["test"]]$p_value)) return(NA_real_)
  max(again[["test"]]$p_value, stats::pchisq(2 * gain, 1, lower.tail = FALSE) / 2)
}

HIDDEN <- "the mean gives each site its own level, which cannot be told from random effects or a field that lasts"

is_estimated <- function(fit, name) name %in% setdiff(names(fit$parameters), names(fit$fixed))

site_labels <- function(fit) do.call(paste, as.data.frame(unname(fit$spatial$sites)))

# Whether the mean gives each of the rows' `labels` its own level, and any columns of `others` do not.
takes_up <- function(fit, labels, others = NULL) {
  design <- stats::model.matrix(fit)
  if (length(unique(labels)) > ncol(design)) return(FALSE)
  indicators <- outer(labels, unique(labels), "==") + 0
  takes_all <- function(columns) !is.null(columns) && !ncol(contrasts_beyond(columns, indicators))
  takes_all(design) && !takes_all(others)
}

# Whether a model in time estimates how far its sites differ by chance, in a way of which the data say nothing once the
# tested term has taken up the sites' levels.
hides_effects <- function(fit, others) {
  if (!"time_range" %in% names(fit$parameters) || !takes_up(fit, site_labels(fit), others)) return(FALSE)
  effects <- mark_of(fit, "effects")
  if (is_estimated(fit, "effect_variance") && (is.null(effects) || takes_up(fit, effects, others))) return(TRUE)
  may_last <- function(range, variance) is_estimated(fit, range) && !isTRUE(fit$fixed[variance] == 0)
  has_slow_term <- any(may_last("drift_range", "drift_variance"), may_last("range2", "variance2"))
  any(has_slow_term, is_estimated(fit, "static_variance")) && takes_up_what_lasts(fit, others)
}

# Each replicate has a field of its own.
takes_up_what_lasts <- function(fit, others) takes_up(fit, paste(site_labels(fit), mark_of(fit, "replicate")), others)

# Only the changes at each site then show whether its level is the field's.
may_hide_a_lasting_field <- function(fit, others = NULL) {
  is_estimated(fit, "time_range") && takes_up_what_lasts(fit, others)
}
