# Dates that the cluster has read. They are R's own, with a class that says so.

# Dates, if they name no zone and are all midnights. `is_iso` says whether they were written as R would spell them.
as_read_dates <- function(moments, is_zoned, is_iso) {
  if (!is_zoned) attr(moments, "tzone") <- NO_ZONE
  if (!is_zoned && all(as.double(moments) %% 86400 == 0, na.rm = TRUE)) moments <- as.Date(moments)
  structure(moments, class = c("cholla_moments", class(moments)), is_iso = is_iso)
}

is_read_dates <- function(column) inherits(column, "cholla_moments")

is_dates <- function(column) inherits(column, c("Date", "POSIXt"))

has_no_zone <- function(dates) inherits(dates, "Date") || identical(zone_of(dates), NO_ZONE)

seconds_of <- function(dates) as.double(dates) * if (inherits(dates, "Date")) 86400 else 1

# The moments at which the clock of this `zone` shows these dates.
shown_in <- function(zone, dates) {
  seconds <- seconds_of(dates)
  as.POSIXct(format(.POSIXct(floor(seconds), "UTC"), "%F %T"), zone, format = "%F %T") + seconds %% 1
}

# R would take the day in UTC.
#' @export
as.Date.cholla_moments <- function(x, format, ..., tz = zone_of(x)) {
  as.Date(base::format(x, "%F", tz = if (has_no_zone(x)) "UTC" else tz))
}

# R would leave out the time of a midnight.
#' @export
as.character.cholla_moments <- function(x, ...) {
  is_plain <- inherits(x, "POSIXt") && !...length() && all(as.double(x) %% 1 == 0, na.rm = TRUE)
  if (is_plain) format(x, "%F %T") else NextMethod()
}

# R would ignore `tz` and `format`. As with text, only the parts that `format` names are kept.
#' @export
as.POSIXct.cholla_moments <- function(x, tz, format, ...) {
  if (missing(tz)) tz <- if (has_no_zone(x)) NO_ZONE else zone_of(x)
  moments <- if (!missing(format)) {
    as.POSIXct(base::format(x, format), tz, format = format)
  } else if (has_no_zone(x) && tz != NO_ZONE) {
    shown_in(tz, x)
  } else {
    .POSIXct(seconds_of(x), tz)
  }
  `class<-`(moments, c("cholla_moments", class(moments)))
}

# strftime() would show them on the session's clock.
#' @export
as.POSIXlt.cholla_moments <- function(x, tz = "", ...) {
  moments <- if (identical(tz, "")) as.POSIXct(x, ...) else as.POSIXct(x, tz, ...)
  as.POSIXlt(.POSIXct(as.double(moments), zone_of(moments)))
}

# The dates or moments that a formula spells out. Their year must be first, lest a day pass for a month.
dates_in <- function(text) {
  if (all(is.na(text))) return(as.Date(text))
  for (other in grep("^[0-9]{4}[-/][0-9]{1,2}[-/][0-9]", stats::na.omit(text), value = TRUE, invert = TRUE)) {
    invalid("the formula compares dates with the text \"", other, "\"; write that as 2024-01-31 or 2024-01-31 12:00")
  }
  asked <- list(as_asked("formula", "time", TRUE))
  found <- ask_columns(data.frame(formula = as.character(text)), asked, of_new_sites = TRUE)[[1]]
  as_read_dates(.POSIXct(found$numbers, "UTC"), found$zoned, TRUE)
}

# Two sides of an operation, of which at least one holds dates, as one type and on one clock.
dates_alike <- function(sides) {
  sides <- lapply(sides, function(it) if (is.character(it) || is.factor(it)) dates_in(it) else it)
  if (!all(vapply(sides, is_dates, NA)) || all(vapply(sides, inherits, NA, "Date"))) return(sides)
  zone <- c(unlist(lapply(Filter(Negate(has_no_zone), sides), zone_of)), NO_ZONE)[1]
  lapply(sides, function(it) {
    moments <- if (has_no_zone(it)) shown_in(zone, it) else as.POSIXct(it)
    `attr<-`(moments, "tzone", zone)
  })
}

# `substr(day, 4, 5)` was meant for the month of 20/03/2024, and would get a part of 2024-03-20.
refuse_respelt_dates <- function(expression, data, outside) {
  dates <- Filter(is_read_dates, as.list(data)[intersect(all.vars(expression), names(data))])
  if (!is.call(expression) || !length(dates)) return()
  lapply(as.list(expression)[-1], refuse_respelt_dates, data, outside)
  # A function that is handed to another, as to sapply(), counts as called.
  is_function <- function(it) !is.call(it) || is_call_to(it, c("function", "::"))
  called <- unlist(lapply(Filter(is_function, as.list(expression)), names_within, outside))
  if (is_call_to(expression, "~") || any(c("format", "strftime") %in% names_within(expression, outside))) return()
  for (name in names(dates)) {
    if (any(called %in% setdiff(misreaders_of(dates[[name]]), names(data)))) {
      invalid(deparse1(expression), " takes dates for text", type_notes(data[name]))
    }
  }
}

# The functions of text that may find something else in R's spelling of these dates than in their own.
misreaders_of <- function(dates) {
  if (isFALSE(attr(dates, "is_iso"))) return(TAKES_TEXT_APART)
  # Their digits are in the same places, but a time may have had a `T` or an offset.
  if (!inherits(dates, "Date")) setdiff(TAKES_TEXT_APART, c("substr", "substring"))
}

# The names in some `code`, and in the user's own functions that it calls. Its `callers` end a recursion.
names_within <- function(code, home, callers = NULL) {
  own <- own_functions(code, home, callers)
  within <- function(it, name) names_within(body(it), environment(it), c(callers, name))
  c(all.names(code), unlist(Map(within, own, names(own))))
}

# Dates that a formula has as text are ranked by their letters, so those of new sites must be written alike.
refuse_other_spelling <- function(text, learnt, name) {
  if (!all(grepl("^[0-9]{4}[-/][0-9]+[-/][0-9]", learnt))) return()
  shapes_of <- function(text) gsub("[0-9]", "0", text)
  is_other <- !is.na(text) & text != "" & !shapes_of(text) %in% shapes_of(learnt)
  refuse_cell(text, name, is_other, "is among dates that the formula has as text; write them alike, as in ", learnt[1])
}
