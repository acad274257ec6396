# Random effects, as the argument `effects` or a formula's `(1 | station)` asks for them.

# The values of `effects` that name no column.
RESERVED_EFFECTS <- c("none", "(site)")

is_call_to <- function(expression, names) is.call(expression) && deparse1(expression[[1]]) %in% names

# The `formula` without its random term. With it comes the `mark` that labels the levels, or else the `reserved` value.
split_effects <- function(formula, effects) {
  formula <- stats::as.formula(formula)
  sides <- split_terms(formula[[length(formula)]])
  for (bar in sides$random) {
    if (!identical(bar[[2]], 1) || is_call_to(bar[[3]], c("/", "+", "*"))) {
      advice <- "the only random term is a level, as in (1 | station), but see `slopes`"
      invalid("(", deparse1(bar), ") cannot be fitted; ", advice)
    }
    if (!is.null(effects)) invalid("a model has one set of effects; keep one random term, or `effects`")
    effects <- stats::as.formula(call("~", bar[[3]]), environment(formula))
    formula[[length(formula)]] <- if (is.null(sides$fixed)) 1 else sides$fixed
  }
  is_reserved <- is.character(effects) && isTRUE(effects %in% RESERVED_EFFECTS)
  list(
    formula = formula, had_term = length(sides$random) > 0,
    mark = if (!is_reserved) effects, reserved = if (is_reserved) effects
  )
}

# The `fixed` terms of a formula's right side, or NULL if it has none, and a list of the `random` ones.
split_terms <- function(side) {
  if (is_call_to(side, "(") && is_call_to(side[[2]], c("|", "||"))) return(list(random = list(side[[2]])))
  if (!is_call_to(side, c("+", "-")) || length(side) != 3) return(list(fixed = side))
  left <- split_terms(side[[2]])
  right <- if (is_call_to(side, "+")) split_terms(side[[3]]) else list(fixed = side[[3]])
  kept <- c(left$fixed, right$fixed)
  needs_sign <- length(kept) == 2 || is_call_to(side, "-")
  fixed <- if (needs_sign) as.call(c(side[[1]], kept)) else if (length(kept)) kept[[1]]
  list(fixed = fixed, random = c(left$random, right$random))
}

# R would work out the bar of `1 | station` as "or", which is TRUE for any label but 0.
refuse_grouping_bar <- function(variable, data, outside) {
  while (is_call_to(variable, "(")) variable <- variable[[2]]
  if (!is_call_to(variable, c("|", "||"))) return()
  is_truth <- function(side) is.logical(value_of(side, list(data = data, env = outside)))
  if (all(vapply(as.list(variable)[-1], is_truth, NA))) return()
  invalid(
    "the bar in `", deparse1(variable), "` means nothing here; name the column by itself, ",
    "write (1 | station) in the model's formula for random effects, or put an \"or\" in I()"
  )
}

# `step()` makes its formula from the fit's terms, which lack the random one. So the saved call has that as `effects`.
with_effects_apart <- function(called, split) {
  if (split$had_term) called[c("formula", "effects")] <- list(split$formula, split$mark)
  called
}

# The fit with that term back in its `formula`, where a change of the formula can keep, replace or drop it.
with_random_term <- function(fit) {
  if (!isTRUE(fit[["had_random_term"]])) return(fit)
  fit$formula[[3]] <- bquote(.(fit$formula[[3]]) + (1 | .(fit$call$effects[[2]])))
  fit$call$formula <- fit$formula
  fit$call$effects <- NULL
  fit
}

# A covariance from `describe_covariance()`, with the parameter `effect_variance` if that `is_wanted`.
with_effects <- function(covariance, is_wanted) {
  if (!is_wanted) return(covariance)
  parameters <- covariance$with_effects
  replace(covariance, c("names", "parameters"), list(vapply(parameters, `[[`, "", "name"), parameters))
}

has_effects <- function(model) "effects" %in% names(model[["marks"]]) || identical(model[["effects"]], "(site)")

# New sites may lack the labels of the effects. Each site is then a level of its own.
for_new_sites <- function(model, columns) {
  needed <- setdiff(all.vars(model[["marks"]][["effects"]]), names(model[["constants"]]))
  lacking <- setdiff(needed, c(columns, model$added))
  for (name in columns[tolower(columns) %in% tolower(lacking)]) {
    invalid("the new sites have `", name, "`, and the effects need ", toString(lacking), "; rename or drop that column")
  }
  if (length(lacking)) model$marks$effects <- NULL
  model
}

# The model with some of its mean's coefficients, the `slopes`, varying over the map on `knots` that are so far apart.
# It is then whole, and gets the record of its bases.
with_slopes <- function(model, slopes, knots) {
  if (inherits(slopes, "formula")) slopes <- attr(stats::terms(slopes, keep.order = TRUE), "term.labels")
  if (!length(c(slopes, knots))) return(with_bases(model))
  if (!all(length(slopes) > 0, is.numeric(knots), isTRUE(is.finite(knots)))) {
    invalid("give both `slopes` and `knots`, the step between their knots in the units of the range")
  }
  known <- coefficients_with_columns(model)
  for (name in setdiff(slopes, known)) {
    invalid("the slope `", name, "` must be among the mean's coefficients: ", toString(known))
  }
  with_bases(replace(model, c("slopes", "knots"), list(unname(slopes), as.double(knots))))
}

terms_of_slopes <- function(fit) {
  labels(fit$terms)[vapply(fit$spatial[["slopes"]], term_of_coefficient, 0L, model = fit$spatial)]
}

# Those of the mean's coefficients whose columns the cluster gets, in their order.
coefficients_with_columns <- function(model) utils::tail(model$labels, length(model[["mean"]]$covariates))
