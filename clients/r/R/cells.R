# What a column's cells mean. The data decides it, by the rules of docs/data.md, and new sites are read alike.

NUMBER <- "(?i)^[+-]?(?:(?:[0-9]+\\.?[0-9]*|\\.[0-9]+)(?:e[+-]?[0-9]+)?|inf|infinity)$"
# Measurements are written like `1.5`, `1,5` or `15%`, and labels seldom.
AMOUNT <- "^[+-]?(?:[0-9]*\\.[0-9]*|[0-9.]*,[0-9.,]*|[0-9.,]* *%)$"
MOMENT <- "^([0-9]{4}-[0-9]{2}-[0-9]{2})(?:[ T]([0-9]{2}:[0-9]{2}:[0-9]{2}(?:\\.[0-9]+)?))? ?(?:Z|\\+00:00)?$"
NUMBER_GAP <- "(?i)^(?:|na|n/a|null|none|[+-]?nan)$"
# `none` and `null` may well be labels.
LABEL_GAPS <- c("", "NA", "NaN")
# Text that has words among more different numbers than this is taken for numbers with a mistake.
FEW_NUMBERS <- 10
NOT_A_NUMBER <- "is not a number; write it like 1.5 or -2e-3"
DECLARE <- ", or make the column a factor with factor()"

# A column is used as a "number", as a "time", as a "term" by itself, as an "operand" of an expression, or for its labels: as a
# "factor", as one whose "levels" the formula may name as numbers, as the "replicate", or as "text" within an expression.
LABELS <- c("factor", "levels", "replicate", "text")
MAKES_LABELS <- c("factor", "as.factor", "ordered", "as.ordered", "as.character", "interaction", "joint_label", "paste", "paste0")

# The uses of the names in an expression, as a named vector.
uses_in <- function(expression, use) {
  if (is.name(expression)) return(if (nzchar(expression)) stats::setNames(use, as.character(expression)))
  if (!is.call(expression)) return(NULL)
  callee <- sub("^base::", "", deparse1(expression[[1]]))
  if (callee == "function") return(stats::setNames(rep("operand", length(all.vars(expression))), all.vars(expression)))
  arguments <- unname(as.list(expression))[if (callee %in% c("$", "@")) 2 else -1]
  is_plain <- length(arguments) == 1 || !callee %in% c("factor", "ordered")
  is_whole_term <- use %in% c("term", "replicate", "factor")
  inner <- if (!callee %in% MAKES_LABELS) "operand" else if (!is_plain) "levels" else if (is_whole_term) "factor" else "text"
  unlist(lapply(arguments, uses_in, inner))
}

uses_of_terms <- function(formula, data, use) {
  terms <- stats::terms(formula, data = data)
  variables <- as.list(attr(terms, "variables"))[-1]
  unlist(Map(uses_in, variables, replace(rep(use, length(variables)), attr(terms, "response"), "number")))
}

uses_of_marks <- function(marks) {
  unlist(unname(Map(function(mark, role) uses_in(mark[[2]], switch(role, noise = "number", effects = "text", role)), marks, names(marks))))
}

# The data, with numbers or labels in the columns that are used.
read_data <- function(data, uses) {
  for (name in intersect(names(uses), names(data))) {
    data[[name]] <- of_data(the_column(data, name), name, uses[names(uses) == name])
  }
  data
}

# New sites likewise. `learnt` has the different cells of each column of the data that they need.
read_new_sites <- function(data, uses, learnt) {
  for (name in intersect(names(uses), names(learnt))) {
    if (!name %in% names(data)) invalid("the new sites have no column `", name, "`; their columns are ", toString(names(data)))
    data[[name]] <- of_new_sites(the_column(data, name), name, uses[names(uses) == name], learnt[[name]])
  }
  data
}

# What new sites must know of the data's columns: their types, and any labels.
learn_columns <- function(data, uses) {
  learn <- function(name) {
    column <- data[[name]]
    has_labels <- is.null(dim(column)) && (is.character(column) || is.factor(column) || any(uses[names(uses) == name] %in% LABELS))
    if (has_labels) unique(column[!is.na(column)]) else utils::head(column, 0)
  }
  lapply(stats::setNames(nm = intersect(names(uses), names(data))), learn)
}

the_column <- function(data, name) {
  if (sum(names(data) == name) > 1) invalid("two columns are named `", name, "`; rename or remove one")
  data[[name]]
}

