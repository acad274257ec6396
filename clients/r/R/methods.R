#' Estimates of a spatial model
#'
#' [AIC()], [BIC()], [update()], [drop1()] and [step()] work through these methods. See also [fitted()][fitted.cholla],
#' [anova()][anova.cholla] and [predict()][predict.cholla].
#'
#' `confint()` gives Wald intervals for the mean. Like a summary's p-values, they are from t distributions, which allow for
#' the covariance being estimated. For the covariance's parameters it gives profile likelihood intervals, with `NA` for an end
#' that was not found. The cluster runs the fit again for those, unless it was made with such `intervals`.
#' `sigma()` is the root of the nugget, and `deviance()` is minus twice the log-likelihood.
#'
#' @param object,x,fit,formula A fit from [cholla()].
#' @param which `"mean"` for the coefficients, or `"covariance"` for the covariance's parameters.
#'   `vcov()` leaves out those that are fixed or on a bound.
#' @param digits How many significant digits to show.
#' @param parm Coefficients or parameters of the covariance, by name, or by place among those that `which` selects.
#' @param level The confidence level.
#' @param use.fallback,scale,k As for the generics. Only `k` has an effect.
#' @param ... Not used; a warning says so.
#' @return What the generic returns. A summary has the tables `coefficients` and `parameters`.
#' @export
summary.cholla <- function(object, ...) {
  chkDots(...)
  errors <- function(which) unname(sqrt(diag(stats::vcov(object, which)))[names(stats::coef(object, which))])
  z <- object$coefficients / errors("mean")
  # A saved fit has its summary without a cluster, which is tried at most once.
  lacking <- function(error) {
    if (inherits(error, "cholla_cancelled")) stop(error)
    sprintf("that takes a fit by REML, which no cluster has run (%s)", conditionMessage(error))
  }
  delayedAssign("restricted", tryCatch(by_reml(object), cholla_error = lacking))
  tails <- lapply(seq_along(z), function(nth) wald_tail(object, seq_along(z) == nth, z[[nth]]^2, restricted))
  structure(class = "summary.cholla", list(
    fit = object,
    parameters = cbind(Estimate = object$parameters, "Std. Error" = errors("covariance")),
    coefficients = cbind(
      Estimate = object$coefficients, "Std. Error" = errors("mean"),
      "z value" = z, "Pr(>|z|)" = p_values(tails)
    ),
    note = withheld_notes(names(z), tails)
  ))
}

#' @rdname summary.cholla
#' @export
print.summary.cholla <- function(x, digits = max(3, getOption("digits") - 3), ...) {
  chkDots(...)
  parameters <- ifelse(is.na(x$parameters), "-", formatC(x$parameters, digits = digits, format = "g"))
  print_mean <- function() {
    stats::printCoefmat(x$coefficients, digits)
    writeLines(strwrap(x$note))
  }
  report(x$fit, noquote(parameters, right = TRUE), print_mean, digits)
  invisible(x)
}

#' @rdname summary.cholla
#' @export
print.cholla <- function(x, digits = max(3, getOption("digits") - 3), ...) {
  chkDots(...)
  report(x, x$parameters, function() print(x$coefficients, digits = digits), digits)
  invisible(x)
}

report <- function(fit, parameters, print_mean, digits) {
  name <- sub("^(.)", "\\U\\1", c(fit[["covariance"]], "matern")[1], perl = TRUE)
  cat(sprintf("%s model of %d sites, fitted by %s\n", name, stats::nobs(fit), if (fit$reml) "REML" else "ML"))
  if (length(fit$na.action)) cat("(", stats::naprint(fit$na.action), ")\n", sep = "")
  cat("\nCall:", deparse(fit$call), sep = "\n")
  cat("\nCovariance", " (range in ", distance_unit(fit$spatial), "):\n", sep = "")
  print(parameters, digits = digits)
  levels <- fit$spatial[["nugget_levels"]]
  if (length(levels)) cat("The nuggets are those of the levels ", toString(levels), ", in turn.\n", sep = "")
  if (length(fit$coefficients)) {
    cat("\nMean:\n")
    print_mean()
    writeLines(strwrap(fit[["notes"]]))
  }
  outcome <- if (fit$converged) "converged" else "NOT converged"
  cat(sprintf("\nlogLik %.3f, AIC %.3f; %s after %d evaluations\n", fit$loglik, stats::AIC(fit), outcome, fit$evaluations))
  cat(sprintf("The covariance's standard errors are from the %s information.\n", fit[["information"]]))
  if (!is.null(fit[["intervals"]])) {
    cat("\nProfile likelihood intervals:\n")
    print(fit$intervals, digits = digits)
  }
  if (!is.null(fit[["test"]])) print(fit$test, digits = digits + 2)
  cat(sprintf("Warning: %s\n", fit$warnings), sep = "")
}

#' @rdname summary.cholla
#' @importFrom stats coef
#' @export
coef.cholla <- function(object, which = c("mean", "covariance"), ...) {
  chkDots(...)
  switch(match.arg(which), mean = object$coefficients, covariance = remember_estimates(object)$parameters)
}

#' @rdname summary.cholla
#' @importFrom stats vcov
#' @export
vcov.cholla <- function(object, which = c("mean", "covariance"), ...) {
  chkDots(...)
  object$vcov[[match.arg(which)]]
}

