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

shapes_of <- function(text) unique(gsub("[0-9]", "0", unique(text[!is.na(text)])))

# The offsets that moments name, with 130 for +01:30.
offsets_in <- function(text) {
  times <- gsub(":", "", sub("Z$", "+0", substring(unique(text[!is.na(text)]), 11)))
  unique(as.double(regmatches(times, regexpr("[+-][0-9]+$", times))))
}

# Beside a moment, R reads all text by one format, and drops the rest: an offset, or all from a `T` on.
is_read_whole <- function(text) {
  shapes <- unique(gsub("0+([.]0+$)?", "0", shapes_of(text)))
  length(shapes) <= 1 && all(grepl("^0[-/]0[-/]0( 0(:0){1,2})?$", shapes))
}

# Whether a `call` ranks this text as it would the dates.
ranks_rightly <- function(call, other, name, text) {
  text <- text[!is.na(text)]
  if (inherits(other, "POSIXt") && !is_read_whole(text)) return(FALSE)
  if (!is_call_to(call, ORDERS)) return(TRUE)
  if (inherits(other, c("Date", "POSIXt"))) return(all(grepl("^[0-9]{4}([-/][0-9]{1,2}){2}", text)))
  if (is.character(other) && length(offsets_in(c(other, text))) > 1) return(FALSE)
  letters_rank_rightly(call, other, name, text)
}

# The text of a midnight comes after that of its bare date.
letters_rank_rightly <- function(call, other, name, text) {
  marks <- if (is.character(other)) gsub("[0-9]", "0", substr(other[1], 1, 10)) else "0000-00-00"
  is_alike <- all(gsub("[0-9]", "0", substr(text, 1, nchar(marks))) == marks, na.rm = TRUE)
  from_midnight <- if (identical(call[[2]], as.name(name))) c("<", ">=") else c(">", "<=")
  is_same <- is.character(other) && length(shapes_of(c(other, text))) == 1
  is_alike && startsWith(marks, "0000") && (is_same || all(nchar(text) == 10) || is_call_to(call, from_midnight))
}

# `data` has been read, and has these columns as the text of dates.
with_meant_dates <- function(data, names, formulas) {
  formulas <- Filter(function(it) length(it) == 3 || !is.name(it[[2]]), formulas)
  for (name in names) {
    calls <- unlist(lapply(formulas, calls_on, name = name))
    if (!length(calls)) next
    others <- lapply(calls, compared_with, name, list(data = data, env = environment(formulas[[1]])))
    need_dates <- vapply(calls, is_call_to, NA, CALENDAR) | vapply(others, is_plain_moment, NA)
    if (all(vapply(others, inherits, NA, "POSIXt"))) data[[name]] <- beside_moments(data[[name]], name)
    if (!is.character(data[[name]])) next
    moments <- if (all(need_dates)) as_times(data[[name]], name)
    if (isTRUE(zone_of(moments) != SEVERAL_OFFSETS)) {
      data[[name]] <- as_compared(moments)
    } else if (!all(unlist(Map(ranks_rightly, calls, others, MoreArgs = list(name, data[[name]]))))) {
      advice <- "convert them there with as.Date(), or write them as 2024-01-31"
      invalid("the formula would compare the dates `", name, "` as text; ", advice)
    }
  }
  data
}

# Moments without a zone stay text, which R puts on the session's clock.
beside_moments <- function(text, name) {
  are_zoned <- grepl("[Z+-]|UTC", substring(text[!is.na(text)], 11))
  if (all(are_zoned)) as_times(text, name) else sub("([0-9])T", "\\1 ", text)
}

as_compared <- function(moments) structure(moments, class = union("cholla_moments", class(moments)))

# R would take text beside moments on the session's clock, and not on theirs.
#' @export
Ops.cholla_moments <- function(e1, e2) {
  if (is.character(e1)) e1 <- as.POSIXct(e1, zone_of(e2))
  if (!missing(e2) && is.character(e2)) e2 <- as.POSIXct(e2, zone_of(e1))
  NextMethod()
}
