# Which terms of a formula mean the same at new sites.
#
# `I(h - mean(h))` would be centred anew there. No trial on some rows can show that a term is free of the others, so its
# syntax must: it is built from columns, scalars and the functions that are listed here, by their packages.

# Each argument may be a column.
ELEMENTWISE <- list(
  base = c(
    "(", "+", "-", "*", "/", "^", "%%", "%/%", "==", "!=", "<", "<=", ">", ">=", "!", "&", "|", "xor", "I", "abs",
    "sign", "sqrt", "exp", "expm1", "log", "log1p", "log2", "log10", "sin", "cos", "tan", "sinpi", "cospi", "tanpi",
    "asin", "acos", "atan", "atan2", "sinh", "cosh", "tanh", "asinh", "acosh", "atanh", "gamma", "lgamma", "floor",
    "ceiling", "trunc", "round", "signif", "pmin", "pmax", "ifelse", "is.na", "is.nan", "is.finite", "as.double",
    "as.integer", "as.logical", "as.character", "as.vector", "as.Date", "as.POSIXct", "as.POSIXlt", "strptime",
    "ISOdate", "ISOdatetime", "difftime", "weekdays", "months", "quarters", "julian", "bitwAnd", "bitwOr", "bitwXor",
    "bitwShiftL", "bitwShiftR", "nchar", "substr", "substring", "toupper", "tolower", "trimws", "startsWith",
    "endsWith", "grepl", "sub", "gsub", "paste", "paste0", "sprintf", "unname", "unclass", "drop", "cbind", "rowMeans",
    "rowSums"
  ),
  stats = c("offset", "plogis", "qlogis", "pnorm", "qnorm", "dnorm"),
  lubridate = c("year", "month", "week", "day", "yday", "wday", "hour", "minute"),
  units = "drop_units"
)
# Only the first argument may be a column. The others are settings, of any length.
WITH_SETTINGS <- list(base = c("%in%", "%*%", "match", "findInterval", "cut", "format", "strftime"))
# A row's label is its own, though its code depends on the levels that the other rows have.
FACTORS <- list(
  base = c("factor", "ordered", "as.factor", "as.ordered", "droplevels", "addNA", "interaction"),
  stats = c("relevel", "C")
)
OTHERS <- list(base = c("[", "$"), stats = c("poly", "polym"))

refuse_tied <- function(variable) {
  invalid(
    "`", variable, "` depends on the other rows, or uses a function that is not known to go row by row, so it may ",
    "mean something else at new sites; make it a column of the data and of the new sites, or write out the number ",
    "that it takes from the data"
  )
}

# The variables that may mean something else at new sites: of a model's terms, or the one expression of a mark.
tied_variables <- function(formula, data) {
  scope <- list(data = data, env = environment(formula))
  written <- if (inherits(formula, "terms")) as.list(attr(formula, "variables"))[-1] else list(formula[[2]])
  saved <- if (is.null(attr(formula, "predvars"))) written else as.list(attr(formula, "predvars"))[-1]
  is_free <- function(written, saved) {
    # makepredictcall() has put into a call such as scale(h) what that has learnt. It looks only at the outermost.
    if (identical(written, saved)) has_own_labels(written, scope) else are_by_row(with_columns(saved, scope), scope)
  }
  vapply(written[!as.logical(Map(is_free, written, saved))], deparse1, "")
}

# The listed name of the function that is called, or "". It is found by identity, since names can be masked.
callee <- function(call, scope) {
  head <- call[[1]]
  is_qualified <- is.call(head) && identical(head[[1]], quote(`::`))
  found <- if (is.name(head)) get0(as.character(head), scope$env, mode = "function") else if (is_qualified) eval(head)
  if (!is.null(attr(found, "stands_for"))) found <- baseenv()[[attr(found, "stands_for")]]
  listed <- c(ELEMENTWISE, WITH_SETTINGS, FACTORS, OTHERS)
  for (nth in which(vapply(names(listed), isNamespaceLoaded, NA))) {
    for (name in listed[[nth]]) if (identical(found, getExportedValue(names(listed)[nth], name))) return(name)
  }
  ""
}

# In `survey$height`, only `survey` could be a column.
has_columns <- function(expression, scope) {
  if (!is.call(expression)) return(is.name(expression) && as.character(expression) %in% names(scope$data))
  if (identical(expression[[1]], quote(`$`))) return(has_columns(expression[[2]], scope))
  length(with_columns(expression, scope)) > 0
}

