#' An objective and its gradient, for optim()
#'
#' Both come from one evaluation, which is kept until another point is asked for.
#'
#' @param likelihood A function from [cholla_likelihood()].
#' @return A list of the functions `fn`, minus the log-likelihood, and `gr`, its gradient. Each takes one point, or a
#'   matrix with a point in each row. Those are evaluated side by side, and `gr` then returns a matrix too.
#' @examplesIf nzchar(Sys.which(Sys.getenv("CHOLLA_BIN", "cholla")))
#' objective <- cholla_objective(cholla_likelihood(depth ~ 1, quakes[1:200, ], coords = ~ long + lat))
#' start <- c(variance = 5e4, range = 500, smoothness = 1, nugget = 2000)
#' optim(start, objective$fn, objective$gr, method = "L-BFGS-B", lower = start / 5, upper = start * 5,
#'       control = list(parscale = start))$par
#' @export
cholla_objective <- function(likelihood) {
  force(likelihood)
  last <- NULL
  at <- function(point) {
    if (!identical(point, last$point)) last <<- list(point = point, value = likelihood(point, gradient = TRUE))
    last$value
  }
  gradient <- function(point) {
    all <- -attr(at(point), "gradient")
    given <- if (is.null(dim(point))) names(point) else colnames(point)
    if (length(given) && all(given %in% colnames(all))) all <- all[, given, drop = FALSE]
    if (is.null(dim(point))) all[1, ] else all
  }
  list(fn = function(point) -as.vector(at(point)), gr = gradient)
}
