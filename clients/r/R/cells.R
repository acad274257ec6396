# Columns as the types of R. The cluster decides what their cells mean, by the rules of docs/data.md.

# A column is used as a "number", as "noise", as a "coordinate", as a "time", as a "term" by itself, as an "operand" of an expression, or for its labels: as a
# "factor", as one whose "levels" the formula may name as numbers, as the "replicate", as a "group" of rows, or as "text" within an expression.
LABELS <- c("factor", "levels", "replicate", "group", "text")
MAKES_LABELS <- c("factor", "as.factor", "ordered", "as.ordered", "as.character", "interaction", "joint_label", "paste", "paste0")

# The uses of the names in an expression, as a named vector.
uses_in <- function(expression, use) {
  if (is.name(expression)) return(if (nzchar(expression)) stats::setNames(use, as.character(expression)))
  if (!is.call(expression)) return(NULL)
  callee <- sub("^base::", "", deparse1(expression[[1]]))
  if (callee == "function") return(stats::setNames(rep("operand", length(all.vars(expression))), all.vars(expression)))
  arguments <- unname(as.list(expression))[if (callee %in% c("$", "@")) 2 else -1]
  if (identical(c(callee, use), c("cbind", "number"))) return(unlist(lapply(arguments, uses_in, use)))
  is_plain <- length(arguments) == 1 || !callee %in% c("factor", "ordered")
  is_whole_term <- use %in% c("term", "replicate", "factor")
  inner <- if (!callee %in% MAKES_LABELS) "operand" else if (!is_plain) "levels" else if (is_whole_term) "factor" else if (use == "group") use else "text"
  unlist(lapply(arguments, uses_in, inner))
}

uses_of_terms <- function(formula, data, use) {
  terms <- stats::terms(formula, data = data)
  variables <- as.list(attr(terms, "variables"))[-1]
  unlist(Map(uses_in, variables, replace(rep(use, length(variables)), attr(terms, "response"), "number")))
}

uses_of_marks <- function(marks) {
  unlist(unname(Map(function(mark, role) uses_in(mark[[2]], switch(role, effects = , nugget_by = "group", role)), marks, names(marks))))
}

# The data, with numbers, moments or labels in the columns that are used. The cells of the `typed` ones decide their type.
read_data <- function(data, uses, ..., typed = NULL) {
  wanted <- wanted_of_data(uses, typed)
  read_columns(data, wanted, ..., finish = function(column, found, name) {
    own <- wanted[[name]]$uses
    if (name %in% typed && identical(found$holds, "moments") && !identical(own, "time")) {
      column <- as_read_dates(column, length(found$offsets) > 0, isTRUE(found$iso))
    }
    if (name %in% typed) refuse_several_offsets(column, name)
    column <- with_named_zone(column)
    as_declared(of_data(column, found, own), found, own, name)
  })
}

wanted_of_data <- function(uses, typed = NULL) {
  wanted <- lapply(split(unname(uses), factor(names(uses), unique(names(uses)))), unique)
  # Dates that are a term or a label too are not read as times, so that they mean there what they always do.
  want <- function(uses, name) list(uses = if (length(uses) > 1) setdiff(uses, "time") else uses, typed = if (name %in% typed) TRUE)
  Map(want, wanted, names(wanted))
}

# The columns that expressions compute with. The value is a measurement, however it is written.
typed_columns <- function(uses, formula) {
  value <- all.vars(formula[[2]])
  setdiff(names(uses)[uses %in% c("operand", "text")], if (length(value) == 1) value)
}

# For a refusal of a formula, the types of its `columns` that its author may not have expected.
type_notes <- function(columns) {
  dates <- "; `%s` holds dates, whose parts format(%1$s, \"%%m\") gives, or their text with reading = list(dates = \"none\")"
  codes <- "; `%s` has leading zeros, so it is text: write as.numeric(%1$s), or say reading = list(padded = \"numbers\")"
  paste(c(sprintf(dates, names(Filter(is_read_dates, columns))), sprintf(codes, names(Filter(is_codes, columns)))), collapse = "")
}

# Refuses a variable of a formula that makes gaps of detection limits, as as.numeric() does.
refuse_dropped_limits <- function(variable, data, outside) {
  columns <- as.list(data)[intersect(all.vars(variable), names(data))]
  for (name in if (is.call(variable)) names(Filter(is_spelt_out, columns))) {
    is_limit <- grepl("^ *(<|>|\u2264|\u2265).*[^>]$", as_utf8(columns[[name]])) & stats::complete.cases(data[names(columns)])
    found <- if (any(is_limit)) value_of(variable, list(data = data, env = outside))
    advice <- "is a detection limit, and a map without such rows is biased; write a number there, such as 0.7 times a lower limit"
    if (length(found) == nrow(data)) refuse_cell(columns[[name]], name, is_limit & is.na(found), advice)
  }
}

