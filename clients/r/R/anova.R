#' Compare spatial models
#'
#' With several fits, each is compared with the one before it by a likelihood-ratio test. With one fit, each term of the
#' mean gets a Wald test, given all the others.
#'
#' The null distributions are those of `test` in [cholla()]. Two fits get no p-value unless one is a special case of the
#' other, nor if the smaller lacks a whole field. Nor does a term of the mean that varies so slowly that the data are worth
#' fewer than 200 independent observations of it, such as a linear trend over ten ranges. The table's heading then says why.
#' Other tests of the mean are from F distributions, which allow for the covariance being estimated. They are cautious for a
#' smooth term if the field is weak, and for one that rests on few knots, levels or rows of a kind. A fit with a `local`
#' term gets none. The cluster may run the larger fit again: without its field, to check a test of the covariance, or by REML
#' if the mean can absorb much of the field, as a factor of regions does. A term gets no p-value if REML then finds a field
#' that could mimic any effect of it. Nor does it if its levels differ, but so they would in a field that is stretched
#' along them, such as one that is new each day, and the data cannot rule that out. Then fix the `range`, if you know it.
#' Under "spacetime", such a factor is first tested as a random effect, and gets that p-value if it is under 0.05.
#' In a model in time, a factor of the sites gets no p-value while the variance of their effects is estimated too,
#' or while the data do not rule out a field that lasts as long as they do.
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

# R's own method would take each ratio for chi-squared.
#' @importFrom stats drop1
#' @export
drop1.cholla <- function(object, scope, ...) {
  if (missing(scope)) scope <- stats::drop.scope(object)
  if (!is.character(scope)) scope <- labels(stats::terms(stats::update.formula(object, scope)))
  # A coefficient that varies over the map needs its term, which so gets an empty row. step() needs some row.
  kept <- intersect(scope, terms_of_slopes(object))
  table <- tested_drops(object, utils::getS3method("drop1", "default")(object, setdiff(scope, kept), ...))
  rownames(table)[1] <- "<none>"
  if (length(kept)) table[kept, ] <- NA
  table
}

tested_drops <- function(object, table) {
  if (is.null(table[["LRT"]])) return(table)
  design <- stats::model.matrix(object)
  tail <- function(row) {
    at <- attr(design, "assign") == match(rownames(table)[row], attr(object$terms, "term.labels"))
    ratio_tail(object, design[, !at, drop = FALSE], max(table$LRT[row], 0), table$Df[row])
  }
  tails <- lapply(seq_len(nrow(table))[-1], tail)
  table[["Pr(>Chi)"]] <- c(NA, p_values(tails))
  attr(table, "heading") <- c(attr(table, "heading"), withheld_notes(rownames(table)[-1], tails), sprintf("Warning: %s", warnings_of(object)))
  table
}

# That method keeps none of the larger fits, which a p-value needs.
#' @importFrom stats add1
#' @export
add1.cholla <- function(object, scope, ...) {
  table <- NextMethod()
  if (is.null(table[["LRT"]])) return(table)
  table[["Pr(>Chi)"]] <- NA_real_
  attr(table, "heading") <- c(attr(table, "heading"), "No p-values, as those need the larger fit itself; give both fits to anova().")
  table
}

wald_tests <- function(fit) {
  labels <- attr(fit$terms, "term.labels")
  term <- attr(stats::model.matrix(fit), "assign")
  statistic <- function(at) drop(fit$coefficients[at] %*% solve(fit$vcov$mean[at, at], fit$coefficients[at]))
  chisq <- vapply(seq_along(labels), function(index) statistic(term == index), 0)
  df <- tabulate(term, length(labels))[seq_along(labels)]
  table <- data.frame(Df = df, Chisq = chisq, row.names = labels)
  tails <- lapply(seq_along(labels), function(index) wald_tail(fit, term == index, chisq[index]))
  heading <- c("Wald tests of the mean's terms, each given the others\n", withheld_notes(labels, tails), sprintf("Warning: %s", warnings_of(fit)))
  as_anova(table, p_values(tails), heading)
}

# A test of the mean takes the covariance as known. That needs about this many independent observations.
FEWEST_OBSERVATIONS <- 200
TOO_SMOOTH <- "the data span too few ranges for so smooth a term, and no simple distribution is right"

# How many independent observations would estimate a contrast as well as the fit does, for the worst contrast of the
# mean that is orthogonal to the columns of `others`. Rows that are simply few do not count against it.
effective_observations <- function(fit, others) {
  times <- max(inflations(fit, others))
  if (times > 2) sum(row_weights(fit)) / times else Inf
}