of_data <- function(column, name, uses) {
  is_label <- any(uses %in% LABELS)
  column <- of_integer64(column, all(uses %in% LABELS))
  if (!is.character(column)) {
    if (is_label && is.double(column) && !is.object(column)) {
      refuse_rounded(column, name)
      # factor() tells numbers apart by 15 digits.
      if (all(uses %in% LABELS) && any(abs(column) >= 1e15, na.rm = TRUE)) return(ifelse(is.na(column), NA, sprintf("%.17g", column)))
    }
    return(if (is_label && !"operand" %in% uses) column else widened(column))
  }
  is_raw <- inherits(column, "cholla_cells")
  text <- as.vector(column)
  is_number <- grepl(NUMBER, text, perl = TRUE)
  is_word <- !is_number & !is_number_gap(text)
  # Dates that are a term or a label too stay text, so that they mean there what they always do.
  if ("time" %in% uses && !any(is_number)) return(replace(text, is.na(as_moments(text, name)), NA))
  if (any(c("number", "time") %in% uses) && (is_raw || !all(is_word))) return(as_numbers(text, name, is_label, is_number = is_number))
  if ("term" %in% uses && !(is_raw && any(is_number))) {
    if (length(unique(text[is_number])) > FEW_NUMBERS) refuse_cell(text, name, !is_number & !is.na(text), NOT_A_NUMBER, DECLARE)
    amounts <- cumsum(grepl(AMOUNT, text, perl = TRUE) & !duplicated(text))
    refuse_cell(text, name, amounts > FEW_NUMBERS, "and many like it are text; make them numbers such as 1.5", DECLARE)
  }
  if (!is_raw) return(if (all(uses == "operand")) text else distinct(text, name))
  if (any(uses %in% c("term", "operand")) && any(is_number)) return(as_numbers(text, name, is_label, DECLARE, is_number))
  labels <- distinct(as_raw_labels(text, "replicate" %in% uses && any(is_number) && !any(is_word)), name)
  if (are_truths(labels)) return(as.logical(toupper(labels)))
  if (all(grepl("^(0|-?[1-9][0-9]{0,14})$", label_key(unique(stats::na.omit(labels)))))) return(whole(labels))
  if ("levels" %in% uses && all(is_number | is.na(labels)) && is.numeric(as_evident(as_cells(labels)))) return(worth(labels))
  if (!"factor" %in% uses || !any(is_number)) return(labels)
  levels <- unique(stats::na.omit(labels))
  factor(labels, levels[order(worth(levels), levels, method = "radix")])
}

of_new_sites <- function(column, name, uses, learnt) {
  column <- of_integer64(column, is.character(learnt) || is.factor(learnt))
  is_raw <- inherits(column, "cholla_cells")
  if (inherits(learnt, "POSIXt") && !is_raw && (is.character(column) || is.factor(column))) refuse_zoneless(as.character(column), name, learnt)
  if (all(uses == "time") && !is.numeric(learnt)) return(if (is.character(column)) as_moments(as.vector(column), name) else column)
  has_text <- is.character(learnt) || is.factor(learnt)
  is_factor <- any(uses %in% c("factor", "replicate")) || has_text && "term" %in% uses
  if ((is.character(column) || is.factor(column)) && (is.numeric(learnt) || is.logical(learnt)) && !all(uses %in% c("factor", "replicate"))) {
    text <- as.character(column)
    labels <- as_raw_labels(text, TRUE)
    column <- if (is.logical(learnt) && are_truths(labels)) as.logical(toupper(labels)) else as_numbers(text, name)
  } else if (is_raw) {
    column <- as_raw_labels(as.vector(column), "replicate" %in% uses && !anyNA(worth(learnt)))
  }
  if (is.logical(learnt) && is.numeric(column) && all(column %in% c(0, 1, NA))) column <- column == 1
  if (!is_factor && !has_text) return(like(in_units_of(learnt, column, name), learnt))
  if (is.double(column) && !is.object(column)) refuse_rounded(column, name)
  places <- match_labels(column, learnt)
  is_unknown <- is.na(places) & !is.na(column)
  if (!any(is_unknown)) return(learnt[places])
  # An expression may well make something of a new label, unless it could be taking a factor's codes.
  if (!is_factor && !is.numeric(column) && !(is.factor(learnt) && "operand" %in% uses)) return(distinct(as.character(column), name))
  if ("replicate" %in% uses) refuse_cell(column, name, is_unknown, "is unknown, for the data has no replicate of that name")
  refuse_cell(column, name, is_unknown, "is a new level, not among those of the data (", toString(utils::head(learnt, 101)), ")")
}

