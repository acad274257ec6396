# A prediction is marked with its scale, since a limit or a region's mean on another would be wrong. Base R drops attributes
# when it makes one data frame from another, so these methods put them back. A prediction that has lost its mark is refused.

# The scale of a model whose formula does not transform its response.
OWN_SCALE <- "value"

scale_of <- function(terms) c(transformed_response(terms), OWN_SCALE)[1]

# The user's `scale` must confirm a `marked` one that is not the value's own, and stands in for a mark that is lost.
check_scale <- function(marked, scale, danger) {
  if (is.null(marked)) {
    if (identical(scale, "formula") || identical(scale, OWN_SCALE)) return(invisible())
    invalid(
      "this prediction has lost the mark of its scale. If its formula had a plain response, say scale = \"value\". If it had one ",
      "such as log(value), then ", danger, "; say scale = \"formula\" if you mean that scale"
    )
  }
  if (!is.null(scale) && !identical(scale, "formula") && !(identical(scale, marked) && marked == OWN_SCALE)) {
    invalid("`scale` can only be \"formula\"; for the value's own units, fit with transform = \"log\"")
  }
  if (marked != OWN_SCALE && is.null(scale)) {
    invalid(
      "this is a prediction of ", marked, ", so ", danger, ". For the value's own units, model the plain value with ",
      "transform = \"log\". If you mean the scale of ", marked, ", say scale = \"formula\""
    )
  }
}

# What is `made` from a `prediction`, with the marks of that.
marked_like <- function(made, prediction) {
  if (!is.data.frame(made) && !inherits(made, "SpatRaster")) return(made)
  for (name in c("scale", "error_bound", "withholds_period_errors", "warnings")) attr(made, name) <- attr(prediction, name, exact = TRUE)
  if (is.data.frame(made) && !inherits(made, c("cholla_marked", "sf"))) class(made) <- c("cholla_marked", class(made))
  made
}

#' @export
`[.cholla_marked` <- function(x, ...) marked_like(NextMethod(), x)

#' @export
transform.cholla_marked <- function(`_data`, ...) marked_like(NextMethod(), `_data`)

#' @export
merge.cholla_marked <- function(x, y, ...) of_one_scale(NextMethod(), list(x, y))

#' @export
cbind.cholla_marked <- function(..., deparse.level = 1) of_one_scale(cbind.data.frame(...), list(...))

#' @export
rbind.cholla_marked <- function(..., deparse.level = 1) of_one_scale(rbind.data.frame(...), list(...))

# What is `made` from several `parts` keeps a mark only if their marks agree.
of_one_scale <- function(made, parts) {
  parts <- Filter(function(part) inherits(part, "cholla_marked"), parts)
  made <- marked_like(made, parts[[1]])
  all_of <- function(name) unique(unlist(lapply(parts, attr, name, exact = TRUE)))
  if (length(all_of("scale")) > 1) attr(made, "scale") <- NULL
  structure(made, warnings = all_of("warnings"), withholds_period_errors = if (any(all_of("withholds_period_errors"))) TRUE)
}
