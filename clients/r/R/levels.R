# A second test of a factor, for when a stretched field may mimic it: its levels as random effects. The field is then
# fitted with and without them, so the mean absorbs none of it. journal/bug-days-and-strips.md has the sizes.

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

# The cluster's test of effects by `level`, in the fit's model with this `mean`.
no_effects_tail <- function(fit, mean, level) {
  fit$spatial$marks$effects <- ~level
  fit$spatial$effects <- NULL
  fit$spatial$columns[[MARKS[["effects"]]]] <- as.double(level)
  fit$parameters[["effect_variance"]] <- fit$parameters[["variance"]] / 4
  again <- tryCatch(
    run_again(fit, mean = mean, test = list(effect_variance = 0), standard_errors = FALSE),
    cholla_error = function(error) if (error$code %in% c("cancelled", "unavailable")) stop(error)
  )
  c(again[["test"]]$p_value, NA_real_)[1]
}
