# Runs the search in task.json, and prints the point where it ended. See searches.py.
task <- jsonlite::fromJSON("task.json")
search <- task$search
coordinates <- task$coordinates

if (is.null(task$port)) {
  model <- task$model
  loglik <- cholla::cholla_likelihood(
    if (is.null(model$slopes)) value ~ 1 else value ~ height, "data.csv",
    method = model$method, reml = isTRUE(model$reml), transform = model$transform, knots = model$knots,
    scale = if (!is.null(model$scale)) ~upland, slopes = if (!is.null(model$slopes)) ~height,
    nugget_by = if (!is.null(model$nugget_by)) ~kind, effects = if (!is.null(model$effects)) ~group
  )
} else {
  connection <- socketConnection("127.0.0.1", task$port, blocking = TRUE, open = "r+b", timeout = 300)
  loglik <- function(parameters) {
    writeBin(unname(parameters), connection)
    readBin(connection, "double")
  }
}

parameters_at <- function(point) {
  values <- coordinates$factors * ifelse(coordinates$are_logs, exp(point), point)
  replace(unlist(coordinates$held), coordinates$names, values)
}

way <- if (is.null(task$port)) search$way else "loop"
workers <- switch(way, fork = parallel::makeForkCluster(3), spawn = parallel::makePSOCKcluster(3))
logliks <- function(some) {
  if (way == "loop") return(vapply(some, loglik, 0))
  if (way == "batch") loglik(do.call(rbind, some)) else parallel::parSapply(workers, some, loglik)
}

last <- NULL
with_gradient <- function(point) {
  if (identical(point, last$point)) return(last)
  steps <- (if (search$is_central) 6e-6 else 1.5e-8) * pmax(abs(point), 1)
  ahead <- diag(steps, length(point))
  points <- cbind(point, point + ahead, if (search$is_central) point - ahead)
  order <- sample(ncol(points))
  values <- replace(order, order, -logliks(lapply(order, function(nth) parameters_at(points[, nth]))))
  behind <- if (search$is_central) utils::tail(values, length(point)) else values[1]
  gradient <- (values[1 + seq_along(point)] - behind) / steps / (1 + search$is_central)
  last <<- list(point = point, value = values[1], gradient = replace(gradient, !is.finite(gradient), 0))
  last
}

is_loop <- search$way == "loop"
objective <- function(point) if (is_loop) -loglik(parameters_at(point)) else with_gradient(point)$value
gradient <- if (!is_loop) function(point) with_gradient(point)$gradient
bounds <- if (is.null(coordinates$bounds)) cbind(-Inf, Inf) else coordinates$bounds
start <- coordinates$start
set.seed(1)
found <- switch(search$optimizer,
  nlm = nlm(objective, start, iterlim = task$iterations)$estimate,
  nlminb = nlminb(
    start, objective, gradient,
    lower = bounds[, 1], upper = bounds[, 2], control = list(iter.max = task$iterations)
  )$par,
  optim(
    start, objective, gradient,
    method = search$optimizer, lower = bounds[, 1], upper = bounds[, 2], control = list(maxit = task$iterations)
  )$par
)
if (!is.null(workers)) parallel::stopCluster(workers)
cat(sprintf("%.17g", found))
