# The scales that a model may be on. With `transform = "log"` the cluster answers in the value's own units. It knows
# nothing of a formula's own transform, as in `log(value) ~ 1`, so then the user must say which scale they mean.

as_transform <- function(transform) {
  if (!is.null(transform) && !identical(transform, "log")) invalid("`transform` must be \"log\", or NULL")
  transform
}

with_transform <- function(model, transform) {
  if (!is.null(as_transform(transform)) && any(offset_of(model$frame) != 0)) {
    invalid("`transform` cannot go with an offset; make that a term of the mean")
  }
  model$transform <- transform
  model
}

# Values on the scale where the fit is Gaussian. One that is too low to have a logarithm gives -Inf.
to_gaussian <- function(fit, values) {
  if (is.null(fit$spatial[["transform"]])) values else log(pmax(values + fit$parameters[["shift"]], 0))
}

to_value <- function(fit, gaussian) {
  if (is.null(fit$spatial[["transform"]])) gaussian else exp(gaussian) - fit$parameters[["shift"]]
}

# What the transform adds to the fit's log-likelihood.
log_jacobian <- function(fit) {
  if (is.null(fit$spatial[["transform"]])) 0 else -sum(to_gaussian(fit, fit$spatial$columns$value))
}

# The mean and the variance in the cluster's prediction, on the scale where the model is Gaussian.
gaussian_part <- function(found) {
  if (all(LOG_COLUMNS %in% names(found))) stats::setNames(found[LOG_COLUMNS], c("mean", "variance")) else found
}

# The mean and the variance of measurements, and then those of their `logs`. An infinite variance has no mean.
lognormal_rows <- function(fit, logs) {
  variance <- -expm1(-logs$variance) * exp(2 * (logs$mean + logs$variance))
  log_mean <- ifelse(is.finite(variance), logs$mean, NA)
  list(to_value(fit, log_mean + logs$variance / 2), variance, log_mean, logs$variance)
}

# Whether an expression only adds columns and changes their units, so that it commutes with taking a mean.
is_linear <- function(expression) {
  if (!is.call(expression) || !length(all.vars(expression))) return(TRUE)
  parts <- as.list(expression)[-1]
  varies <- lengths(lapply(parts, all.vars)) > 0
  switch(deparse1(expression[[1]]),
    "$" = , "[" = , "[[" = is_linear(parts[[1]]),
    "I" = , "(" = , "+" = , "-" = , "as.numeric" = , "as.double" = all(vapply(parts, is_linear, NA)),
    "*" = sum(varies) == 1 && is_linear(parts[[which(varies)]]),
    "/" = !varies[2] && is_linear(parts[[1]]),
    FALSE
  )
}

# The text of a formula's response if that is a transform of the values, and otherwise NULL.
transformed_response <- function(terms) if (!is_linear(terms[[2]])) deparse1(terms[[2]])
