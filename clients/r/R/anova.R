#' Compare spatial models
#'
#' With several fits, each is compared with the one before it by a likelihood-ratio test, for which they must be nested.
#' The test is conservative if the smaller model has a parameter on a bound, such as a nugget of zero. With one fit, each
#' term of the mean gets a Wald test, given all the others.
#'
#' @param object,... Fits from [cholla()], of the same data.
#' @param test Only `"Chisq"`, which may also be called `"LRT"`.
#' @return A table of class `anova`.
#' @importFrom stats anova
#' @export
anova.cholla <- function(object, ..., test = c("Chisq", "LRT")) {
  match.arg(test)
  fits <- list(object, ...)
  if (!all(vapply(fits, inherits, NA, "cholla"))) invalid("anova() takes fits from cholla(), and no other argument")
  if (length(fits) == 1) wald_tests(object) else ratio_tests(fits)
}

wald_tests <- function(fit) {
  labels <- attr(fit$terms, "term.labels")
  term <- attr(stats::model.matrix(fit), "assign")
  statistic <- function(at) drop(fit$coefficients[at] %*% solve(fit$vcov$mean[at, at], fit$coefficients[at]))
  chisq <- vapply(seq_along(labels), function(index) statistic(term == index), 0)
  df <- tabulate(term, length(labels))[seq_along(labels)]
  as_anova(data.frame(Df = df, Chisq = chisq, row.names = labels), "Wald tests of the mean's terms, each given the others\n")
}

ratio_tests <- function(fits) {
  differ <- function(part) length(unique(lapply(fits, part))) > 1
  if (differ(function(fit) unname(cbind(fit$spatial$sites, stats::model.response(fit$spatial$frame))))) {
    invalid("the fits are of different data; a covariate with missing values may have dropped rows from one")
  }
  if (differ(function(fit) if (fit$reml) fit$spatial$columns)) {
    invalid("REML fits can only be compared with REML fits of the same mean; fit with reml = FALSE")
  }
  each <- function(f) vapply(fits, f, 0)
  table <- data.frame(npar = each(function(fit) fit$df), AIC = each(stats::AIC), BIC = each(stats::BIC))
  table$logLik <- each(function(fit) fit$loglik)
  table$Df <- c(NA, abs(diff(table$npar)))
  table$Chisq <- c(NA, pmax(2 * diff(table$logLik) * sign(diff(table$npar)), 0))
  table$Chisq[table$Df %in% 0] <- NA
  formulas <- vapply(fits, function(fit) deparse1(stats::formula(fit)), "")
  as_anova(table, c("Likelihood-ratio tests\n", sprintf("Model %d: %s", seq_along(fits), formulas)))
}

as_anova <- function(table, heading) {
  table[["Pr(>Chisq)"]] <- stats::pchisq(table$Chisq, table$Df, lower.tail = FALSE)
  structure(table, heading = heading, class = c("anova", "data.frame"))
}