#' @rdname summary.cholla
#' @importFrom stats logLik
#' @export
logLik.cholla <- function(object, ...) {
  chkDots(...)
  contrasts <- stats::nobs(object) - object$reml * length(object$coefficients)
  structure(maximum(object), df = if (has_local_term(object)) NA else object$df, nobs = contrasts, class = "logLik")
}

#' @rdname summary.cholla
#' @importFrom stats nobs
#' @export
nobs.cholla <- function(object, use.fallback = FALSE, ...) {
  chkDots(...)
  nrow(object$spatial$sites)
}

#' @rdname summary.cholla
#' @importFrom stats confint
#' @export
confint.cholla <- function(object, parm, level = 0.95, which = c("mean", "covariance"), ...) {
  chkDots(...)
  which <- match.arg(which)
  own <- names(stats::coef(object, which))
  parm <- if (missing(parm)) own else if (is.numeric(parm)) own[parm] else parm
  known <- c(names(object$coefficients), names(object$parameters))
  if (!all(parm %in% known)) invalid("`parm` must be among ", toString(known))
  quantiles <- tail_quantiles(level)
  if (any((parm %in% own) == (which == "mean"))) warnings_of(object)
  # A covariate may be called `range`.
  is_mean <- (parm %in% own) == (which == "mean")
  wald <- function(name) object$coefficients[[name]] + mean_quantiles(object, name, level) * sqrt(object$vcov$mean[name, name])
  ends <- matrix(NA_real_, length(parm), 2, dimnames = list(parm, paste(format(100 * stats::pnorm(quantiles), trim = TRUE, scientific = FALSE, digits = 3), "%")))
  ends[is_mean, ] <- t(vapply(parm[is_mean], wald, c(0, 0)))
  ends[!is_mean, ] <- profile_ends(object, parm[!is_mean], level)
  ends
}

# Wald's intervals would not do for the covariance. See journal/bugs/r-covariance-inference.md.
profile_ends <- function(fit, names, level) {
  held <- intersect(names, c(names(fit$fixed), if (isTRUE(fit$fixed["ratio"] == 1)) "angle"))
  if (length(held)) warning("there is no interval for what is fixed: ", toString(held), call. = FALSE)
  found <- fit[["intervals"]]
  found <- if (!is.null(found) && found[1, "level"] == level) found
  if (length(wanted <- setdiff(names, c(held, rownames(found))))) {
    again <- run_again(fit, intervals = I(wanted), level = level)
    for (message in setdiff(again$warnings, fit$warnings)) warning(warningCondition(message, class = "cholla_warning"))
    if (!again$converged) warning("there is no interval, as the fit has not converged", call. = FALSE)
    found <- rbind(found, interval_ends(again[["intervals"]]))
  }
  if (is.null(found)) NA_real_ else found[match(names, rownames(found)), c("lower", "upper")]
}

tail_quantiles <- function(level) {
  if (!is.numeric(level) || length(level) != 1 || !isTRUE(level > 0 && level < 1)) invalid("`level` must be between 0 and 1")
  stats::qnorm((1 + c(-level, level)) / 2)
}

#' @rdname summary.cholla
#' @importFrom stats sigma
#' @export
sigma.cholla <- function(object, ...) {
  chkDots(...)
  sqrt(object$parameters[["nugget"]])
}

#' @rdname summary.cholla
#' @importFrom stats deviance
#' @export
deviance.cholla <- function(object, ...) {
  chkDots(...)
  -2 * maximum(object)
}

#' @rdname summary.cholla
#' @importFrom stats df.residual
#' @export
df.residual.cholla <- function(object, ...) {
  chkDots(...)
  stats::nobs(object) - length(object$coefficients)
}

#' @rdname summary.cholla
#' @importFrom stats extractAIC
#' @export
extractAIC.cholla <- function(fit, scale = 0, k = 2, ...) {
  chkDots(...)
  if (fit$reml) invalid("REML fits with different means cannot be compared; fit with reml = FALSE")
  c(fit$df, stats::AIC(fit, k = k))
}

#' @rdname summary.cholla
#' @importFrom stats model.frame
#' @export
model.frame.cholla <- function(formula, ...) {
  chkDots(...)
  formula$spatial$frame
}

#' @rdname summary.cholla
#' @importFrom stats model.matrix
#' @export
model.matrix.cholla <- function(object, ...) {
  chkDots(...)
  design_of(object$terms, object$spatial$frame, object$spatial[["pair"]], object$spatial$contrasts)
}

#' @importFrom stats terms
#' @export
terms.cholla <- function(x, ...) if (is.null(x$spatial[["pair"]])) x$terms else stats::terms(x$spatial$pair$formula)

#' @importFrom stats update
#' @export
update.cholla <- function(object, formula., ...) {
  called <- match.call()
  object$formula <- if (missing(formula.)) object$call$formula else users_formula(object$spatial)
  if (!"effects" %in% names(called)) object <- with_random_term(object)
  called$object <- object
  eval(`[[<-`(called, 1, quote(stats::update.default)), parent.frame())
}

# What a fit has maximized. Under a transform, `loglik` also has the Jacobian of rows that the likelihood is no density of.
maximum <- function(fit) sum(fit$loglik, fit[["surplus"]])
