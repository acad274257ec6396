# What a row may have besides its site, its value and its covariates. These are the cluster's names for the columns.
MARKS <- c(time = "time", replicate = "(replicate)", noise = "(noise)", effects = "(effects)", nugget_by = "(nugget_by)")
# As `nugget_by`, but new sites have one too.
MARKS[["pollutant"]] <- MARKS[["nugget_by"]]

# What is predicted is the field, so new sites have no marks of its errors.
at_new_sites <- function(marks) marks[!names(marks) %in% c("noise", "nugget_by")]

# The one-sided formulas that the model has, by role.
choose_marks <- function(covariance, time, replicate, noise, effects = NULL, nugget_by = NULL) {
  has_time <- any(grepl("network|separable|spacetime", covariance))
  if (!has_time && !is.null(time)) invalid("only the covariances network, separable and spacetime read times; add one, or drop `time`")
  if (has_time && is.null(time)) time <- "time"
  if (is.character(time)) time <- paste(time, collapse = ",")
  as_formula <- function(mark) if (is.character(mark)) stats::reformulate(sprintf("`%s`", mark), env = baseenv()) else mark
  given <- list(time = time, replicate = replicate, noise = noise, effects = effects, nugget_by = nugget_by)
  marks <- lapply(Filter(Negate(is.null), given), as_formula)
  for (role in names(marks)) {
    if (!inherits(marks[[role]], "formula") || length(marks[[role]]) != 2) invalid("give `", role, "` as a one-sided formula, as in ~ day")
  }
  for (role in intersect(c("replicate", "effects", "nugget_by"), names(marks))) marks[[role]] <- as_groups(marks[[role]], role)
  marks
}

# A `mark` with one label for each row, from one that may list several columns, or be written as nlme's `~ 1 | station`.
as_groups <- function(mark, role) {
  bare <- mark[[2]]
  while (is_call_to(bare, "(")) bare <- bare[[2]]
  if (is_call_to(bare, "|") && identical(bare[[2]], 1)) mark[[2]] <- bare[[3]]
  if (length(joined <- joined_labels(mark[[2]])) < 2) return(mark)
  if (role == "effects" && has_several_sets(mark[[2]])) {
    invalid(
      "a model has one set of effects, and none that are crossed or nested as in ", deparse1(mark), "; keep one column, ",
      "or write ~ ", deparse1(joined_by(":", joined)), " for an effect of each combination"
    )
  }
  mark[[2]] <- as.call(c(quote(joint_label), joined))
  with_constants(mark, list(joint_label = joint_label))
}

has_several_sets <- function(labels) {
  is_call_to(labels, c("+", "*", "/")) || is_call_to(labels, c(":", "(")) && any(vapply(as.list(labels)[-1], has_several_sets, NA))
}

# The columns of `year + month`, `year:month` or `year/month`, whose arithmetic would merge replicates. Nothing for a sum with a constant in it.
joined_labels <- function(expression) {
  callee <- if (is.call(expression)) deparse1(expression[[1]]) else ""
  if (!callee %in% c("+", ":", "*", "/", "(")) return(if (length(all.vars(expression))) list(expression))
  sides <- lapply(as.list(expression)[-1], joined_labels)
  if (all(lengths(sides) > 0)) unlist(sides)
}

# `time = ~ date + hour` lists two of the `columns`, as other marks do. Their sum would count the hours as days.
with_clock <- function(marks, columns) {
  time <- marks[["time"]][[2]]
  parts <- intersect(as.character(as.list(time)[-1]), columns)
  if (is_call_to(time, "+") && length(parts) == 2) {
    marks$time <- stats::reformulate(sprintf("`%s,%s`", parts[1], parts[2]), env = baseenv())
  }
  marks
}

# One label from several columns. Numbers keep all their digits, and moments are in UTC, whose clock never goes back.
joint_label <- function(...) {
  as_text <- function(column) {
    if (inherits(column, "POSIXt")) return(sub("\\.0+$", "", format(as.POSIXct(column), "%Y-%m-%d %H:%M:%OS6", tz = "UTC")))
    if (!is.numeric(column) || is.object(column)) return(as.character(column))
    column <- as.double(column) + 0
    ifelse(signif(column, 15) == column, sprintf("%.15g", column), sprintf("%.17g", column))
  }
  interaction(lapply(list(...), as_text), drop = TRUE, sep = " / ")
}