with_columns <- function(call, scope) Filter(function(it) has_columns(it, scope), as.list(call)[-1])

are_by_row <- function(expressions, scope) all(vapply(expressions, is_by_row, NA, scope))

are_settings <- function(expressions, scope) !any(vapply(expressions, has_columns, NA, scope))

value_of <- function(expression, scope) {
  tryCatch(suppressWarnings(eval(expression, scope$data, scope$env)), error = function(...) NULL)
}

# Whether each row gets a number or a label of its own. The fit has saved the levels of an outermost factor.
has_own_labels <- function(expression, scope) {
  if (!is.call(expression) || !has_columns(expression, scope)) return(is_by_row(expression, scope))
  arguments <- as.list(expression)[-1]
  name <- if (identical(expression[[1]], quote(joint_label))) "interaction" else callee(expression, scope)
  if (!name %in% unlist(FACTORS)) return(is_by_row(expression, scope))
  if (name == "interaction") return(all(vapply(arguments, has_own_labels, NA, scope)))
  # A lone label is numbered by the levels that happen to be there.
  is_numbered <- name %in% c("factor", "ordered") && length(value_of(match.call(factor, expression)$labels, scope)) == 1
  !is_numbered && has_own_labels(arguments[[1]], scope) && are_settings(arguments[-1], scope)
}

# Whether this is a scalar, or has for each row a value that depends on that row alone.
is_by_row <- function(expression, scope) {
  if (!has_columns(expression, scope)) return(length(value_of(expression, scope["env"])) == 1)
  if (is.name(expression)) return(TRUE)
  name <- callee(expression, scope)
  arguments <- as.list(expression)[-1]
  if (name %in% names(CONDITIONS) && !is.na(verdict <- CONDITIONS[[name]](expression, scope))) return(verdict)
  if (name %in% unlist(c(ELEMENTWISE, OTHERS))) return(are_by_row(arguments, scope))
  name %in% c(WITH_SETTINGS$base, "factor") && is_by_row(arguments[[1]], scope) && are_settings(arguments[-1], scope)
}

only_if <- function(condition) if (condition) NA else FALSE

is_raw <- function(call, scope) only_if(isTRUE(value_of(call$raw, scope)))

is_uncollapsed <- function(call, scope) only_if(is.null(call$collapse))

# Numbers are padded to a common width, and moments lose their clock if all are at midnight.
has_format <- function(call, scope) only_if(is.character(value_of(match.call(strftime, call)$format, scope)))

# In a table, as in `clay[soil]`, or among the columns of a matrix, as in `bands[, 2]`.
is_lookup <- function(call, scope) {
  if (!has_columns(call[[2]], scope)) return(length(call) == 3 && is_by_row(call[[3]], scope))
  length(call) > 3 && !nzchar(deparse1(call[[3]])) && is_by_row(call[[2]], scope) &&
    are_settings(as.list(call)[-(1:3)], scope)
}

# The functions that go by row only in some of their uses. NA leaves the verdict to the arguments.
CONDITIONS <- list(
  poly = is_raw, polym = is_raw, paste = is_uncollapsed, paste0 = is_uncollapsed,
  format = has_format, strftime = has_format,
  cut = function(call, scope) only_if(length(value_of(match.call(cut.default, call)$breaks, scope)) > 1),
  factor = function(call, scope) only_if(!is.null(match.call(factor, call)$levels)),
  ifelse = function(call, scope) only_if(has_columns(match.call(ifelse, call)$test, scope)),
  as.character = function(call, scope) has_own_labels(call[[2]], scope),
  # A difference of moments takes its unit from the least of them, unless it is told one.
  `-` = function(call, scope) only_if(length(call) < 3 || !inherits(value_of(call[[3]], scope), "POSIXt")),
  difftime = function(call, scope) only_if(any(value_of(match.call(difftime, call)$units, scope) != "auto")),
  as.double = function(call, scope) {
    is_told <- !is.null(call$units) && is.call(call[[2]]) && callee(call[[2]], scope) %in% c("-", "difftime")
    if (is_told) are_by_row(as.list(call[[2]])[-1], scope) else NA
  },
  `$` = function(call, scope) is_by_row(call[[2]], scope),
  `[` = is_lookup
)
