# A formula gets a file's dates as text, to parse as it likes. But where it compares or formats them, it means dates.

ORDERS <- c("<", "<=", ">", ">=")
CALENDAR <- c("format", "weekdays", "months", "quarters", "julian")

is_year_first <- function(text) all(grepl("^[0-9]{4}([^0-9]?[0-9]{2}){2}", stats::na.omit(text)))

# Whether text in a formula is a moment that as.POSIXct() reads whole.
is_plain_moment <- function(text) {
  is.character(text) && all(grepl("^[0-9]{4}(-[0-9]{2}){2}( [0-9]{2}(:[0-9]{2}){1,2})?$", text))
}

needs_dates <- function(call) {
  is_comparison <- is_call_to(call, c(ORDERS, "==", "!="))
  is_call_to(call, CALENDAR) || is_comparison && any(vapply(as.list(call), is_plain_moment, NA))
}

# `data` has been read, and has these columns as the text of dates.
with_meant_dates <- function(data, names, formulas) {
  if (is.name(formulas[["time"]][[2]])) formulas$time <- NULL
  for (name in names) {
    calls <- unlist(lapply(formulas, calls_on, name = name))
    moments <- if (length(calls) && all(vapply(calls, needs_dates, NA))) as_times(data[[name]], name)
    if (isTRUE(zone_of(moments) != SEVERAL_OFFSETS)) {
      data[[name]] <- as_compared(moments)
    } else if (any(vapply(calls, is_call_to, NA, ORDERS)) && !is_year_first(data[[name]])) {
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