# A `mark` whose differences of moments keep the units that they have in the first `data` that it meets.
with_saved_units <- function(mark, data) {
  if (is.null(attr(mark, "saved")) && !identical(saved <- with_units(mark[[2]], data, mark), mark[[2]])) attr(mark, "saved") <- saved
  mark
}

saved_mark <- function(mark) if (is.null(attr(mark, "saved"))) mark[[2]] else attr(mark, "saved")

# New sites say whether the data's times are `dated`, and in which `zone`.
read_marks <- function(marks, data, dated = NULL, zone = NULL) {
  read <- function(mark, role) {
    column <- eval(saved_mark(mark), data, environment(mark))
    if (is.function(column) || length(column) != nrow(data)) invalid("`", role, "` needs a value for each row, from ", deparse1(mark))
    if (role %in% c("replicate", "effects", "nugget_by")) {
      oldClass(column) <- setdiff(oldClass(column), "AsIs")
      refuse_rounded(column <- of_integer64(column, TRUE), deparse1(mark[[2]]))
    }
    if (role == "time" && is.null(dated)) refuse_other_units(mark[[2]], data, environment(mark))
    if (role == "time") as_times(column, deparse1(mark[[2]]), dated, zone) else column
  }
  Map(read, marks, names(marks))
}

# Numbers and moments are compared as such. Their text drops digits and the time zone, which would merge replicates.
as_labels <- function(column) if (is.numeric(column) && !is.object(column) || inherits(column, "POSIXt")) as.double(column) else as.character(column)

# The labels that have a nugget each, in rising order: numbers by value, and then text.
nugget_levels <- function(column) {
  labels <- unique(stats::na.omit(as_labels(column)))
  labels[order(suppressWarnings(as.double(labels)), labels, method = "radix")]
}

# Each row's nugget.
row_nuggets <- function(fit) {
  kinds <- if (any(c("nugget_by", "pollutant") %in% names(fit$spatial[["marks"]]))) fit$spatial$columns[[MARKS[["nugget_by"]]]] else 1
  unname(fit$parameters[startsWith(names(fit$parameters), "nugget")][kinds])
}

has_dates <- function(columns) inherits(columns[["time"]], c("Date", "POSIXt"))

# A column for each. Dates become days, and replicates their places among the `labels` of the data. So do the
# labels of effects among its `groups`, which new ones follow.
mark_matrix <- function(columns, labels, groups = NULL, pollutants = levels(columns[["pollutant"]])) {
  as_column <- function(column, role) {
    if (role == "effects") {
      column <- if (is.character(groups)) as.character(column) else as_labels(column)
      return(match(column, union(groups, column[!is.na(column)])))
    }
    if (role == "nugget_by") return(match(as_labels(column), nugget_levels(column)))
    if (role %in% c("replicate", "pollutant")) {
      if (role == "pollutant") labels <- pollutants
      places <- match(if (is.character(labels)) as.character(column) else as_labels(column), labels)
      unknown <- !is.na(column) & is.na(places)
      if (any(unknown)) invalid("the data has no ", role, " ", column[unknown][1])
      return(places)
    }
    if (inherits(column, "POSIXt")) return(as.double(column) / 86400)
    if (!is.numeric(column) && !inherits(column, "Date")) invalid("`", role, "` must be numeric")
    as.double(column)
  }
  if (length(columns)) do.call(cbind, stats::setNames(Map(as_column, columns, names(columns)), MARKS[names(columns)]))
}

# What every request says about the rows, so that a fit, its folds and its maps are of one model.
mark_fields <- function(model) {
  fields <- as.list(MARKS[setdiff(names(model[["marks"]]), "time")])
  names(fields) <- sub("pollutant", "nugget_by", names(fields))
  if (!is.null(model[["effects"]])) fields$effects <- model$effects
  if (!is.null(model[["centre"]])) fields$centre <- I(model$centre)
  if (length(model[["slopes"]])) {
    fields$slopes <- I(model$mean$covariates[match(model$slopes, coefficients_with_columns(model))])
    fields$knots <- model$knots
  }
  if (length(model[["spread"]])) fields[c("scale", "scale_centre")] <- list(I(spread_terms(model)), I(model$spread$centre))
  fields$transform <- model[["transform"]]
  fields
}
