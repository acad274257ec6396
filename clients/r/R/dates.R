# A formula gets a file's dates as text, to parse as it likes. But where it compares or formats them, it means dates.

ORDERS <- c("<", "<=", ">", ">=")
CALENDAR <- c("format", "weekdays", "months", "quarters", "julian")

# Whether text in a formula is a moment that as.POSIXct() reads whole, once it is without a `T`.
is_plain_moment <- function(text) {
  is.character(text) && all(grepl("^[0-9]{4}(-[0-9]{2}){2}([ T][0-9]{2}(:[0-9]{2}){1,2})?$", text))
}

without_t <- function(text) sub("([0-9])T", "\\1 ", text)

begin_with_dates <- function(text) is.character(text) && all(grepl("^[0-9]{4}([-/][0-9]{1,2}){2}", text))

# What a `call` compares the column of this name with, unless that is from the data too.
compared_with <- function(call, name, scope) {
  other <- Filter(function(it) !identical(it, as.name(name)), as.list(call)[-1])
  is_plain <- is_call_to(call, c(ORDERS, "==", "!=", "%in%")) && length(other) == 1 && are_settings(other, scope)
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
  formats_of <- function(text) unique(gsub("0+([.]0+$)?", "0", shapes_of(text)))
  shapes <- formats_of(text)
  # Nothing is lost with seconds that are zero.
  if (length(shapes) > 1) shapes <- formats_of(sub("(:..):00$", "\\1", text))
  length(shapes) <= 1 && all(grepl("^0[-/]0[-/]0( 0(:0){1,2})?$", shapes))
}

# Whether a `call` ranks this text as it would the dates.
ranks_rightly <- function(call, other, name, text) {
  text <- text[!is.na(text)]
  if (inherits(other, "POSIXt") && !is_read_whole(text)) return(FALSE)
  if (!is_call_to(call, ORDERS)) return(finds_its_dates(call, other, text))
  if (inherits(other, c("Date", "POSIXt"))) return(begin_with_dates(text))
  if (is.character(other) && length(offsets_in(c(other, text))) > 1) return(FALSE)
  letters_rank_rightly(call, other, name, text)
}

# Whether a `call` that seeks the `other` dates in this text would find them, if they are there.
finds_its_dates <- function(call, other, text) {
  if (is_call_to(call, "%in%") && inherits(other, c("Date", "POSIXt"))) {
    # Some versions of R match dates by their text, and others by their numbers.
    if (!all(as.character(other) %in% other)) return(FALSE)
    other <- as.character(other)
  }
  if (!length(other) || !begin_with_dates(other)) return(TRUE)
  shapes <- shapes_of(c(other, text))
  # 2024/3/9 and 2024/3/10 are spelt alike.
  if (all(other %in% text)) shapes <- unique(gsub("0+", "0", shapes))
  length(shapes) == 1 && all(offsets_in(other) %in% offsets_in(text))
}

# The text of a midnight comes after that of its bare date.
letters_rank_rightly <- function(call, other, name, text) {
  written <- c(if (is.character(other)) stats::na.omit(other), "0000-00-00")[1]
  marks <- shapes_of(written)
  shapes <- shapes_of(text)
  # Where one is the start of the other, the shorter comes first, even if the rest is all zeros.
  has_more <- grepl("^[ T:.0]*[1-9]", substring(written, nchar(shapes) + 1))
  is_alike <- all(startsWith(shapes, marks) | startsWith(marks, shapes) & has_more)
  # What follows the time of day matters only in a tie.
  clock <- sub("(:[0-9]{2})(Z|[+-][0-9:]+)$", "\\1", written)
  is_alike <- is_alike || all(startsWith(shapes, shapes_of(clock)), !startsWith(text, clock))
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
    # `%in%` does not read text as moments.
    meet_moments <- vapply(others, is_plain_moment, NA) & !vapply(calls, is_call_to, NA, "%in%")
    need_dates <- vapply(calls, is_call_to, NA, CALENDAR) | meet_moments
    if (all(vapply(others, inherits, NA, "POSIXt"))) data[[name]] <- beside_moments(data[[name]], name)
    if (!is.character(data[[name]])) next
    moments <- if (all(need_dates)) as_times(data[[name]], name)
    if (isTRUE(zone_of(moments) != SEVERAL_OFFSETS)) {
      data[[name]] <- as_compared(moments)
    } else if (!all_rank_rightly(calls, others, name, data[[name]])) {
      advice <- "convert them there with as.Date(), or write them alike in the formula and the data, as 2024-01-31"
      invalid("the formula would compare the dates `", name, "` as text; ", advice)
    }
  }
  data
}

all_rank_rightly <- function(calls, others, name, text) {
  all(unlist(Map(ranks_rightly, calls, others, MoreArgs = list(name, text))))
}

# New sites, whose dates must compare as rightly as those that the `terms` have `learnt` as text.
with_dates_like <- function(learnt, data, terms) {
  for (name in intersect(names(Filter(begin_with_dates, learnt)), names(Filter(is.character, data)))) {
    calls <- Filter(function(it) !is_call_to(it, "list"), calls_on(name, attr(terms, "variables")))
    others <- lapply(calls, compared_with, name, list(data = data, env = environment(terms)))
    if (!length(calls) || !all_rank_rightly(calls, others, name, learnt[[name]])) next
    if (all(vapply(others, inherits, NA, "POSIXt"))) data[[name]] <- without_t(data[[name]])
    if (!all_rank_rightly(calls, others, name, c(learnt[[name]], setdiff(data[[name]], "")))) {
      advice <- paste("write those of the new sites like the data's", learnt[[name]][1])
      invalid("the formula would compare the dates `", name, "` as text; ", advice)
    }
  }
  data
}

# Moments without a zone stay text, which R puts on the session's clock.
beside_moments <- function(text, name) {
  are_zoned <- grepl("[Z+-]|UTC", substring(text[!is.na(text)], 11))
  if (all(are_zoned)) as_times(text, name) else without_t(text)
}

as_compared <- function(moments) structure(moments, class = union("cholla_moments", class(moments)))

# R would take text beside moments on the session's clock, and not on theirs.
#' @export
Ops.cholla_moments <- function(e1, e2) {
  if (is.character(e1)) e1 <- as.POSIXct(without_t(e1), zone_of(e2))
  if (!missing(e2) && is.character(e2)) e2 <- as.POSIXct(without_t(e2), zone_of(e1))
  NextMethod()
}
