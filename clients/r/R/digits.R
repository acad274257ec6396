# Serial numbers. Doubles lose their last digits from 2^53 on, and R spells only 15.

EQUALS <- c("==", "!=", "%in%", "match")
# The calls whose result changes with a number's last digit, and those that spell it.
TAKES_DIGITS <- c("%%", "%/%", EQUALS, "sprintf", "format", "formatC", "joint_label")
TAKES_TEXT_APART <- c(
  "substr", "substring", "sub", "gsub", "grepl", "nchar", "startsWith", "endsWith", "strsplit", "strtrim", "regexpr",
  "gregexpr", "regexec", "grep"
)
SPELLS <- c(setdiff(MAKES_LABELS, TAKES_DIGITS), TAKES_TEXT_APART)

# Refuses an expression that would make labels, or take digits, of numbers that have lost some.
refuse_lost_digits <- function(expression, data, outside) {
  is_long <- function(numbers) is.numeric(numbers) && any(is_serial(numbers, 1e15))
  if (!is.call(expression) || !any(vapply(data[intersect(all.vars(expression), names(data))], is_long, NA))) return()
  arguments <- as.list(expression)[-1]
  lapply(arguments, refuse_lost_digits, data, outside)
  if (!is_call_to(expression, c(TAKES_DIGITS, SPELLS))) return()
  values <- lapply(arguments, value_of, list(data = data, env = outside))
  # The hours of a count of nanoseconds do not depend on its last digits.
  if (is_call_to(expression, c("%%", "%/%")) && isTRUE(all(values[[2]] >= 1e9))) return()
  # Nor does whether they equal a number of another size.
  if (is_call_to(expression, EQUALS)) {
    values <- values[all(vapply(lapply(values[1:2], unspelt), is_long, NA))]
  }
  for (it in values) refuse_rounded(it, deparse1(expression), is_call_to(expression, SPELLS))
}

is_spelt_out <- function(values) is.character(values) || is.factor(values)

unspelt <- function(values) if (is_spelt_out(values)) suppressWarnings(as.double(as.character(values))) else values

refuse_rounded <- function(numbers, name, is_spelt = FALSE) {
  if (!is.numeric(numbers)) return()
  numbers <- as.double(numbers)
  is_rounded <- is_serial(numbers, 2^53) | is_spelt & is_serial(numbers, 1e15) & signif(numbers, 15) != numbers
  refuse_cell(numbers, name, is_rounded, "has lost digits that may tell it from other labels; give them as text")
}

# Larger numbers are measurements, or codes for gaps.
is_serial <- function(numbers, least) !is.na(numbers) & abs(unclass(numbers)) >= least & abs(unclass(numbers)) < 1e20

# factor() tells numbers apart by 15 digits.
with_all_digits <- function(labels) {
  is_long <- is.double(labels) && !is.object(labels) && any(abs(labels) >= 1e15, na.rm = TRUE)
  if (is_long) ifelse(is.na(labels), NA, exact(labels)) else labels
}

# R takes the bits of a 64-bit integer for those of a double, and bit64 may not be loaded. So they are read here.
# Labels that a double cannot hold become text.
of_integer64 <- function(column, is_label = FALSE) {
  if (!inherits(column, "integer64")) return(column)
  bytes <- writeBin(as.vector(unclass(column)), raw(), endian = "little")
  parts <- matrix(readBin(bytes, "integer", length(bytes) / 2, size = 2, signed = FALSE, endian = "little"), 4)
  low <- parts[1, ] + 2^16 * parts[2, ]
  high <- parts[3, ] + 2^16 * parts[4, ] - 2^32 * (parts[4, ] >= 2^15)
  numbers <- replace(2^32 * high + low, high == -2^31 & low == 0, NA)
  if (!is_label || all(abs(numbers) < 2^53, na.rm = TRUE)) return(like(numbers, 0L))
  # 2^32 is 4294 million and 967296.
  rest <- sign(numbers) * (967296 * high + low)
  digits <- sprintf("%.0f%06.0f", sign(numbers) * 4294 * high + rest %/% 1e6, rest %% 1e6)
  replace(paste0(ifelse(numbers < 0, "-", ""), sub("^[-0]+(.)", "\\1", digits)), is.na(numbers), NA)
}
