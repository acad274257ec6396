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

# Under `spelling = "ignore"`, a label has the spelling of its first row. Those that the `formulas` name get theirs,
# unless a fit has `learnt` them.
with_spelling_of <- function(formulas, data, learnt = NULL) {
  if (!identical(session$reader$options[["spelling"]], "ignore")) return(data)
  for (name in names(Filter(function(it) (is.character(it) || is.factor(it)) && !is_unread(it), data))) {
    texts <- unique(unlist(lapply(formulas, texts_beside, name, data)))
    if (!length(texts)) next
    labels <- if (is.factor(data[[name]])) levels(data[[name]]) else as.character(data[[name]])
    places <- match_labels(labels, texts)
    labels <- ifelse(is.na(places) | labels %in% learnt[[name]], labels, texts[places])
    if (is.factor(data[[name]])) levels(data[[name]]) <- labels else data[[name]][] <- labels
  }
  data
}

# The labels that a `formula` compares the bare column of this `name` with. Those that it makes of them are none.
texts_beside <- function(formula, name, data) {
  scope <- list(data = data, env = environment(formula))
  stats::na.omit(unlist(lapply(variables_in(formula, data), compared_with, name, scope), use.names = FALSE))
}

# The same for an `expression`, and for the user's own functions that it gives the column to. `callers` end a recursion.
compared_with <- function(expression, name, scope, callers = NULL) {
  if (!is.call(expression)) return(NULL)
  arguments <- as.list(expression)[-1]
  deeper <- lapply(Filter(is.call, arguments), compared_with, name, scope, callers)
  is_column <- vapply(arguments, identical, NA, as.name(name))
  if (!any(is_column)) return(deeper)
  callee <- deparse1(expression[[1]])
  own <- own_functions(expression[[1]], scope$env, callers)[[callee]]
  if (!is.null(own)) {
    formal <- names(Filter(function(it) identical(it, as.name(name)), as.list(match.call(own, expression))))[1]
    if (!keeps_argument(own, formal)) return(deeper)
    return(c(deeper, compared_with(body(own), formal, list(env = environment(own)), c(callers, callee))))
  }
  named <- switch(callee,
    "==" = , "!=" = , "%in%" = , is.element = , match = , relevel = , "[" = c(arguments[!is_column], NA)[[1]],
    factor = , ordered = match.call(factor, expression)$levels
  )
  labels <- if (!has_columns(named, scope)) value_of(named, scope["env"])
  c(deeper, if (callee == "[") labels_of_index(labels, is_column[-1]) else if (is.character(labels)) labels)
}

# A table such as `clay[soil]` has its labels as names, and `shares[soil, "clay"]` as those of its rows.
labels_of_index <- function(table, is_column) {
  if (length(is_column) == 1) names(table) else unlist(dimnames(table)[is_column])
}

# Whether a function has an argument of this `name`, and leaves it as it is. A recoded column has other labels.
keeps_argument <- function(own, name) isTRUE(name %in% names(formals(own))) && !assigns_to(body(own), name)

assigns_to <- function(expression, name) {
  if (!is.call(expression)) return(FALSE)
  is_assignment <- is_call_to(expression, "<-") || is_call_to(expression, "=")
  (is_assignment && identical(all.vars(expression[[2]])[1], name)) ||
    any(vapply(Filter(is.call, as.list(expression)), assigns_to, NA, name))
}

# Later rows for a fit must bring all that goes by row. `old$value` would still be that of the first rows.
refuse_outside_rows <- function(expression, scope) {
  if (has_columns(expression, scope)) {
    if (!is_call_to(expression, "$")) lapply(as.list(expression)[-1], refuse_outside_rows, scope)
  } else if (nrow(scope$data) > 1 && NROW(value_of(expression, scope["env"])) == nrow(scope$data)) {
    invalid("`", deparse1(expression), "` is no column, so `data` cannot replace it; fit with a column in its place")
  }
}