# Whether a test of the coefficients `at` has too few of those. With the covariance fixed, the test is exact.
is_too_smooth <- function(fit, at, others = stats::model.matrix(fit)[, !at, drop = FALSE]) {
  fit$df > length(fit$coefficients) && effective_observations(fit, others) < FEWEST_OBSERVATIONS
}

# Each of `tails` is a p-value, or why there is none.
p_values <- function(tails) vapply(tails, function(tail) if (is.character(tail)) NA_real_ else tail, 0)

withheld_notes <- function(labels, tails) {
  note <- function(why) sprintf("No p-value for %s, as %s.", toString(labels[vapply(tails, identical, NA, why)]), why)
  unlist(lapply(unique(Filter(is.character, tails)), note))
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
  table$logLik <- each(maximum)
  tests <- lapply(seq_along(fits)[-1], function(nth) {
    pair <- fits[nth - 1:0][order(table$npar[nth - 1:0])]
    ratio_test(pair[[1]], pair[[2]])
  })
  column <- function(name) c(NA, vapply(tests, `[[`, 0, name))
  table[c("Df", "Chisq")] <- list(column("df"), column("statistic"))
  formulas <- vapply(fits, function(fit) deparse1(stats::formula(fit)), "")
  notes <- Map(function(test, nth) sprintf("Models %d and %d: %s", nth, nth + 1, test$remarks), tests, seq_along(tests))
  notes <- c(notes, sprintf("Model %d has not converged.", which(!vapply(fits, `[[`, NA, "converged"))))
  as_anova(table, column("p"), c("Likelihood-ratio tests\n", sprintf("Model %d: %s", seq_along(fits), formulas), unlist(notes)))
}

# The cases are those of the cluster's own tests; see journal/decisions/hypothesis-tests.md.
ratio_test <- function(small, large) {
  df <- large$df - small$df
  statistic <- max(2 * (maximum(large) - maximum(small)), 0)
  none <- function(why) list(df = df, statistic = statistic, p = NA_real_, remarks = paste("no p-value, as", why))
  # The values that turn the larger model into the smaller.
  absent <- c(ratio = 1, variance2 = 0, effect_variance = 0)
  absent[grep("^(slope_variance|scale_)", names(large$parameters), value = TRUE)] <- 0
  held <- c(small$fixed, absent[setdiff(names(absent), names(small$parameters))])
  if (has_local_term(large)) return(replace(none(LOCAL), "statistic", NA_real_))
  if (!df || !is_special_case(small, large, held)) return(replace(none("neither is a special case of the other"), "statistic", NA_real_))
  if (!small$converged || !large$converged) return(none("one of the fits has not converged"))
  if (length(small[["surplus"]]) != length(large[["surplus"]])) return(none("the fits count the Jacobian of different rows; fit both again"))
  if (is.na(statistic)) return(none("one of the fits has no log-likelihood"))
  is_mean_tested <- length(large$coefficients) > length(small$coefficients)
  if (is_mean_tested && is_too_smooth(large, others = stats::model.matrix(small))) return(none(TOO_SMOOTH))
  free <- setdiff(names(large$parameters), names(large$fixed))
  tested <- held[intersect(names(held), free)]
  is_zero <- function(name) isTRUE(tested[name] <= 1e-8 * sum(large$parameters[c("variance", "nugget")]))
  for (field in c("", "2")) {
    if (is_zero(paste0("variance", field)) && any(paste0(c("range", "smoothness"), field) %in% free)) {
      return(none("a field without variance has no range or smoothness, and the statistic is then not chi-squared"))
    }
  }
  if (is_zero("drift_variance") && "drift_range" %in% free) {
    return(none("a drift without variance has no range, and the statistic is then not chi-squared"))
  }
  is_polar <- all(c("ratio", "angle") %in% free)
  is_isotropy <- isTRUE(tested["ratio"] == 1)
  at_limit <- vapply(names(tested), function(name) identical(tested[[name]], as.double(large$domains[[name]]$upper$value)), NA)
  edges <- sum(vapply(grep("nugget|variance", names(tested), value = TRUE), is_zero, NA), at_limit) - (is_polar && is_isotropy)
  # With one of ratio and angle held, the hypothesis may be too near isotropy for a single degree of freedom.
  is_half_polar <- is_polar && !is_isotropy && sum(c("ratio", "angle") %in% names(tested)) == 1
  is_planar <- !large$spatial$geographic && ncol(large$spatial$sites) == 2
  is_cone <- is_polar && is_isotropy && (!is_planar || any(c("range", "range2") %in% names(large$fixed)))
  has_no_nugget <- function(fit) fit$parameters[["nugget"]] <= 2e-8 * fit$parameters[["variance"]]
  loses_nugget <- "nugget" %in% setdiff(free, names(tested)) && has_no_nugget(small) && !has_no_nugget(large)
  df <- df + is_half_polar + loses_nugget
  tail <- function(df) {
    if (statistic <= 0) return(1)
    if (is_mean_tested) ratio_tail(large, stats::model.matrix(small), statistic, df) else stats::pchisq(statistic, df, lower.tail = FALSE)
  }
  p <- tail(df)
  if (is.character(p)) return(none(p))
  p <- (p + tail(df - (edges > 0))) / 2
  is_bound <- any(edges > 1, is_half_polar, is_cone, loses_nugget, is_zero("variance"), is_zero("variance2"), is_zero("static_variance"))
  if (is_mean_tested && any(c("ratio", "angle") %in% names(tested))) {
    p <- min(CHANCE_PEAKS * p, 1)
    is_bound <- TRUE
  } else if (!is_mean_tested && p < NO_EVIDENCE && p > CERTAIN) {
    own <- tryCatch(own_p_value(large, tested), cholla_invalid_input = conditionMessage)
    if (is.character(own)) return(none(own))
    is_bound <- is_bound || own > 1.1 * p
    p <- max(p, own)
  }
  list(df = df, statistic = statistic, p = p, remarks = remarks(edges > 0, is_bound))
}

