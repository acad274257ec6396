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

# R would ignore `tz`.
#' @export
as.POSIXct.cholla_moments <- function(x, tz, ...) {
  if (missing(tz)) tz <- if (has_no_zone(x)) NO_ZONE else zone_of(x)
  moments <- if (has_no_zone(x) && tz != NO_ZONE) shown_in(tz, x) else .POSIXct(seconds_of(x), tz)
  `class<-`(moments, c("cholla_moments", class(moments)))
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
refuse_respelt_dates <- function(expression, data) {
  if (!is.call(expression)) return()
  lapply(as.list(expression)[-1], refuse_respelt_dates, data)
  if (!is_call_to(expression, TAKES_TEXT_APART)) return()
  for (name in intersect(all.vars(expression), names(data))) {
    if (isFALSE(attr(data[[name]], "is_iso")) && !any(c("format", "strftime") %in% all.names(expression))) {
      invalid(deparse1(expression), " takes dates for text", type_notes(data[name]))
    }
  }
}

# Dates that a formula has as text are ranked by their letters, so those of new sites must be written alike.
refuse_other_spelling <- function(text, learnt, name) {
  if (!all(grepl("^[0-9]{4}[-/][0-9]+[-/][0-9]", learnt))) return()
  shapes_of <- function(text) gsub("[0-9]", "0", text)
  is_other <- !is.na(text) & text != "" & !shapes_of(text) %in% shapes_of(learnt)
  refuse_cell(text, name, is_other, "is among dates that the formula has as text; write them alike, as in ", learnt[1])
}
