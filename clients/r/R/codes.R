# A file's digits with leading zeros, such as `06`. They are text, but R would rank "07" below 6.

as_codes <- function(text) structure(as.character(text), class = c("cholla_codes", "cholla_cells"))

is_codes <- function(column) inherits(column, "cholla_codes")

# They meet text as text, and anything else as numbers.
codes_alike <- function(sides, operation = "==") {
  has_text <- any(vapply(sides, function(it) is_spelt_out(it) && !is_codes(it), NA))
  if (has_text) refuse_short_codes(Find(Negate(is_codes), sides), Find(is_codes, sides))
  if (has_text) refuse_ranked_digits(sides, operation)
  lapply(sides, function(it) if (!is_codes(it)) it else if (has_text) as.character(it) else as.double(it))
}

# As in `state == "6"`, which no `06` equals.
refuse_short_codes <- function(text, codes) {
  codes <- unique(as.character(codes))
  for (code in setdiff(intersect(as.character(text), without_zeros(codes)), c(codes, NA))) {
    invalid("\"", code, "\" is compared with codes that have leading zeros; write it with its zeros, or as a number")
  }
}

# As in `state > "4"`, where "36" would come before "4".
refuse_ranked_digits <- function(sides, operation) {
  texts <- stats::na.omit(unique(unlist(lapply(sides, as.character))))
  if (!operation %in% RANKINGS || !all(grepl("^[0-9]+$", texts)) || length(unique(nchar(texts))) < 2) return()
  invalid(
    "\"", texts[which.min(nchar(texts))], "\" is compared with \"", texts[which.max(nchar(texts))], "\", and text is ",
    "ranked by its letters; write the limit as a number, or with as many digits as the codes have"
  )
}

# The same for any text, such as the hours of `format(at, "%H") %in% c("7", "8")`. The longer side is the column.
refuse_unlike_digits <- function(sides, operation) {
  sides <- sides[order(lengths(sides))]
  refuse_short_codes(sides[[1]], sides[[2]])
  refuse_ranked_digits(sides, operation)
}

without_zeros <- function(text) sub("^0+([0-9]+)$", "\\1", text)

padded <- function(numbers, width) {
  as_codes(ifelse(is.na(numbers), NA, sprintf("%0*.15g", as.integer(width), numbers)))
}

#' @export
Ops.cholla_codes <- function(e1, e2) {
  do.call(.Generic, codes_alike(if (missing(e2)) list(e1) else list(e1, e2), .Generic))
}

#' @export
Math.cholla_codes <- function(x, ...) get(.Generic)(as.double(x), ...)

#' @export
mean.cholla_codes <- function(x, ...) mean(as.double(x), ...)

#' @export
Summary.cholla_codes <- function(..., na.rm = FALSE) { # nolint: object_name_linter.
  do.call(.Generic, c(codes_alike(list(...)), na.rm = na.rm))
}

#' @export
cut.cholla_codes <- function(x, ...) cut(as.double(x), ...)

#' @export
scale.cholla_codes <- function(x, center = TRUE, scale = TRUE) base::scale(as.double(x), center, scale)

# R would leave plain text of these, which it ranks by letters.
#' @export
`[[.cholla_codes` <- function(x, ...) as_codes(NextMethod())

#' @export
as.list.cholla_codes <- function(x, ...) lapply(as.character(x), as_codes)

#' @export
unique.cholla_codes <- function(x, ...) as_codes(NextMethod())

#' @export
rep.cholla_codes <- function(x, ...) as_codes(NextMethod())

#' @export
c.cholla_codes <- function(...) {
  joined <- unlist(list(...))
  if (all(vapply(list(...), is_codes, NA))) as_codes(joined) else joined
}

# For `month %in% 6:8` in a script. Only the caller knows the other side.
#' @rawNamespace if (getRversion() >= "4.2.0") S3method(mtfrm, cholla_codes)
mtfrm.cholla_codes <- function(x) {
  if (identical(sys.function(sys.parent()), merge.data.frame)) refuse_merging(parent.frame())
  is_matched <- any(vapply(c(match, `%in%`), identical, NA, sys.function(sys.parent())))
  has_numbers <- is_matched && any(vapply(mget(c("x", "table"), parent.frame()), is.numeric, NA))
  if (has_numbers) as.double(x) else as.character(x)
}

# merge() would lose the rows whose keys have zeros. `frame` is that of its call.
refuse_merging <- function(frame) {
  if (any(vapply(mget(c("bx", "by"), frame, ifnotfound = list(NULL)), is.numeric, NA))) {
    invalid("merge() would match codes that have leading zeros with numbers; convert the codes with as.numeric()")
  }
}

# What `read` gives for new sites whose codes lack the data's zeros, if it is the same with and without those.
whatever_the_zeros <- function(model, read) {
  uses <- uses_at_new_sites(model)
  codes <- Filter(is_codes, model[["learnt"]][setdiff(names(uses), names(uses)[!uses %in% c("operand", "text")])])
  if (!length(codes)) return(NULL)
  widths <- vapply(codes, function(it) max(nchar(it)), 0)
  found <- tryCatch(suppressMessages(lapply(list(0 * widths, widths), read)), cholla_invalid_input = function(...) NULL)
  if (identical(found[[1]], found[[2]])) found[[2]]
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
