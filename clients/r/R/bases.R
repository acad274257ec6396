# What the variables of a scale, a slope or a mark have taken from a model's rows, as a fit's record has it.

# The model, with the fields of that record which say so.
with_bases <- function(model) {
  spread <- model[["spread"]]
  of_slope <- function(name) bases_of(model, model, variables_of_coefficient(model, name), needs_levels = FALSE)
  of_slopes <- lapply(model[["slopes"]], of_slope)
  marks <- model[["marks"]][intersect(names(model[["marks"]]), c("time", "nugget_by"))]
  all_terms <- c(stats::delete.response(model$terms), spread$terms, marks)
  longitudes <- if (any(longitude_of(model) %in% unlist(lapply(all_terms, all.vars)))) {
    range(if (is.null(model[["meridian"]])) model$sites[, 1] else nearest_longitudes(model$sites[, 1], model$meridian))
  }
  deviation <- function(name) sqrt(mean((model$columns[[name]] - mean(model$columns[[name]]))^2))
  of_scale <- if (length(spread)) {
    bases_of(model_of_scale(model), spread, seq_along(variables_of(spread$terms)), needs_levels = TRUE)
  }
  # Later rows have the fit's very scale, and have been turned for it.
  is_fitted <- !is.null(model[["fitted"]])
  model$bases <- Filter(length, list(
    scale_bases = of_scale, slope_bases = if (any(lengths(of_slopes))) of_slopes,
    mark_bases = Filter(length, c(lapply(marks, basis_of_mark, model), list(response = basis_of_response(model)))),
    scale_deviations = I(vapply(spread$columns, deviation, 0, USE.NAMES = FALSE)),
    longitudes = if (!is_fitted) I(as.double(longitudes))
  ))
  model
}

# Of the variables at these `places` among the terms of a `part` of the `model`, which is its mean or its scale.
# A term that is 1 for one level is the same whatever other levels there are, unless its parameter `needs_levels`.
bases_of <- function(model, part, places, needs_levels) {
  terms <- with_constants(part$terms, model[["constants"]])
  basis <- function(written, saved) {
    name <- if (is.name(written)) as.character(written) else deparse1(written)
    coding <- part[["contrasts"]][[name]]
    if (identical(coding, "contr.treatment")) coding <- NULL
    Filter(length, c(learnt_by(model, terms, written, saved), list(
      levels = if (needs_levels || length(coding)) I(as_utf8(as.character(part[["xlevels"]][[name]]))),
      settings = settings_of(model, written, coding),
      reads_longitude = if (any(longitude_of(model) %in% all.vars(written))) TRUE
    )))
  }
  written <- variables_of(terms)[places]
  bases <- Filter(length, stats::setNames(Map(basis, written, saved_variables(terms)[places]), texts_of(written)))
  # An empty list without names would be sent as an array.
  stats::setNames(bases, as.character(names(bases)))
}

basis_of_response <- function(model) {
  if (!has_scaled_response(model)) return(NULL)
  list(settings = list("the spread" = sprintf("%.10g", saved_variables(model$terms)[[1]]$scale)))
}

# Of the times, or of the labels that choose the nugget.
basis_of_mark <- function(mark, model) {
  model$learnt <- c(model[["learnt"]], model[["learnt_of_kinds"]])
  # Times that are dates count days, whatever they were made of.
  if (isTRUE(model[["dated"]]) && identical(mark, model$marks[["time"]])) return(NULL)
  Filter(length, list(
    learnt = if (!is.null(attr(mark, "saved"))) as_utf8(deparse1(saved_mark(mark))),
    settings = settings_of(model, mark[[2]], NULL),
    reads_longitude = if (any(longitude_of(model) %in% all.vars(mark))) TRUE
  ))
}

# Of a variable of the `terms` that depends on all its rows: what it has `saved` of those, and their digest.
learnt_by <- function(model, terms, written, saved) {
  columns <- intersect(all.vars(written), names(model[["learnt"]]))
  has_inputs <- length(columns) && all(columns %in% names(model[["inputs"]]))
  if (has_inputs) saved <- with_units(saved, model$inputs, terms)
  is_tied <- deparse1(written) %in% model[["tied"]]
  # Later rows have been tried beside the fit's.
  if (if (is_tied) !is.null(model[["fitted"]]) else identical(saved, written)) return(NULL)
  list(
    learnt = if (!is_tied) as_utf8(deparse1(saved, control = "digits17")),
    rows = if (has_inputs) digest_of(model$inputs[columns])
  )
}

texts_of <- function(variables) as_utf8(vapply(variables, deparse1, ""))

# What else the numbers of a `variable` depend on: its columns' units, the constants that it names, and any `coding`.
settings_of <- function(model, variable, coding) {
  own <- function(all) all[intersect(all.vars(variable), names(all))]
  named <- function(form, texts) stats::setNames(texts, sprintf(form, names(texts)))
  text <- function(it) deparse1(if (is.numeric(it)) `storage.mode<-`(it, "double") else it, control = "digits17")
  # A formula may take hours from a moment, or the codes of a factor's levels.
  operands <- if (is.call(variable)) own(model[["learnt"]])
  uses <- uses_in(variable, "term")
  coded <- if (takes_codes(variable)) Filter(is.factor, operands[names(operands) %in% names(uses)[uses == "operand"]])
  projected <- stats::setNames(nm = intersect(colnames(model$sites)[1:2], model$added))
  settings <- c(
    named("the unit of `%s`", lapply(own(model[["learnt"]]), unit_in_formulas)),
    named("the coordinate system of `%s`", lapply(own(projected), function(...) projection_of(model)[["system"]])),
    named("the time zone of `%s`", lapply(operands, named_zone)),
    named("the order of the levels of `%s`", lapply(coded, function(it) toString(levels(it)))),
    named("`%s`", lapply(Filter(is_short, own(model[["constants"]])), text)),
    list("the coding" = if (!is.null(coding)) text(coding))
  )
  settings <- lapply(Filter(length, settings), as_utf8)
  stats::setNames(settings, as_utf8(as.character(names(settings))))
}

takes_codes <- function(variable) {
  any(c("as.numeric", "as.double", "as.integer", "unclass", "[") %in% all.names(variable))
}

is_short <- function(constant) is.atomic(constant) && length(constant) <= 100

unit_in_formulas <- function(column) {
  if (inherits(column, c("units", "difftime"))) return(as.character(units(column)))
  if (is_dates(column)) if (inherits(column, "Date")) "days" else "secs"
}

# One clock has other offsets in summer than in winter, so an offset does not tell it from another.
named_zone <- function(column) {
  zone <- if (inherits(column, "POSIXt") && !has_no_zone(column)) attr(column, "tzone")[1]
  if (isTRUE(zone %in% OlsonNames()) && !startsWith(zone, "Etc/")) zone
}

# It is the same in any order of the rows.
digest_of <- function(cells) {
  flat <- function(column) if (is.matrix(column)) as.data.frame(unclass(column)) else list(column)
  plain <- function(it) if (is.character(it) || is.factor(it)) as_utf8(as.character(it)) else as.double(it) + 0
  columns <- unname(lapply(unlist(lapply(cells, flat), recursive = FALSE), plain))
  rows <- do.call(order, c(columns, method = "radix"))
  file <- tempfile()
  on.exit(unlink(file))
  bytes <- function(column) writeBin(column[rows], raw(), endian = "little", useBytes = TRUE)
  writeBin(unlist(lapply(columns, bytes)), file)
  unname(tools::md5sum(file))
}
