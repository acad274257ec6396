#' Estimates of a spatial model
#'
#' [AIC()], [BIC()], [confint()] and [update()] work through these methods.
#'
#' @param object,x A fit from [cholla()].
#' @param which `"mean"` for the coefficients, or `"covariance"` for the covariance's parameters.
#'   `vcov()` leaves out those that are fixed or on a bound.
#' @param digits How many significant digits to show.
#' @param ... Ignored.
#' @return What the generic returns. A summary has the tables `coefficients` and `parameters`.
#' @export
summary.cholla <- function(object, ...) {
  errors <- function(which) unname(sqrt(diag(stats::vcov(object, which)))[names(stats::coef(object, which))])
  z <- object$coefficients / errors("mean")
  structure(class = "summary.cholla", list(
    fit = object,
    parameters = cbind(Estimate = object$parameters, "Std. Error" = errors("covariance")),
    coefficients = cbind(
      Estimate = object$coefficients, "Std. Error" = errors("mean"),
      "z value" = z, "Pr(>|z|)" = 2 * stats::pnorm(-abs(z))
    )
  ))
}

#' @rdname summary.cholla
#' @export
print.summary.cholla <- function(x, digits = max(3, getOption("digits") - 3), ...) {
  parameters <- ifelse(is.na(x$parameters), "-", formatC(x$parameters, digits = digits, format = "g"))
  report(x$fit, noquote(parameters, right = TRUE), function() stats::printCoefmat(x$coefficients, digits), digits)
  invisible(x)
}

#' @rdname summary.cholla
#' @export
print.cholla <- function(x, digits = max(3, getOption("digits") - 3), ...) {
  report(x, x$parameters, function() print(x$coefficients, digits = digits), digits)
  invisible(x)
}

report <- function(fit, parameters, print_mean, digits) {
  name <- sub("^(.)", "\\U\\1", c(fit[["covariance"]], "matern")[1], perl = TRUE)
  cat(sprintf("%s model of %d sites, fitted by %s\n", name, stats::nobs(fit), if (fit$reml) "REML" else "ML"))
  if (length(fit$na.action)) cat("(", stats::naprint(fit$na.action), ")\n", sep = "")
  cat("\nCall:", deparse(fit$call), sep = "\n")
  cat("\nCovariance", if (fit$spatial$geographic) " (range in km)", ":\n", sep = "")
  print(parameters, digits = digits)
  if (length(fit$coefficients)) {
    cat("\nMean:\n")
    print_mean()
  }
  outcome <- if (fit$converged) "converged" else "NOT converged"
  cat(sprintf("\nlogLik %.3f, AIC %.3f; %s after %d evaluations\n", fit$loglik, stats::AIC(fit), outcome, fit$evaluations))
  cat(sprintf("Warning: %s\n", fit$warnings), sep = "")
}

#' @rdname summary.cholla
#' @importFrom stats coef
#' @export
coef.cholla <- function(object, which = c("mean", "covariance"), ...) {
  switch(match.arg(which), mean = object$coefficients, covariance = object$parameters)
}

#' @rdname summary.cholla
#' @importFrom stats vcov
#' @export
vcov.cholla <- function(object, which = c("mean", "covariance"), ...) object$vcov[[match.arg(which)]]

#' @rdname summary.cholla
#' @importFrom stats logLik
#' @export
logLik.cholla <- function(object, ...) {
  contrasts <- stats::nobs(object) - object$reml * length(object$coefficients)
  structure(object$loglik, df = object$df, nobs = contrasts, class = "logLik")
}

#' @rdname summary.cholla
#' @importFrom stats nobs
#' @export
nobs.cholla <- function(object, ...) nrow(object$spatial$sites)
