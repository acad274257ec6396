# What a formula's syntax says of the columns that it names.

variables_of <- function(terms) as.list(attr(terms, "variables"))[-1]

joined_by <- function(operator, parts) Reduce(function(left, right) call(operator, left, right), parts)

# Each term as a call, with any `further` factors. Their labels lack brackets, so they cannot be parsed again.
term_calls <- function(terms, further = NULL) {
  crossed <- function(nth) {
    joined_by(":", c(variables_of(terms)[attr(terms, "factors")[, nth] > 0], further))
  }
  lapply(seq_along(labels(terms)), crossed)
}

# The same formula without what `. - remark` takes out. R would still read that, and mind its gaps.
without_subtracted <- function(formula, data, geometry = NULL) {
  # The column of points has left the data by now, but may be taken out all the same.
  for (name in intersect(geometry, all.vars(formula))) data[[name]] <- logical(nrow(data))
  terms <- stats::terms(formula, data = data)
  in_terms <- if (length(labels(terms))) which(rowSums(attr(terms, "factors")) > 0)
  used <- c(attr(terms, "response"), attr(terms, "offset"), in_terms)
  if (all(seq_along(variables_of(terms)) %in% used)) return(formula)
  kept <- unlist(lapply(variables_of(terms)[used], all.vars))
  for (name in setdiff(names_sought(list(formula)), c(names(data), kept))) {
    invalid("no column is named `", name, "`, so the formula cannot take it out")
  }
  parts <- c(if (!attr(terms, "intercept")) 0, term_calls(terms), variables_of(terms)[attr(terms, "offset")])
  formula[[length(formula)]] <- if (length(parts)) joined_by("+", parts) else 1
  formula
}

# Later rows for a fit must bring all that goes by row. `old$value` would still be that of the first rows.
refuse_outside_rows <- function(expression, scope) {
  if (has_columns(expression, scope)) {
    if (!is_call_to(expression, "$")) lapply(as.list(expression)[-1], refuse_outside_rows, scope)
  } else if (nrow(scope$data) > 1 && NROW(value_of(expression, scope["env"])) == nrow(scope$data)) {
    invalid("`", deparse1(expression), "` is no column, so `data` cannot replace it; fit with a column in its place")
  }
}
