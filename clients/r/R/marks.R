# What a row may have besides its site, its value and its covariates. These are the cluster's names for the columns.
MARKS <- c(time = "time", replicate = "(replicate)", noise = "(noise)")

# The one-sided formulas that the model has, by role.
choose_marks <- function(covariance, time, replicate, noise) {
  has_time <- any(grepl("spacetime", covariance, fixed = TRUE))
  if (!has_time && !is.null(time)) invalid("only covariance = \"spacetime\" reads times; add that, or drop `time`")
  if (has_time && is.null(time)) time <- "time"
  as_formula <- function(mark) if (is.character(mark)) stats::reformulate(sprintf("`%s`", mark), env = baseenv()) else mark
  lapply(Filter(Negate(is.null), list(time = time, replicate = replicate, noise = noise)), as_formula)
}

read_marks <- function(marks, data) {
  read <- function(mark, role) {
    if (!inherits(mark, "formula") || length(mark) != 2) invalid("give `", role, "` as a one-sided formula, as in ~ day")
    column <- eval(mark[[2]], data, environment(mark))
    if (is.function(column) || length(column) != nrow(data)) invalid("`", role, "` needs a value for each row, from ", deparse1(mark))
    column
  }
  Map(read, marks, names(marks))
}

# A column for each. Dates become days, and replicates their places among the `labels` of the data.
mark_matrix <- function(columns, labels) {
  as_numbers <- function(column, role) {
    if (role == "replicate") {
      unknown <- !is.na(column) & !as.character(column) %in% labels
      if (any(unknown)) invalid("the data has no replicate ", column[unknown][1])
      return(match(as.character(column), labels))
    }
    if (inherits(column, "POSIXt")) return(as.double(column) / 86400)
    if (!is.numeric(column) && !inherits(column, "Date")) invalid("`", role, "` must be numeric")
    as.double(column)
  }
  if (length(columns)) do.call(cbind, stats::setNames(Map(as_numbers, columns, names(columns)), MARKS[names(columns)]))
}

# Of a request.
mark_fields <- function(model) as.list(MARKS[setdiff(names(model[["marks"]]), "time")])
