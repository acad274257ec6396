# A file's digits with leading zeros, such as `06`. They are text, but R would rank "07" below 6.

as_codes <- function(text) structure(as.character(text), class = c("cholla_codes", "cholla_cells"))

is_codes <- function(column) inherits(column, "cholla_codes")

# They meet text as text, and anything else as numbers.
codes_alike <- function(sides) {
  has_text <- any(vapply(sides, function(it) is_spelt_out(it) && !is_codes(it), NA))
  lapply(sides, function(it) if (!is_codes(it)) it else if (has_text) as.character(it) else as.double(it))
}

#' @export
Ops.cholla_codes <- function(e1, e2) do.call(.Generic, codes_alike(if (missing(e2)) list(e1) else list(e1, e2)))

#' @export
Math.cholla_codes <- function(x, ...) get(.Generic)(as.double(x), ...)

#' @export
mean.cholla_codes <- function(x, ...) mean(as.double(x), ...)

# For `month %in% 6:8` in a script. Only the caller knows the other side.
#' @rawNamespace if (getRversion() >= "4.2.0") S3method(mtfrm, cholla_codes)
mtfrm.cholla_codes <- function(x) {
  is_matched <- any(vapply(c(match, `%in%`), identical, NA, sys.function(sys.parent())))
  has_numbers <- is_matched && any(vapply(mget(c("x", "table"), parent.frame()), is.numeric, NA))
  if (has_numbers) as.double(x) else as.character(x)
}

# Refuses a variable of a formula that makes a factor or gaps of codes, where it would make numbers of their values.
refuse_codes_as_numbers <- function(variable, data, outside) {
  codes <- Filter(is_codes, as.list(data)[intersect(all.vars(variable), names(data))])
  if (!length(codes) || !is.call(variable)) return()
  evaluate <- function(data) value_of(variable, list(data = data, env = outside))
  of_text <- evaluate(data)
  of_numbers <- evaluate(replace(data, names(codes), lapply(codes, as.double)))
  has_lost_rows <- !is.null(of_numbers) && sum(is.na(of_text)) > sum(is.na(of_numbers))
  if (is.character(of_text) && is.numeric(of_numbers) || has_lost_rows) {
    invalid(deparse1(variable), " takes text for numbers", type_notes(codes))
  }
}

# A file's 1 may be a new code, or the data's 01 after a spreadsheet.
refuse_other_zeros <- function(codes, name, are_new, known) {
  bare <- function(text) sub("^0+([0-9]+)$", "\\1", text)
  reason <- "is a code of the data but for leading zeros; write them alike"
  refuse_cell(codes, name, are_new & bare(codes) %in% bare(known), reason)
}
