# A prediction is marked with its scale, since a limit or a region's mean on another would be wrong. Base R drops
# attributes when it makes one data frame from another, so these methods put them back. A prediction that has lost its
# mark all the same is refused.

# The scale of a model whose formula does not transform its response.
OWN_SCALE <- "value"

scale_of <- function(terms) c(transformed_response(terms), OWN_SCALE)[1]

# NULL if the mark is lost. An earlier version marked only a transformed response, and lost that with the error bound.
marked_scale <- function(prediction) {
  marks <- attributes(prediction)
  is_of_earlier_version <- !is.null(marks[["error_bound"]]) && !inherits(prediction, "cholla_marked")
  c(marks[["scale"]], marks[["transformed_response"]], if (is_of_earlier_version) OWN_SCALE)[1]
}

# The user's `scale` must confirm a `marked` one that is not the value's own, and stands in for a mark that is lost.
check_scale <- function(marked, scale, danger) {
  if (identical(scale, "formula")) return(invisible())
  is_own <- identical(c(marked, scale)[1], OWN_SCALE)
  if (is.null(marked) && !is_own) {
    invalid(
      "this prediction has lost the mark of its scale. If its formula had a plain response, say scale = \"value\". ",
      "If it had one such as log(value), then ", danger, "; say scale = \"formula\" if you mean that scale. ",
      "If it was joined from several predictions, their draws are independent, and no region may span them"
    )
  }
  if (!is.null(scale) && !(is_own && identical(scale, OWN_SCALE))) {
    invalid("`scale` can only be \"formula\"; for the value's own units, fit with transform = \"log\"")
  }
  if (!is_own) {
    invalid(
      "this is a prediction of ", marked, ", so ", danger, ". For the value's own units, model the plain value with ",
      "transform = \"log\". If you mean the scale of ", marked, ", say scale = \"formula\""
    )
  }
}

# R would recycle a `limit` that is neither one number nor one for each of so many `rows`.
check_limit <- function(limit, rows = 1) {
  if (is.null(limit) || is.numeric(limit) && length(limit) %in% c(1, rows)) return()
  invalid("`limit` must be one number", if (rows > 1) sprintf(", or one for each of the %.0f rows", rows))
}

# What is `made` from a `prediction`, with the marks of that.
marked_like <- function(made, prediction) {
  if (!is.data.frame(made) && !inherits(made, "SpatRaster")) return(made)
  for (name in c("error_bound", "withholds_period_errors", "warnings", "transform", "drawn_by", "joined_draws")) {
    attr(made, name) <- attr(prediction, name, exact = TRUE)
  }
  attr(made, "scale") <- marked_scale(prediction)
  if (is.data.frame(made) && !inherits(made, c("cholla_marked", "sf"))) class(made) <- c("cholla_marked", class(made))
  made
}

#' @export
`[.cholla_marked` <- function(x, ...) marked_like(NextMethod(), x)

#' @export
merge.cholla_marked <- function(x, y, ...) of_one_scale(NextMethod(), list(x, y))

# The generics name these arguments.
# nolint start: object_name_linter.
#' @export
transform.cholla_marked <- function(`_data`, ...) marked_like(NextMethod(), `_data`)

#' @export
cbind.cholla_marked <- function(..., deparse.level = 1) of_one_scale(cbind.data.frame(...), list(...))

#' @export
rbind.cholla_marked <- function(..., deparse.level = 1) {
  with_joined_draws(of_one_scale(rbind.data.frame(...), list(...)), list(...))
}
# nolint end

# What is `made` from several `parts` keeps its scale only if theirs agree.
of_one_scale <- function(made, parts) {
  parts <- Filter(function(part) inherits(part, "cholla_marked"), parts)
  made <- marked_like(made, parts[[1]])
  scales <- unique(lapply(parts, attr, "scale", exact = TRUE))
  if (length(scales) > 1) attr(made, "scale") <- attr(made, "error_bound") <- NULL
  for (name in c("warnings", "withholds_period_errors")) {
    attr(made, name) <- unique(unlist(lapply(parts, attr, name, exact = TRUE)))
  }
  made
}