# New sites likewise. `learnt` has the different cells of each column of the data that they need.
read_new_sites <- function(data, uses, learnt) {
  finish <- function(column, found, name) of_new_sites(column, found, name, uses[names(uses) == name], learnt[[name]])
  read_columns(data, wanted_of_new_sites(data, uses, learnt), of_new_sites = TRUE, finish = finish)
}

wanted_of_new_sites <- function(data, uses, learnt) {
  want <- function(name) {
    if (!all(parts_of(name, data) %in% names(data))) invalid("the new sites have no column `", name, "`; their columns are ", toString(names(data)))
    own <- uses[names(uses) == name]
    is_dated <- inherits(learnt[[name]], c("Date", "POSIXt")) || all(own == "time") && is.character(learnt[[name]])
    if (all(own == "time") || is_dated) return(list(uses = "time", dated = is_dated))
    if (is.numeric(learnt[[name]]) && !all(own %in% c("factor", "replicate"))) return(list(uses = "number"))
    if (all(own == "operand") && !is.logical(learnt[[name]]) && !is.object(data[[name]])) return(list(uses = "operand"))
    list(uses = if ("replicate" %in% own || is.logical(learnt[[name]])) "replicate" else "factor")
  }
  lapply(stats::setNames(nm = intersect(names(uses), names(learnt))), want)
}

# Numbers or truth values, if nothing is lost by that. Otherwise a model must still say what the cells are.
read_evident <- function(data, names, ...) {
  names <- Filter(function(name) inherits(data[[name]], c("cholla_unread", "cholla_cells")), names)
  read_columns(data, wanted_as_evident(names), ..., finish = function(column, found, name) {
    if (found$holds == "moments") return(as_read_dates(column, length(found$offsets) > 0, isTRUE(found$iso)))
    if (has_codes(found) && !isTRUE(found$verbatim)) return(as_codes(column))
    if (isTRUE(found$verbatim)) return(as_declared(as_cells(replace(column, column == "", NA)), found, "evident", name))
    if (found$storage == "untyped" && identical(found$spelt_as, "truths")) return(values_of(found))
    as_declared(if (found$holds == "numbers" && found$storage == "exact") like(column, 0L) else column, found, "evident", name)
  })
}

wanted_as_evident <- function(names) lapply(stats::setNames(nm = names), function(name) list(uses = "evident", typed = TRUE))

# The date and the time of day may be two columns.
parts_of <- function(name, data) if (name %in% names(data)) name else strsplit(name, ",", fixed = TRUE)[[1]]

# Has the cluster read those of the `wanted` columns whose type leaves anything open, and lets `finish` give each its last form.
read_columns <- function(data, wanted, ..., finish) {
  asked <- list()
  wanted <- wanted[vapply(names(wanted), function(name) all(parts_of(name, data) %in% names(data)), NA)]
  for (name in names(wanted)) {
    if (sum(names(data) == name) > 1) invalid("two columns are named `", name, "`; rename or remove one")
    uses <- wanted[[name]]$uses
    parts <- parts_of(name, data)
    data[[parts[1]]] <- column <- of_integer64(data[[parts[1]]], all(uses %in% LABELS))
    is_text <- is.factor(column) || is.character(column)
    is_cells <- inherits(column, c("cholla_unread", "cholla_cells"))
    typed <- if (isTRUE(wanted[[name]]$typed) && (is_cells || is.character(column))) TRUE
    # A frame's text that a formula computes with stays as it is, unless it holds dates.
    if (isTRUE(typed) && !is_cells && all(uses == "operand")) uses <- "verbatim"
    is_open <- is.numeric(column) || is_cells || is_text && !all(uses == "operand")
    if (length(parts) == 1 && !(is_open && length(column) == nrow(data))) next
    is_ordered <- name %in% attr(column, "file")$ordered && "operand" %in% uses
    if (is_ordered || is.factor(column) && any(uses %in% c("term", "operand"))) uses <- "factor"
    asked[[name]] <- as_asked(parts, uses, wanted[[name]]$dated, typed)
  }
  found <- stats::setNames(ask_columns(data, asked, ...), names(asked))
  for (name in names(wanted)) data[[name]] <- finish(as_received(found[[name]], data[[name]]), found[[name]], name)
  data
}