# A file's moments are in UTC. A frame's text may as well be in the data's zone, in which R prints them.
refuse_zoneless <- function(text, name, learnt) {
  clock <- function(zone) format(parse_moments(text), "%F %T", tz = zone)
  is_doubtful <- !grepl("(Z|\\+00:00)$", text) & clock("UTC") != clock(c(attr(learnt, "tzone"), "")[1])
  refuse_cell(text, name, is_doubtful %in% TRUE, "has no time zone, and the data's is not UTC; convert it with as.POSIXct(), and say its `tz`")
}

# A formula sees only the bare numbers of dates, durations and quantities. So those of new sites get the data's unit and zone.
in_units_of <- function(learnt, column, name) {
  kind <- intersect(class(learnt), c("Date", "POSIXct", "difftime", "units"))[1]
  if (is.na(kind) || kind == "units" && !inherits(column, kind)) return(column)
  if (is.character(column) && kind %in% c("Date", "POSIXct")) {
    column <- as_moments(as.vector(column), name)
    if (kind == "Date" && all(as.double(column) %% 86400 == 0, na.rm = TRUE)) column <- as.Date(column)
  }
  if (!inherits(column, kind)) invalid("the data has `", name, "` as ", kind, ", so the new sites need that too")
  switch(kind, Date = column, POSIXct = `attr<-`(column, "tzone", attr(learnt, "tzone")), refusing(`units<-`(column, units(learnt))))
}

refuse_rounded <- function(labels, name) {
  refuse_cell(labels, name, abs(labels) >= 2^53, "has lost digits that may tell it from other labels; give them as text")
}

has_long_serials <- function(text) any(grepl("^[+-]?[0-9]{16,}\\.?0*$", text, perl = TRUE))

# R writes the integer 100000 as such, and the double as 1e+05.
like <- function(column, learnt) {
  if (!is.numeric(learnt) || is.object(column) || !is.numeric(column) && !is.logical(column)) return(column)
  is_whole <- is.integer(learnt) && all(column == round(column) & abs(column) < 2^31, na.rm = TRUE)
  `storage.mode<-`(column, if (is_whole) "integer" else "double")
}

# The labels' places among the levels. Text is compared with text as text, and with numbers by value.
match_labels <- function(labels, levels) {
  is_number <- function(it) is.numeric(it) || inherits(it, "POSIXt")
  if (!is_number(labels) && !is_number(levels)) return(match(label_key(as.character(labels)), label_key(as.character(levels))))
  value_of <- if (inherits(labels, "POSIXt") || inherits(levels, "POSIXt")) seconds_of else worth
  values <- value_of(levels)
  match(value_of(labels), replace(values, values %in% values[duplicated(values)], NA), incomparables = NA)
}

# A label is its text. But programs write `7` as `7.0`, and `TRUE` as `True`, so those have one key.
label_key <- function(labels) {
  sub("^(true|false)$", "\\L\\1", sub("^(-?[0-9]+)\\.0*$", "\\1", labels), ignore.case = TRUE, perl = TRUE)
}

# NA for words.
worth <- function(labels) {
  if (!is.character(labels) && !is.factor(labels)) return(as.double(labels))
  as.double(replace(as.character(labels), !grepl(NUMBER, labels, perl = TRUE), NA))
}

# Dates and their text are in UTC.
seconds_of <- function(labels) {
  if (!is.character(labels) && !is.factor(labels) && !inherits(labels, "Date")) return(as.double(labels))
  text <- as.character(labels)
  ifelse(grepl(MOMENT, text, perl = TRUE), as.double(parse_moments(text)), worth(text))
}

whole <- function(labels) if (all(abs(worth(labels)) < 2^31, na.rm = TRUE)) as.integer(worth(labels)) else worth(labels)

# A product of R's integers is NA from 2^31 on, and its row would be dropped.
widened <- function(column) if (is.integer(column) && !is.object(column)) column + 0 else column

