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
  given <- data
  data <- read_new_sites(data, uses, replace(learnt, names(widths), list(double())))
  for (name in names(widths)) data[[name]] <- padded(data[[name]], widths[[name]])
  formulas <- lapply(c(model$terms, model[["spread"]]$terms, model[["marks"]]), with_constants, model[["constants"]])
  data <- with_spelling_of(formulas, data, given, learnt)
  read_evident(data, setdiff(names(uses), names(learnt)), of_new_sites = TRUE)
}

learnt_of <- function(model) if (is.null(model[["learnt"]])) learnt_by_earlier_version(model) else model$learnt

# The frame of a `model`'s `terms` on the `rows` of such `data`. Its factors get the `levels` that they had.
# Expressions are worked out together with the model's own inputs, so that one such as `factor(code, labels = names)`
# meets the same levels again. The `data` are new sites, unless they `are_later` rows.
frame_as_fitted <- function(model, terms, levels, data, rows = seq_len(nrow(data)), are_later = FALSE) {
  terms <- with_constants(terms, model[["constants"]])
  # An earlier version may have judged the terms otherwise, and a function may have been masked since.
  if (are_later) refuse_shifting(terms, model[["inputs"]], data) else lapply(tied_variables(terms, data), refuse_tied)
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
as_later_rows <- function(fitted, formula, data, given) {
  kept <- variables_of_slopes(fitted)
  marks <- fitted[["marks"]][intersect(names(fitted[["marks"]]), c("time", "nugget_by"))]
  fitted$learnt <- c(learnt_of(fitted), fitted[["learnt_of_kinds"]])
  uses <- c(
    unlist(lapply(variables_of(fitted$terms)[kept], uses_of_numbers, "term", fitted$learnt)),
    unlist(lapply(unname(marks), function(mark) uses_of_numbers(mark[[2]], "group", fitted$learnt)))
  )
  uses <- uses[names(uses) %in% names(given)]
  meridian <- NULL
  for (name in intersect(longitude_of(fitted), c(all.vars(formula[[3]]), names(uses)))) {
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
  if (!is.null(fitted[["learnt_of_kinds"]]) && !is.null(marks[["nugget_by"]])) {
    refuse_shifting(with_constants(marks$nugget_by, fitted[["constants"]]), fitted[["inputs"]], data)
  }
  if (any(all.vars(fitted$coords) %in% names(fitted[["inputs"]]))) {
    refuse_shifting(coordinates_of(fitted), fitted$inputs, data)
  }
  kept <- c(kept, if (has_scaled_response(fitted)) 1)
  if (length(kept)) formula <- with_variables_of(fitted, kept, stats::terms(formula, data = data), data)
  list(formula = formula, data = data, meridian = meridian)
}

coordinates_of <- function(model) stats::terms(with_constants(model$coords, model[["constants"]]))

# As `scale(value) ~ 1` has. The variances are then in the unit of the fit's own spread.
has_scaled_response <- function(model) {
  response <- saved_variables(model$terms)[[1]]
  is.call(response) && !identical(response, model$terms[[2]]) && is.numeric(response[["scale"]])
}

# Those uses of a `variable` that take a column's numbers, which depend on its unit, its clock or the order of its
# levels. A label means the same among any others, so later rows may have new ones.
uses_of_numbers <- function(variable, use, learnt) {
  uses <- uses_in(variable, use)
  takes_numbers <- function(name, use) {
    column <- learnt[[name]]
    if (use != "operand") return(use == "term" && is.numeric(column) || inherits(column, "units"))
    if (is.factor(column)) takes_codes(variable) else is.numeric(unclass(column))
  }
  uses[as.logical(Map(takes_numbers, names(uses), uses))]
}

# The `terms` of later rows' `data`, in which the variables that are `kept` are worked out as in the `fitted` model.
with_variables_of <- function(fitted, kept, terms, data) {
  own <- with_constants(fitted$terms, fitted[["constants"]])
  refuse_shifting(own, fitted[["inputs"]], data, variables_of(own)[kept])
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

# Refuses a variable of a `formula` that is not known to go row by row, unless a fit's `inputs` and its later rows give
# the same apart as they do together. `h > median(h)` would not, and a user's own function of one row would.
refuse_shifting <- function(formula, inputs, data, among = variables_in(formula, data)) {
  for (variable in among[vapply(among, deparse1, "") %in% tied_variables(formula, data)]) {
    needed <- intersect(all.vars(variable), names(data))
    on <- function(rows) as.matrix(value_of(variable, list(data = rows, env = environment(formula))))
    is_alike <- function() {
      joined <- rbind(inputs[needed], data[needed], make.row.names = FALSE)
      all(mapply(are_equal, inputs[needed], data[needed])) || are_equal(on(joined), rbind(on(inputs), on(data)))
    }
    if (!tryCatch(is_alike(), error = function(...) FALSE)) refuse_tied(deparse1(variable))
  }
}
