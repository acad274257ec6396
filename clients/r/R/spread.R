# A model's `scale`: the terms that the logarithm of its standard deviation is linear in.

# From a one-sided formula or some columns' names: the terms that are sent, and any that the cluster works out.
choose_spread <- function(scale, centre = NULL) {
  if (!length(scale)) return(if (length(centre)) invalid("`scale_centre` needs a `scale`"))
  if (is.character(scale)) {
    scale <- stats::reformulate(ifelse(startsWith(scale, "local("), scale, sprintf("`%s`", scale)), env = baseenv())
  }
  example <- "as in ~ height + local(15)"
  if (!inherits(scale, "formula") || length(scale) != 2) invalid("give `scale` as a one-sided formula, ", example)
  terms <- refusing(stats::terms(scale))
  if (!attr(terms, "intercept") || length(attr(terms, "offset"))) {
    invalid("`scale` takes no offset, and its constant term is the variance")
  }
  parts <- term_calls(terms)
  is_local <- vapply(parts, is_call_to, NA, "local")
  calls_local <- function(part) "local" %in% setdiff(all.names(part), all.vars(part))
  if (any(vapply(parts[!is_local], calls_local, NA))) invalid("`local` must be a term by itself, ", example)
  widths <- vapply(parts[is_local], function(part) refusing(as.double(eval(part[[2]], environment(scale))))[1], 0)
  list(
    terms = stats::terms(stats::as.formula(call("~", joined_by("+", c(1, parts[!is_local]))), environment(scale))),
    local = sprintf("local(%.15g)", widths), centre = if (length(centre)) as.double(centre)
  )
}

uses_of_spread <- function(spread) if (length(spread)) uses_of_terms(spread$terms, NULL, "term")

# The model that says how the scale's columns are read, and what they are worked out with.
model_of_scale <- function(model) if (is.null(model[["fitted"]])) model else model$fitted

names_of_scale <- function(model) {
  intersect(all.vars(model[["spread"]]$terms), names(model_of_scale(model)[["learnt"]]))
}

has_columns_to_send <- function(spread) length(spread) && length(labels(spread$terms))

# A function that gives the frame of a scale's terms on some rows of its own `data`, or on all. Nothing without terms.
own_scale_frames <- function(spread, data, used) {
  if (!has_columns_to_send(spread)) return(NULL)
  function(rows = NULL) {
    refusing(frame_of_data(spread$terms, data, subset = rows, na.action = stats::na.pass), type_notes(used))
  }
}

# The same for the scale of a `fitted` model, on new sites or on later rows. Their `data` has not been read yet.
fitted_scale_frames <- function(fitted, data, widths = NULL, are_later = FALSE) {
  spread <- fitted[["spread"]]
  if (!has_columns_to_send(spread)) return(NULL)
  uses <- uses_at_new_sites(fitted)
  uses <- uses[names(uses) %in% all.vars(spread$terms)]
  # A later row that is dropped anyway may have a level that the fit lacks. In any other, the frame refuses that.
  data <- tryCatch(read_as_fitted(fitted, data, uses, widths), cholla_invalid_input = function(refusal) {
    if (!are_later) stop(refusal)
    read_as_fitted(fitted, data, replace(uses, uses %in% c("term", "factor"), "group"))
  })
  function(rows = NULL) {
    if (is.null(rows)) return(frame_as_fitted(fitted, spread$terms, NULL, data, are_later = are_later))
    frame_as_fitted(fitted, spread$terms, spread[["xlevels"]], data, rows, are_later)
  }
}

# For such a function: the number of each row, or NA where a term has a gap.
rows_with_scale <- function(frame_on) {
  if (is.null(frame_on)) return(NULL)
  is_complete <- stats::complete.cases(frame_on())
  replace(seq_along(is_complete), !is_complete, NA)
}

# The scale, with the levels and the bases that its terms have in the `frame` of the rows that are fitted.
learn_spread <- function(spread, frame) {
  if (is.null(frame)) return(spread)
  spread$terms <- attr(frame, "terms")
  spread$xlevels <- stats::.getXlevels(spread$terms, frame)
  spread$contrasts <- attr(refusing(stats::model.matrix(spread$terms, frame)), "contrasts")
  learnt <- attr(spread$terms, "predvars")
  # Nodes and records that know of no `scale_bases` go by this.
  if (!identical(learnt, attr(spread$terms, "variables"))) {
    spread$basis <- as_utf8(deparse1(learnt, control = "digits17"))
  }
  spread
}

# A column for each term that is sent, and a row for each of the `frame`'s.
spread_matrix <- function(spread, frame) {
  if (!is.null(frame)) refusing(design_of(spread$terms, frame, NULL, spread[["contrasts"]]))[, -1, drop = FALSE]
}

# The model with a scale that has this `design` on its rows.
with_spread <- function(model, spread, design) {
  if (is.null(spread)) return(model)
  if (is.null(spread[["columns"]])) {
    name_of <- function(term) name_of_term(colnames(design)[term], design[, term], model$columns)
    spread$columns <- make.unique(vapply(seq_along(colnames(design)), name_of, ""))
  }
  if (is.null(spread[["centre"]])) {
    spread$centre <- c(if (length(design)) unname(colMeans(design)), numeric(length(spread$local)))
  }
  model$spread <- spread
  if (length(spread$centre) != length(spread_terms(model))) {
    invalid("`scale_centre` must have a number for each of ", toString(spread_terms(model)))
  }
  model$columns <- with_spread_columns(model$columns, spread, design)
  model
}

# A term that is among the cluster's `columns` already is not sent again. But a new site's longitude may be a turn
# away from its term.
name_of_term <- function(label, term, columns) {
  name <- as_utf8(trimws(gsub("`", "", label, fixed = TRUE)))
  shared <- setdiff(names(columns), c("lon", "value"))
  clashes <- function(name) if (name %in% shared) any(columns[[name]] != term) else tolower(name) %in% RESERVED
  while (clashes(name)) name <- paste0("(", name, ")")
  name
}

with_spread_columns <- function(columns, spread, design) {
  for (term in which(!spread$columns %in% names(columns))) columns[[spread$columns[term]]] <- unname(design[, term])
  columns
}

# The cluster's names for all its terms.
spread_terms <- function(model) c(model[["spread"]]$columns, model[["spread"]]$local)

# Its likelihood then flatters it.
has_local_term <- function(fit) length(fit$spatial[["spread"]]$local) > 0

# Each row's scale, but for any local term.
row_scales <- function(fit) {
  spread <- fit$spatial[["spread"]]
  term <- function(name, centre) fit$parameters[[paste0("scale_", name)]] * (fit$spatial$columns[[name]] - centre)
  exp(Reduce(`+`, Map(term, spread$columns, spread$centre[seq_along(spread$columns)]), 0))
}

# The same fit, with names for its terms that the command line can take.
with_plain_spread <- function(fit) {
  spread <- fit$spatial[["spread"]]
  if (!length(spread$columns)) return(fit)
  plain <- sprintf("(scale%d)", seq_along(spread$columns))
  fit$spatial$columns[plain] <- fit$spatial$columns[spread$columns]
  names(fit$parameters)[match(paste0("scale_", spread$columns), names(fit$parameters))] <- paste0("scale_", plain)
  fit$spatial$spread$columns <- plain
  fit
}