# R takes the bits of a 64-bit integer for those of a double, and the package bit64 may not be loaded. So they are read here.
# Labels that a double cannot hold become text.
of_integer64 <- function(column, is_label = FALSE) {
  if (!inherits(column, "integer64")) return(column)
  bytes <- writeBin(as.vector(unclass(column)), raw(), endian = "little")
  parts <- matrix(readBin(bytes, "integer", length(bytes) / 2, size = 2, signed = FALSE, endian = "little"), 4)
  low <- parts[1, ] + 2^16 * parts[2, ]
  high <- parts[3, ] + 2^16 * parts[4, ] - 2^32 * (parts[4, ] >= 2^15)
  numbers <- replace(2^32 * high + low, high == -2^31 & low == 0, NA)
  if (!is_label || all(abs(numbers) < 2^53, na.rm = TRUE)) return(whole(numbers))
  # 2^32 is 4294 million and 967296.
  rest <- sign(numbers) * (967296 * high + low)
  digits <- sprintf("%.0f%06.0f", sign(numbers) * 4294 * high + rest %/% 1e6, rest %% 1e6)
  replace(paste0(ifelse(numbers < 0, "-", ""), sub("^[-0]+(.)", "\\1", digits)), is.na(numbers), NA)
}

is_number_gap <- function(text) is.na(text) | grepl(NUMBER_GAP, text, perl = TRUE)

as_raw_labels <- function(text, has_number_gaps) replace(text, if (has_number_gaps) is_number_gap(text) else text %in% LABEL_GAPS, NA)

are_truths <- function(labels) all(tolower(unique(labels)) %in% c("true", "false", NA))

as_numbers <- function(text, name, is_label = FALSE, advice = "", is_number = grepl(NUMBER, text, perl = TRUE)) {
  refuse_cell(text, name, replace(!is_number, !is_number, !is_number_gap(text[!is_number])), NOT_A_NUMBER, advice)
  numbers <- as.double(replace(text, !is_number, NA))
  if (is_label) {
    is_merged <- is_number & duplicated(numbers) & !duplicated(text)
    refuse_cell(text, name, is_merged, "is the same number as another label; keep the labels in a column of their own")
  }
  numbers
}

parse_moments <- function(text) {
  cells <- replace(text, !grepl(MOMENT, text, perl = TRUE), NA)
  as.POSIXct(sub(" $", " 00:00:00", sub(MOMENT, "\\1 \\2", cells, perl = TRUE)), "UTC", format = "%Y-%m-%d %H:%M:%OS")
}

as_moments <- function(text, name) {
  moments <- parse_moments(text)
  advice <- "is not a date; write every time as a number, or as in 2021-03-04 05:06:07 and in UTC"
  refuse_cell(text, name, is.na(moments) & !is_number_gap(text), advice)
  moments
}

# The same labels, unless it cannot be told which of them differ.
distinct <- function(labels, name) {
  first <- unique(stats::na.omit(labels))
  garbled <- first[grepl("\ufffd", first, fixed = TRUE, useBytes = TRUE)]
  refuse_cell(labels, name, labels %in% garbled, "is not in UTF-8; save the file in that encoding")
  again <- first[duplicated(label_key(first))]
  refuse_cell(labels, name, labels %in% again, "is also written otherwise, as one label or two; write them alike, or rename one")
  labels
}

# Names the first wrong cell, if there is one. Rows count from 1 below the header.
refuse_cell <- function(column, name, is_wrong, ...) {
  row <- which(is_wrong)[1]
  if (!is.na(row)) invalid("row ", row, ", column `", name, "`: \"", as.character(column[row]), "\" ", ...)
}

# A file's cells, whose meaning is still open.
as_cells <- function(text) structure(text, class = "cholla_cells")

#' @export
`[.cholla_cells` <- function(x, ...) as_cells(NextMethod())

#' @export
as.data.frame.cholla_cells <- function(x, ..., nm = deparse1(substitute(x))) as.data.frame.vector(x, ..., nm = nm)

#' @export
print.cholla_cells <- function(x, ...) print(unclass(x), ...)

# Numbers or truth values, if nothing is lost by that. Otherwise a model must still say what the cells are.
as_evident <- function(column) {
  if (!inherits(column, "cholla_cells")) return(column)
  labels <- as_raw_labels(as.vector(column), FALSE)
  numbers <- worth(labels)
  if (all(is.na(numbers))) return(if (are_truths(labels)) as.logical(toupper(labels)) else labels)
  is_number <- !is.na(numbers)
  is_evident <- all(is_number | is_number_gap(labels)) && !anyDuplicated(numbers[is_number & !duplicated(labels)])
  if (is_evident && !has_long_serials(labels)) numbers else as_cells(labels)
}
