# The terms of a mean or a scale on other rows than those that they were learnt from: new sites, and a fit's later rows.
# Both kinds have `terms`, `xlevels` and `contrasts`, and take their `inputs` and their columns' types from the model.

# What a formula works out: the variables of a mean or a scale, or the one expression of a mark.
variables_in <- function(formula, data) {
  has_terms <- length(formula) == 3 || inherits(formula, "terms")
  if (has_terms) variables_of(stats::terms(formula, data = data)) else list(formula[[2]])
}

# As they are evaluated, with what calls such as ns() have learnt.
saved_variables <- function(terms) {
  if (is.null(attr(terms, "predvars"))) variables_of(terms) else as.list(attr(terms, "predvars"))[-1]
}

# The column of the sites' longitude, if a term may read it.
longitude_of <- function(model) if (model$geographic) intersect(colnames(model$sites)[1], model$added)

# The terms take any other site within half a turn of this.
meridian_of <- function(model) c(model[["meridian"]], mean(range(model$sites[, 1])))[1]

# Those columns of other rows that have these `uses`, read as the `model`'s data was: with its types, levels, units,
# clock and numbers for the longitude. The codes that have `widths` are read as numbers, and get zeros up to those.
read_as_fitted <- function(model, data, uses, widths = NULL) {
  for (name in intersect(longitude_of(model), names(uses))) {
    data[[name]] <- nearest_longitudes(data[[name]], meridian_of(model))
  }
  learnt <- learnt_of(model)
  widths <- widths[intersect(names(widths), names(uses))]
  data <- read_new_sites(data, uses, replace(learnt, names(widths), list(double())))
  for (name in names(widths)) data[[name]] <- padded(data[[name]], widths[[name]])
  read_evident(data, setdiff(names(uses), names(learnt)), of_new_sites = TRUE)
}

learnt_of <- function(model) if (is.null(model[["learnt"]])) learnt_by_earlier_version(model) else model$learnt

# The frame of a `model`'s `terms` on the `rows` of such `data`. Its factors get the `levels` that they had.
# Expressions are worked out together with the model's own inputs, so that one such as `factor(code, labels = names)`
# meets the same levels again.
frame_as_fitted <- function(model, terms, levels, data, rows = seq_len(nrow(data))) {
  terms <- with_constants(terms, model[["constants"]])
  # An earlier version may have judged the terms otherwise, and a function may have been masked since.
  for (variable in tied_variables(terms, data)) refuse_tied(variable)
  needed <- setdiff(all.vars(terms), names(model[["constants"]]))
  inputs <- model[["inputs"]]
  inputs <- if (length(needed) && all(needed %in% names(inputs))) inputs[needed]
  evaluate <- function(data, rows) {
    do.call(stats::model.frame, list(terms, data, subset = rows, xlev = levels, na.action = stats::na.pass))
  }
  if (is.null(inputs)) {
    frame <- refusing(evaluate(data, rows))
  } else {
    attr(terms, "predvars") <- as.call(c(quote(list), lapply(saved_variables(terms), with_units, inputs, terms)))
    joined <- rbind(inputs, data[needed], make.row.names = FALSE)
    frame <- refusing(suppressWarnings(evaluate(joined, nrow(inputs) + rows)))
  }
  refusing(stats::.checkMFClasses(attr(terms, "dataClasses"), frame))
  frame
}

# R takes the unit of a difference of moments from the least of them. This `variable` keeps those of its `inputs`.
with_units <- function(variable, inputs, terms) {
  if (!is.call(variable) || !"-" %in% all.names(variable)) return(variable)
  found <- if (is_call_to(variable, "-")) value_of(variable, list(data = inputs, env = environment(terms)))
  for (nth in which(vapply(variable, is.call, NA))) variable[[nth]] <- with_units(variable[[nth]], inputs, terms)
  if (inherits(found, "difftime")) call("units<-", variable, units(found)) else variable
}

# The place among a `model`'s terms of the one that has the coefficient of this `name`.
term_of_coefficient <- function(model, name) {
  design <- design_of(model$terms, with_levels(utils::head(model$frame, 1), model), model[["pair"]], model$contrasts)
  attr(design, "assign")[match(name, colnames(design))]
}