as_asked <- function(parts, uses, dated, typed = NULL) {
  list(name = parts[1], clock = if (length(parts) > 1) parts[2], uses = I(replace(uses, uses == "group", "factor")), dated = dated, typed = typed)
}

# What `read_columns` will ask of a file that has this `header`.
foreseen <- function(header, wanted, ...) {
  asked <- Map(function(name, it) as_asked(parts_of(name, header), it$uses, it$dated, it$typed), names(wanted), wanted)
  as_read(Filter(function(it) all(c(it$name, it$clock) %in% names(header)), asked), ...)
}

# A frame's numbers and labels keep their `native` type.
as_received <- function(found, native) {
  if (is.null(found$numbers)) return(native)
  if (found$holds == "moments") return(.POSIXct(found$numbers, zone_as_written(found)))
  if (isTRUE(found$verbatim) && is.character(native) && !inherits(native, c("cholla_unread", "cholla_cells"))) return(native)
  if (is.numeric(native)) return(`is.na<-`(native, which(is.na(found$numbers) & !is.na(native))))
  if (found$holds == "numbers") return(found$numbers)
  labels <- if (found$storage == "text" && !is_unread(native)) native[as.integer(found$rows)] else from_utf8(found$spellings)
  labels[found$numbers + 1]
}

# Labels that are all numbers, or all truth values, as those.
values_of <- function(found) {
  values <- as.double(found$values)[found$numbers + 1]
  switch(found$spelt_as, truths = values == 1, integers = like(values, 0L), values)
}

# What new sites must know of the data's columns: their types, and any labels.
learn_columns <- function(data, uses) {
  learn <- function(name) {
    column <- data[[name]]
    has_labels <- is.null(dim(column)) && (is.character(column) || is.factor(column) || any(uses[names(uses) == name] %in% LABELS))
    if (has_labels) column[!is.na(column) & !duplicated(column)] else utils::head(column, 0)
  }
  lapply(stats::setNames(nm = intersect(names(uses), names(data))), learn)
}

has_codes <- function(found) isTRUE(found[["padded"]]) && found$holds == "labels" && found$storage == "untyped"

of_data <- function(column, found, uses) {
  if (!is.character(column)) {
    if (all(uses %in% LABELS)) return(with_all_digits(column))
    return(if (any(uses %in% LABELS) && !"operand" %in% uses) column else widened(column))
  }
  if (is.null(found) || found$storage == "text") return(column)
  if (has_codes(found) && any(c("operand", "levels") %in% uses)) return(as_codes(column))
  if (any(found$spelt_as %in% c("truths", "integers", if ("levels" %in% uses || found$are_numbers) "numbers"))) {
    return(with_all_digits(values_of(found)))
  }
  has_numbers <- grepl("^[+-]?[0-9.]", found$spellings[[1]])
  if ("factor" %in% uses && has_numbers) factor(column, from_utf8(found$spellings)) else column
}

# A file's categories are a factor even if they are numbers, and are compared in any order that they have.
as_declared <- function(column, found, uses, name) {
  if (identical(found[["declared"]], "ordered") && "operand" %in% uses) {
    if (is.null(found$categories)) invalid("`", name, "` has ordered categories, but no one order of them is stored; give the table as a frame")
    return(ordered(column, from_utf8(found$categories)))
  }
  if (identical(found[["declared"]], "ordered") && "evident" %in% uses) {
    if (is.null(found$categories)) return(factor(with_all_digits(unclass(column))))
    # As a term, its levels are still compared with the first.
    return(structure(ordered(column, from_utf8(found$categories)), contrasts = "contr.treatment"))
  }
  is_factor <- any(found[["declared"]] %in% c("categories", "ordered")) && any(c("term", "evident") %in% uses) && !identical(found$storage, "text")
  if (is_factor) factor(with_all_digits(unclass(column))) else column
}

