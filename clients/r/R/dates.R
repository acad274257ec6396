# A formula gets a file's dates as text, to parse as it likes. But where it compares or formats them, it means dates.

ORDERS <- c("<", "<=", ">", ">=")
CALENDAR <- c("format", "weekdays", "months", "quarters", "julian")

# Whether text in a formula is a moment that as.POSIXct() reads whole.
is_plain_moment <- function(text) {
  is.character(text) && all(grepl("^[0-9]{4}(-[0-9]{2}){2}( [0-9]{2}(:[0-9]{2}){1,2})?$", text))
}

# What a `call` compares the column of this name with, unless that is from the data too.
compared_with <- function(call, name, scope) {
  other <- Filter(function(it) !identical(it, as.name(name)), as.list(call)[-1])
  is_plain <- is_call_to(call, c(ORDERS, "==", "!=")) && length(other) == 1 && are_settings(other, scope)
  if (is_plain) value_of(other[[1]], scope["env"])
}

# Whether a `call` ranks this text as it would the dates. The text of a midnight comes after that of its bare date.
ranks_rightly <- function(call, other, name, text) {
  all_are <- function(pattern) all(grepl(pattern, stats::na.omit(text)))
  if (!is_call_to(call, ORDERS)) return(TRUE)
  if (inherits(other, c("Date", "POSIXt"))) return(all_are("^[0-9]{4}([-/][0-9]{1,2}){2}"))
  marks <- if (is.character(other)) gsub("[0-9]", "0", substr(other[1], 1, 10)) else "0000-00-00"
  is_alike <- all(gsub("[0-9]", "0", substr(text, 1, nchar(marks))) == marks, na.rm = TRUE)
  from_midnight <- if (identical(call[[2]], as.name(name))) c("<", ">=") else c(">", "<=")
  is_alike && startsWith(marks, "0000") && (all_are("^.{10}$") || is_call_to(call, from_midnight))
}

# `data` has been read, and has these columns as the text of dates.
with_meant_dates <- function(data, names, formulas) {
  formulas <- Filter(function(it) length(it) == 3 || !is.name(it[[2]]), formulas)
  for (name in names) {
    calls <- unlist(lapply(formulas, calls_on, name = name))
    others <- lapply(calls, compared_with, name, list(data = data, env = environment(formulas[[1]])))
    need_dates <- vapply(calls, is_call_to, NA, CALENDAR) | vapply(others, is_plain_moment, NA)
    moments <- if (length(calls) && all(need_dates)) as_times(data[[name]], name)
    if (isTRUE(zone_of(moments) != SEVERAL_OFFSETS)) {
      data[[name]] <- as_compared(moments)
    } else if (!all(unlist(Map(ranks_rightly, calls, others, MoreArgs = list(name, data[[name]]))))) {
      advice <- "convert them there with as.Date(), or write them as 2024-01-31"
      invalid("the formula would compare the dates `", name, "` as text; ", advice)
    }
  }
  data
}

as_compared <- function(moments) structure(moments, class = union("cholla_moments", class(moments)))

# R would take text beside moments on the session's clock, and not on theirs.
#' @export
Ops.cholla_moments <- function(e1, e2) {
  if (is.character(e1)) e1 <- as.POSIXct(e1, zone_of(e2))
  if (!missing(e2) && is.character(e2)) e2 <- as.POSIXct(e2, zone_of(e1))
  NextMethod()
}