# The places of that term's variables.
variables_of_coefficient <- function(model, name) {
  which(attr(model$terms, "factors")[, term_of_coefficient(model, name)] > 0)
}

with_levels <- function(frame, model) {
  for (name in names(Filter(is.character, frame[names(model$xlevels)]))) {
    frame[[name]] <- factor(frame[[name]], model$xlevels[[name]])
  }
  frame
}

# Those of all its slopes.
variables_of_slopes <- function(model) {
  unique(unlist(lapply(model[["slopes"]], variables_of_coefficient, model = model)))
}

# A fit's later rows, which have been read as `data`, and were `given` so. Their mean is learnt afresh, but for what the
# `fitted` model's slopes are made of. Returns them with the mean's `formula`, and with any `meridian` that they keep.
with_slopes_as_fitted <- function(fitted, formula, data, given) {
  kept <- variables_of_slopes(fitted)
  uses <- unlist(lapply(variables_of(fitted$terms)[kept], uses_in, "term"))
  # Each term of a factor is about its own level, so later rows may have others.
  has_numbers <- vapply(names(uses), function(name) is.numeric(fitted$learnt[[name]]), NA)
  uses <- uses[names(uses) %in% names(given) & (uses == "operand" | uses == "term" & has_numbers)]
  meridian <- NULL
  for (name in intersect(longitude_of(fitted), all.vars(formula[[3]]))) {
    given[[name]] <- data[[name]]
    width <- function(lons) diff(range(lons, na.rm = TRUE))
    turned <- nearest_longitudes(data[[name]], meridian_of(fitted))
    # A trend is estimated afresh, so rows on the far side of the Earth need not be cut in two for it.
    if (name %in% names(uses) || width(turned) <= width(data[[name]]) + 1) {
      data[[name]] <- turned
      meridian <- meridian_of(fitted)
    }
  }
  if (length(uses)) data[unique(names(uses))] <- read_as_fitted(fitted, given, uses)[unique(names(uses))]
  if (length(kept)) formula <- with_variables_of(fitted, kept, stats::terms(formula, data = data))
  list(formula = formula, data = data, meridian = meridian)
}

# The `terms` of later rows, in which the variables that are `kept` are worked out as in the `fitted` model.
with_variables_of <- function(fitted, kept, terms) {
  own <- with_constants(fitted$terms, fitted[["constants"]])
  saved <- lapply(saved_variables(own)[kept], with_units, fitted[["inputs"]], own)
  places <- match(variables_of(own)[kept], variables_of(terms))
  structure(terms, kept = list(places = places, saved = saved))
}

# As model.frame(), with those variables. That learns only if no variable has been learnt, so it is asked twice.
frame_of_data <- function(formula, data, ...) {
  evaluate <- function(terms) do.call(stats::model.frame, list(terms, data, ..., drop.unused.levels = TRUE))
  kept <- attr(formula, "kept")
  frame <- evaluate(`attr<-`(formula, "kept", NULL))
  if (is.null(kept)) return(frame)
  terms <- attr(frame, "terms")
  attr(terms, "predvars")[kept$places + 1] <- kept$saved
  evaluate(terms)
}

# Refuses a mark of a fit's later rows that shows itself to depend on the other rows, as `h > median(h)` does. Its
# levels would have the names of the fit's, and the nuggets of other kinds of rows.
refuse_shifting_kinds <- function(fitted, mark, data) {
  inputs <- fitted[["inputs"]]
  needed <- intersect(all.vars(mark), names(data))
  if (!is.call(mark[[2]]) || !length(needed) || !all(needed %in% names(inputs))) return()
  labels <- function(rows) as.character(value_of(mark[[2]], list(data = rows, env = environment(mark))))
  joined <- tryCatch(rbind(inputs[needed], data[needed], make.row.names = FALSE), error = function(...) NULL)
  is_alike <- is.null(joined) || identical(labels(joined), c(labels(inputs), labels(data)))
  if (!is_alike) lapply(tied_variables(mark, data), refuse_tied)
}