# Peaks of chance, and a mean that absorbs the field, inflate a statistic in ways that two fits do not show. So a p-value
# between these two is checked by the cluster's own test.
NO_EVIDENCE <- 0.5
CERTAIN <- 1e-50
# The highest peak of chance in the ratio and the angle is no higher than the highest of so many independent ones.
CHANCE_PEAKS <- 1e4

# That of the cluster's test of these values, or else why there is none.
own_p_value <- function(fit, tested) {
  if (identical(fit[["test"]]$data.name, hypothesis_name(tested))) return(fit$test$p.value)
  test <- run_again(fit, test = as.list(tested))[["test"]]
  if (is.null(test)) "the cluster did not find the maximum under that hypothesis" else test$p_value
}

is_special_case <- function(small, large, held) {
  # A model without effects is a special case of one with any.
  ignored <- if (!"effect_variance" %in% names(small$parameters)) "effects"
  marks <- function(fit) as.list(fit$spatial$columns)[MARKS[setdiff(names(fit$spatial$marks), ignored)]]
  scale <- function(fit) as.list(fit$spatial$columns)[small$spatial[["spread"]]$columns]
  # An extension that the smaller model lacks has further parameters, which may be fixed at anything.
  binding <- large$fixed[names(large$fixed) %in% c(names(small$parameters), names(held))]
  mean <- stats::model.matrix(small)
  offset <- offset_of(small$spatial$frame) - offset_of(large$spatial$frame)
  beyond <- qr.resid(qr(cbind(0, stats::model.matrix(large))), cbind(mean, offset))
  # Each covariance in time means something else by `time_range`.
  in_time <- function(fit) intersect(strsplit(c(fit[["covariance"]], "")[1], ",")[[1]], c("network", "separable", "spacetime"))
  centre <- function(fit) if ("angle" %in% names(fit$parameters) && !is.null(fit$spatial[["centre"]])) as.double(fit$spatial$centre)
  slopes <- function(fit) paste(fit$spatial[["slopes"]], fit$spatial[["knots"]])[seq_along(small$spatial[["slopes"]])]
  all(names(small$parameters) %in% names(large$parameters)) && identical(slopes(small), slopes(large)) && identical(marks(small), marks(large)) &&
    identical(scale(small), scale(large)) &&
    identical(in_time(small), in_time(large)) && (is.null(centre(small)) || identical(centre(small), centre(large))) &&
    identical(small$spatial[["transform"]], large$spatial[["transform"]]) &&
    small$spatial$geographic == large$spatial$geographic && isTRUE(all(held[names(binding)] == binding)) &&
    all(colSums(beyond^2) <= 1e-14 * colSums(cbind(mean, offset)^2))
}

remarks <- function(is_mixture, is_conservative) {
  c(
    if (is_mixture) "a value is at an end of its domain, so p is the mean of two tails, one with a degree of freedom fewer",
    if (is_conservative) "p is an upper bound, as the statistic has no simple distribution"
  )
}

as_anova <- function(table, p, heading) {
  table[["Pr(>Chisq)"]] <- p
  structure(table, heading = heading, class = c("anova", "data.frame"))
}