of_new_sites <- function(column, found, name, uses, learnt) {
  if (identical(found$holds, "moments")) column <- in_zone_of(learnt, column, found, name)
  if (is.character(column) && isTRUE(found$are_numbers) && length(found$values)) column <- values_of(found)
  if (all(uses == "time") && !is.numeric(learnt)) return(column)
  has_text <- is.character(learnt) || is.factor(learnt)
  is_factor <- any(uses %in% c("factor", "replicate")) || has_text && "term" %in% uses
  if (is.logical(learnt) && (is.character(column) || is.factor(column)) && !is_factor) {
    refuse_cell(column, name, is.null(found$spelt_as) & !is.na(column), "and the others are not all TRUE or FALSE, as the data's are")
    column <- values_of(found)
  }
  if (is.logical(learnt) && is.numeric(column) && all(column %in% c(0, 1, NA))) column <- column == 1
  if (!is_factor && !has_text) return(like(in_units_of(learnt, column, name), learnt))
  if (is.character(learnt) && is.character(column) && "operand" %in% uses) refuse_other_spelling(column, learnt, name)
  places <- match_labels(column, learnt, may_be_new = !is_factor)
  is_unknown <- is.na(places) & !is.na(column)
  if (!any(is_unknown)) return(learnt[places])
  # An expression may well make something of a new label, unless it could be taking a factor's codes.
  if (!is_factor && !is.numeric(column) && !(is.factor(learnt) && "operand" %in% uses)) {
    if (!has_text) return(if (inherits(learnt, "POSIXt")) in_units_of(learnt, column, name) else as.character(column))
    text <- if (inherits(column, "POSIXt") && "time" %in% uses) with_offsets(column) else as.character(column)
    text <- ifelse(is.na(places), text, as.character(learnt)[places])
    return(if (is_codes(learnt)) as_codes(text) else text)
  }
  if ("replicate" %in% uses) refuse_cell(column, name, is_unknown, "is unknown, for the data has no replicate of that name")
  refuse_cell(column, name, is_unknown, "is a new level, not among those of the data (", toString(utils::head(learnt, 101)), ")")
}

# Moments that were read from text, as the data has them.
in_zone_of <- function(learnt, moments, found, name) {
  moments <- on_clock_of(zone_of(learnt), moments, found, name)
  if (inherits(learnt, "Date") && all(as.double(moments) %% 86400 == 0, na.rm = TRUE)) as.Date(moments) else moments
}

# A formula sees only the bare numbers of dates, durations and quantities. So those of new sites get the data's unit and zone.
in_units_of <- function(learnt, column, name) {
  kind <- intersect(class(learnt), c("Date", "POSIXct", "difftime", "units"))[1]
  if (is.na(kind) || kind == "units" && !inherits(column, kind)) return(column)
  has_no_clock <- is_read_dates(learnt) || identical(zone_of(column), NO_ZONE)
  if (has_no_clock && kind == "POSIXct" && is_dates(column)) column <- as_times(column, name, TRUE, zone_of(learnt))
  if (!inherits(column, kind)) invalid("the data has `", name, "` as ", kind, ", so the new sites need that too")
  if (is_read_dates(learnt)) class(column) <- class(learnt)
  switch(kind, Date = column, POSIXct = `attr<-`(column, "tzone", attr(learnt, "tzone")), refusing(`units<-`(column, units(learnt))))
}

# Any vector of times, as numbers or moments. New sites say whether the data's are `dated`, and in which `zone`.
as_times <- function(column, name, dated = NULL, zone = NULL) {
  if (!is.null(zone) && (inherits(column, "Date") || identical(zone_of(column), NO_ZONE))) {
    return(on_clock_of(zone, as.POSIXct(column), list(holds = "moments", zoned = FALSE), name))
  }
  data <- structure(list(column), names = name, row.names = c(NA, -length(column)), class = "data.frame")
  wanted <- stats::setNames(list(list(uses = "time", dated = dated)), name)
  read_columns(data, wanted, of_new_sites = !is.null(dated), finish = function(...) on_clock_of(zone, ...))[[1]]
}

# R writes the integer 100000 as such, and the double as 1e+05.
like <- function(column, learnt) {
  if (!is.numeric(learnt) || is.object(column) || !is.numeric(column) && !is.logical(column)) return(column)
  is_whole <- is.integer(learnt) && all(column == round(column) & abs(column) < 2^31, na.rm = TRUE)
  `storage.mode<-`(column, if (is_whole) "integer" else "double")
}

# A product of R's integers is NA from 2^31 on, and its row would be dropped.
widened <- function(column) if (is.integer(column) && !is.object(column)) column + 0 else column

# Names the first wrong cell, if there is one. Rows count from 1 below the header.
refuse_cell <- function(column, name, is_wrong, ...) {
  row <- which(is_wrong)[1]
  if (!is.na(row)) invalid("row ", row, ", column `", name, "`: \"", as.character(column[row]), "\" ", ...)
}

# A file's cells, whose meaning is still open.
as_cells <- function(text) structure(text, class = "cholla_cells")

#' @export
`[.cholla_cells` <- function(x, ...) `class<-`(NextMethod(), class(x))

#' @export
as.data.frame.cholla_cells <- function(x, ..., nm = deparse1(substitute(x))) as.data.frame.vector(x, ..., nm = nm)

#' @export
print.cholla_cells <- function(x, ...) print(unclass(x), ...)
