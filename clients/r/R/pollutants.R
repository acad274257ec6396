# Two pollutants, as a formula such as `cbind(no2, o3) ~ height` names them.

has_pollutants <- function(formula) length(formula) == 3 && is_call_to(formula[[2]], "cbind")

covariance_for <- function(formula, covariance) {
  if (has_pollutants(formula)) return(paste(c(covariance, "bivariate"), collapse = ","))
  if (any(grepl("bivariate", covariance))) invalid("give two pollutants as in cbind(a, b) ~ 1, and drop `bivariate`")
  covariance
}

# From `data` that has been read: a row for each value that was measured, and the user's `rows` that those are from.
stack_pollutants <- function(formula, data, marks) {
  if (!is.null(marks[["nugget_by"]])) invalid("each of two pollutants has its own nugget; drop `nugget_by`")
  labels <- pollutants_in(formula, data)
  rows <- lapply(labels, function(label) which(!is.na(data[[label]])))
  if (!all(lengths(rows))) invalid("`", labels[!lengths(rows)][1], "` has no value")
  count_gaps(nrow(data) - length(unique(unlist(rows))), nrow(data), "dropped")
  columns <- with_outside(data, c(formula, marks))
  for (name in setdiff(names(columns), names(data))) data[[name]] <- columns[[name]]
  long <- data[unlist(rows), setdiff(names(data), labels), drop = FALSE]
  long$value <- c(data[[labels[1]]][rows[[1]]], data[[labels[2]]][rows[[2]]])
  long$pollutant <- factor(rep(labels, lengths(rows)), labels)
  marks$pollutant <- stats::reformulate("pollutant", env = baseenv())
  own <- stats::delete.response(stats::terms(formula))
  formula[[2]] <- quote(value)
  for (term in further_terms(own)) formula[[3]] <- call("+", formula[[3]], str2lang(term))
  list(formula = formula, data = long, marks = marks, rows = unlist(rows), pair = list(labels = labels, terms = own))
}

further_terms <- function(terms) c(if (attr(terms, "intercept")) "pollutant", sprintf("%s:pollutant", labels(terms)))

# The columns of the mean. The second of a `pair` of pollutants gets each of the first one's again.
# R's own coding of those interactions would depend on the order of the terms.
design_of <- function(terms, frame, pair, contrasts = NULL) {
  if (is.null(pair)) return(stats::model.matrix(terms, frame, contrasts.arg = contrasts))
  first <- stats::model.matrix(pair$terms, frame, contrasts.arg = contrasts)
  if (!ncol(first)) return(first)
  second <- first * (frame$pollutant == pair$labels[2])
  colnames(second) <- sub("^\\(Intercept\\):", "", paste0(colnames(first), ":pollutant", pair$labels[2]))
  own <- attr(first, "assign")
  of_terms <- c(c("", labels(pair$terms))[own + 1], further_terms(pair$terms)[own + attr(terms, "intercept")])
  assign <- match(of_terms, labels(terms), 0)
  both <- cbind(first, second)[, order(assign), drop = FALSE]
  structure(both, assign = sort(assign), contrasts = attr(first, "contrasts"))
}

pollutants_in <- function(formula, data) {
  labels <- vapply(as.list(formula[[2]])[-1], deparse1, "", USE.NAMES = FALSE)
  if (length(labels) != 2 || sum(names(data) %in% labels) != 2) invalid("cbind() takes two columns of the data")
  if ("pollutant" %in% names(data) || any(c("value", ".", labels) %in% all.vars(formula[[3]]))) {
    invalid("with two pollutants, no column may be named `pollutant`, and the mean cannot have `.`, `value` or either")
  }
  labels
}
