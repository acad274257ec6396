# For a formula such as `cbind(no2, o3) ~ height`: a row for each value that was measured, with a mean for each
# pollutant. Any other formula leaves all as it is. Further arguments say how to read a file.
stack_pollutants <- function(formula, data, covariance, marks, ...) {
  formula <- stats::as.formula(formula)
  if (length(formula) < 3 || !is.call(formula[[2]]) || !identical(formula[[2]][[1]], quote(cbind))) {
    if (any(grepl("bivariate", covariance))) invalid("give two pollutants as in cbind(a, b) ~ 1, and drop `bivariate`")
    return(list(formula = formula, data = data, covariance = covariance, marks = marks))
  }
  if (!is.null(marks[["nugget_by"]])) invalid("each of two pollutants has its own nugget; drop `nugget_by`")
  if (is.character(data) && length(data) == 1) data <- cholla_read(data, ...)
  labels <- pollutants_in(formula, data)
  rows <- lapply(labels, function(label) which(!is.na(data[[label]])))
  if (!all(lengths(rows))) invalid("`", labels[!lengths(rows)][1], "` has no value")
  long <- data[unlist(rows), setdiff(names(data), labels), drop = FALSE]
  long$value <- c(data[[labels[1]]][rows[[1]]], data[[labels[2]]][rows[[2]]])
  long$pollutant <- factor(rep(labels, lengths(rows)), labels)
  marks$pollutant <- stats::reformulate("pollutant", env = baseenv())
  has_constant <- attr(stats::terms(formula), "intercept") == 1
  both <- if (has_constant) value ~ . + pollutant + (.):pollutant else value ~ . + (.):pollutant
  covariance <- paste(c(covariance, "bivariate"), collapse = ",")
  list(formula = stats::update(formula, both), data = long, covariance = covariance, marks = marks)
}

pollutants_in <- function(formula, data) {
  labels <- vapply(as.list(formula[[2]])[-1], deparse1, "", USE.NAMES = FALSE)
  if (!is.data.frame(data)) invalid("two pollutants need a data frame, or the path of a table or of points")
  if (length(labels) != 2 || sum(names(data) %in% labels) != 2) invalid("cbind() takes two columns of the data")
  if ("pollutant" %in% names(data) || any(c("value", ".", labels) %in% all.vars(formula[[3]]))) {
    invalid("with two pollutants, no column may be named `pollutant`, and the mean cannot have `.`, `value` or either")
  }
  labels
}
