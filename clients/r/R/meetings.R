# R's operations on two vectors of unlike types take days for seconds, and dates or numbers for text.
# So within a formula that has a file's dates or codes, they first make their sides alike.

MEETINGS <- c(
  "==", "!=", "<", "<=", ">", ">=", "-", "%in%", "match", "is.element", "pmin", "pmax", "difftime", "findInterval"
)

with_meetings <- function(formula, data) {
  if (!any(vapply(data, inherits, NA, c("cholla_moments", "cholla_codes")))) return(formula)
  is_base <- function(name) identical(get0(name, environment(formula), mode = "function"), baseenv()[[name]])
  with_constants(formula, sapply(Filter(is_base, MEETINGS), meeting, simplify = FALSE))
}

meeting <- function(name) {
  force(name)
  operation <- function(...) {
    sides <- list(...)
    alike <- if (length(sides) > 1) made_alike(sides[1:2])
    if (is.null(alike)) baseenv()[[name]](...) else do.call(name, replace(sides, 1:2, alike), envir = baseenv())
  }
  structure(operation, stands_for = name)
}

# Nothing if R's own rules will do.
made_alike <- function(sides) {
  if (any(vapply(sides, is_dates, NA)) || are_unlike_dates(sides)) return(dates_alike(sides))
  if (any(vapply(sides, is_codes, NA))) codes_alike(sides)
}

# As in `as.character(day) == "09/03/2024"`.
are_unlike_dates <- function(sides) {
  if (!all(vapply(sides, is.character, NA))) return(FALSE)
  texts <- stats::na.omit(unique(unlist(sides)))
  all(grepl("^[0-9]{1,4}([-/.][0-9]{1,4}){2}", texts)) && length(unique(grepl("^[0-9]{4}(-[0-9]{2}){2}", texts))) > 1
}
