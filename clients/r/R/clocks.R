# The clock of a column of moments. New times without a zone are read on the data's.

# The zones of moments that were written with different offsets, and with none. Both are other names for UTC.
SEVERAL_OFFSETS <- "Etc/Universal"
NO_ZONE <- "Etc/Zulu"

# The zone of moments that the cluster has `found`: its name, or else their least and greatest offset in seconds.
zone_as_written <- function(found) {
  name <- found[["zone"]]
  if (!is.null(name)) return(if (name %in% OlsonNames()) name else SEVERAL_OFFSETS)
  offsets <- unique(as.integer(unlist(found$offsets)))
  if (all(offsets == 0)) return("UTC")
  if (length(offsets) > 1) return(SEVERAL_OFFSETS)
  # POSIX counts westwards.
  format(.POSIXct(abs(offsets), "UTC"), if (offsets > 0) "<+%H%M>-%H:%M:%S" else "<-%H%M>+%H:%M:%S")
}

zone_of <- function(column) if (inherits(column, "POSIXt")) c(attr(column, "tzone"), "")[1]

# R's moments are on the clock of whichever session shows them, unless they name a zone. A saved fit needs its own.
with_named_zone <- function(column) {
  if (!inherits(column, "POSIXct") || nzchar(zone_of(column))) return(column)
  zone <- suppressWarnings(Sys.timezone())
  if (is.na(zone)) column else `attr<-`(column, "tzone", zone)
}

# Moments as text that the cluster reads alike, to the microsecond.
with_offsets <- function(moments) {
  format(as.POSIXct(moments) + 5e-7, paste0("%F %H:%M:%OS6", if (zone_of(moments) != NO_ZONE) "%z"))
}

# Moments of new sites. If the cluster has `found` any without a zone, they are on the clock of the data's `zone`.
on_clock_of <- function(zone, moments, found, name) {
  if (is.null(zone) || !identical(found$holds, "moments") || found$zoned) return(moments)
  shown <- function(moments, zone) format(moments, "%F %T", tz = zone)
  clock <- shown(moments, "UTC")
  local <- as.POSIXct(clock, zone, format = "%F %T") + as.double(moments) %% 1
  is_shown <- function(later) !is.na(local) & shown(local + later, zone) == clock
  # When summer time begins or ends, a clock skips some times, or shows them twice.
  is_shown_once <- is_shown(0) & !is_shown(-3600) & !is_shown(3600)
  is_moved <- as.double(local) != as.double(moments)
  is_doubtful <- zone == SEVERAL_OFFSETS | !is_shown_once | length(found$offsets) > 0 & is_moved
  reason <- "names no time zone, and the data's clock does not settle it; give every time its offset, as in +01:00"
  refuse_cell(moments, name, is_doubtful & !is.na(moments), reason)
  local
}

# R adds any number to a date as days, and to a moment as seconds. So outside I(), a sum of columns must show its units.
refuse_other_units <- function(time, data, outside) {
  if (!is.call(time) || is_call_to(time, "I")) return()
  sides <- as.list(time)[-1]
  lapply(Filter(is.call, sides), refuse_other_units, data, outside)
  columns <- lapply(sides, function(side) intersect(all.vars(side), names(data)))
  if (!deparse1(time[[1]]) %in% c("+", "-") || sum(lengths(unique(columns)) > 0) < 2) return()
  values <- lapply(sides, eval, data, outside)
  if (!shows_units(sides, values, is_call_to(time, "-")) || belies_its_names(sides, values)) {
    invalid("`time` takes a date and a time of day, and ", deparse1(time), " may mix units; put any arithmetic in I()")
  }
}

# Whether one of two `sides` is converted to the unit of the other, if their `values` need that.
shows_units <- function(sides, values, is_difference) {
  are_bare <- vapply(values, is.numeric, NA)
  factors <- vapply(sides[are_bare], stated_factor, 0)
  if (all(are_bare)) return(is_difference || !all(factors %in% 1))
  units <- if (inherits(values[!are_bare][[1]], "Date")) 1 / c(24, 48, 1440, 86400, 1 / 7) else c(60, 1800, 3600, 86400)
  all(signif(factors, 12) %in% signif(units, 12))
}

# The seconds in the unit that a column's name states.
UNITS_BY_NAME <- c("^(hour|hr)s?$|^hh$" = 3600, "^min(ute)?s?$" = 60, "^sec(ond)?s?$" = 1)

# Whether a column such as `minute` is added in another unit than its own, as in `date + minute / 24`.
belies_its_names <- function(sides, values) {
  are_bare <- vapply(values, is.numeric, NA)
  # How many seconds each part takes a step of the sum for.
  steps <- unlist(lapply(values, function(it) if (inherits(it, "Date")) 86400 else if (inherits(it, "POSIXt")) 1))
  for (side in sides[are_bare]) for (name in all.vars(side)) {
    unit <- UNITS_BY_NAME[vapply(names(UNITS_BY_NAME), grepl, NA, tolower(name))]
    steps <- c(steps, unit / abs(slope_in(side, name)))
  }
  length(unique(signif(steps[is.finite(steps)], 12))) > 1
}

# By how much an expression grows with a column, if it does so only by plain arithmetic. Otherwise NA.
slope_in <- function(expression, name) {
  alone <- function(part) {
    if (!is.call(part) || !length(all.vars(part))) return(part)
    if (name %in% all.vars(part)) as.call(c(part[[1]], lapply(as.list(part)[-1], alone))) else quote(.other)
  }
  tryCatch(as.double(eval(stats::D(alone(expression), name), baseenv())), error = function(...) NA)
}

# The number by which an expression multiplies the rest of itself: 1 / 24 for `(hour - 1) / 24`.
stated_factor <- function(expression) {
  if (is.numeric(expression)) return(expression)
  if (!is.call(expression) || !deparse1(expression[[1]]) %in% c("(", "*", "/")) return(1)
  do.call(deparse1(expression[[1]]), lapply(as.list(expression)[-1], stated_factor))
}

# A formula would take hours and days in UTC from moments that have no one clock.
refuse_several_offsets <- function(column, name) {
  if (identical(zone_of(column), SEVERAL_OFFSETS)) {
    advice <- "give a frame whose times have their zone, make the term a column of its own, or take them as text with "
    advice <- paste0(advice, 'reading = list(dates = "none")')
    invalid("the times in `", name, "` have several offsets, so a formula cannot tell their time zone; ", advice)
  }
}
