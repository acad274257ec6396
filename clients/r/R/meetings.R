# R's operations on two vectors of unlike types take days for seconds, and dates or numbers for text.
# So within a formula, and within the user's own functions that it calls, they first make their sides alike.

MEETINGS <- c(
  "==", "!=", "<", "<=", ">", ">=", "-", "%in%", "match", "is.element", "pmin", "pmax", "difftime", "findInterval",
  "factor", "ordered", "strptime"
)

RANKINGS <- c("<", "<=", ">", ">=", "pmin", "pmax")

with_meetings <- function(formula) {
  meetings <- meetings_in(formula, environment(formula))
  if (length(meetings)) with_constants(formula, meetings) else formula
}

# What stands in for the functions that some `code` finds in its `home`. Its `callers` end a recursion.
meetings_in <- function(code, home, callers = NULL) {
  is_base <- function(name) identical(get0(name, home, mode = "function"), baseenv()[[name]])
  meetings <- sapply(Filter(is_base, intersect(MEETINGS, all.names(code))), meeting, simplify = FALSE)
  own <- own_functions(code, home, callers)
  for (name in names(own)) {
    inner <- meetings_in(body(own[[name]]), environment(own[[name]]), c(callers, name))
    if (length(inner)) meetings[[name]] <- with_constants(own[[name]], inner)
  }
  meetings
}

# The functions that some `code` names, and that belong to no package.
own_functions <- function(code, home, callers = NULL) {
  found <- mget(setdiff(all.names(code), callers), home, "function", list(NULL), inherits = TRUE)
  Filter(is_own_function, found)
}

is_own_function <- function(it) typeof(it) == "closure" && !isNamespace(topenv(environment(it))) && !isS4(it)

meeting <- function(name) {
  stand_in <- switch(name, factor = , ordered = of_levels(name), strptime = of_format, of_two_sides(name))
  structure(stand_in, stands_for = name)
}

of_two_sides <- function(name) {
  force(name)
  function(...) {
    sides <- list(...)
    alike <- if (length(sides) > 1) made_alike(sides[1:2], name)
    if (!is.null(alike)) return(do.call(name, replace(sides, 1:2, alike), envir = baseenv()))
    if (!any(vapply(sides, is.factor, NA))) return(baseenv()[[name]](...))
    # The call as it was written, so that R's warning about a factor names its column.
    eval(`[[<-`(sys.call(), 1, baseenv()[[name]]), parent.frame())
  }
}

# A factor's levels may be named as numbers or as text, whichever its column holds.
of_levels <- function(name) {
  force(name)
  function(x, levels, ...) {
    if (missing(levels)) return(baseenv()[[name]](x, ...))
    if (are_number_and_digits(list(x, levels)) && !anyDuplicated(unspelt(levels))) {
      x <- levels[match(unspelt(x), unspelt(levels))]
    }
    baseenv()[[name]](x, levels, ...)
  }
}

of_format <- function(x, format, tz = "") {
  if (is_read_dates(x)) as.POSIXlt(x, tz, format = format) else base::strptime(x, format, tz)
}

# For the `operation` of this name. Nothing if R's own rules will do.
made_alike <- function(sides, operation = "==") {
  if (any(vapply(sides, is_dates, NA)) || are_unlike_dates(sides)) return(dates_alike(sides))
  if (are_number_and_digits(sides)) return(as_numbers(sides))
  refuse_numbers_as_text(sides, operation)
  if (any(vapply(sides, is_codes, NA))) return(codes_alike(sides, operation))
  if (all(vapply(sides, is.character, NA))) refuse_unlike_digits(sides, operation)
}

# R would spell the numbers, and compare their letters. No number is spelt as a date is, so 20240215 would equal none.
refuse_numbers_as_text <- function(sides, operation) {
  if (!any(vapply(sides, is.numeric, NA))) return()
  texts <- stats::na.omit(unique(unlist(Filter(is.character, sides))))
  for (text in if (operation %in% RANKINGS) texts else grep("^[0-9]{1,4}([-/.][0-9]{1,4}){2}", texts, value = TRUE)) {
    invalid("the formula compares numbers with the text \"", text, "\"; write that as a number, as the column has it")
  }
}

# As in `county == "036"`, where R would spell the number and compare letters.
are_number_and_digits <- function(sides) {
  is_number <- vapply(sides, function(it) is.numeric(it) && !is.object(it), NA)
  if (sum(is_number) != 1 || !is.character(text <- sides[!is_number][[1]])) return(FALSE)
  texts <- stats::na.omit(as.character(unique(text)))
  length(texts) > 0 && all(grepl("^-?[0-9]+([.][0-9]+)?$", texts))
}

# The codes 1.1 and 1.10 are one number, so a column of numbers cannot say which it had.
as_numbers <- function(sides) {
  text <- as.character(Find(is.character, sides))
  for (code in if (length(Find(is.numeric, sides)) > 1) grep(".", text, fixed = TRUE, value = TRUE)) {
    advice <- "A file's cells with a decimal mark are numbers, so give such codes as text in a frame"
    invalid("the formula compares numbers with the text \"", code, "\"; write that as a number. ", advice)
  }
  lapply(sides, unspelt)
}

# As in `as.character(day) == "09/03/2024"`.
are_unlike_dates <- function(sides) {
  if (!all(vapply(sides, is.character, NA))) return(FALSE)
  texts <- stats::na.omit(unique(unlist(sides)))
  all(grepl("^[0-9]{1,4}([-/.][0-9]{1,4}){2}", texts)) && length(unique(grepl("^[0-9]{4}(-[0-9]{2}){2}", texts))) > 1
}
