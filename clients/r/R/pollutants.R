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
  pair <- list(labels = labels, terms = own, formula = formula, rows = nrow(data))
  formula[[2]] <- quote(value)
  for (term in further_calls(own)) formula[[3]] <- call("+", formula[[3]], term)
  list(formula = formula, data = long, marks = marks, rows = unlist(rows), pair = pair)
}

# A label for each value, from one for each of the user's rows, or for each of those that were fitted.
by_value <- function(labels, model) {
  if (is.null(labels) || is.null(model[["marks"]][["pollutant"]]) || sum(dim(labels) > 1) > 1) return(labels)
  rows <- users_rows(model)
  if (length(labels) == pair_of(model)$rows) return(labels[rows])
  if (length(labels) != length(unique(rows))) {
    invalid("`groups` must have a label for each of the data's ", model$pair$rows, " rows")
  }
  labels[match(rows, sort(unique(rows)))]
}

# Nothing for a model of one pollutant.
pair_of <- function(model) {
  if (is.null(model[["pair"]]) && !is.null(model[["marks"]][["pollutant"]])) {
    invalid("an earlier version saved this fit of two pollutants without its formula and its rows; fit it again")
  }
  model[["pair"]]
}

# As the user wrote it, but for any random term.
users_formula <- function(model) if (is.null(pair_of(model))) stats::formula(model$terms) else model$pair$formula

# The model as the program's files have it, with a column for each pollutant. Its `values` lists those.
unstacked <- function(model) {
  if (is.null(model[["marks"]][["pollutant"]])) return(c(model, values = "value"))
  of <- function(nth) replace(model$columns$value, model$columns[[MARKS[["pollutant"]]]] != nth, NA)
  model$columns[c("value", "(value)2")] <- lapply(1:2, of)
  model$marks$pollutant <- NULL
  c(model, values = "value,(value)2")
}

further_terms <- function(terms) c(if (attr(terms, "intercept")) "pollutant", sprintf("%s:pollutant", labels(terms)))

# Those terms for a formula.
further_calls <- function(terms) c(if (attr(terms, "intercept")) quote(pollutant), term_calls(terms, quote(pollutant)))

# The columns of the mean. The second of a `pair` of pollutants gets each of the first one's again.
# R's own coding of those interactions would depend on the order of the terms.
design_of <- function(terms, frame, pair, contrasts = NULL) {
  if (is.null(pair)) return(model_matrix(terms, frame, contrasts))
  first <- model_matrix(pair$terms, frame, contrasts)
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
