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
  is_doubtful <- zone == SEVERAL_OFFSETS | !is_shown_once | length(found$offsets) > 0 & local != moments
  reason <- "names no time zone, and the data's clock does not settle it; give every time its offset, as in +01:00"
  refuse_cell(moments, name, is_doubtful & !is.na(moments), reason)
  local
}
