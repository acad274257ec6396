# From so many sites, an evaluation is cheaper if it is submitted after another has ended. So the first goes alone.
LEARNING_SITES <- 20000
SUBMISSIONS <- 3
WENT_BACK <- "the cluster was restored or recovered meanwhile, and has lost some of these evaluations; try again"

open_series <- function(cluster, dataset, loan = NULL, key = new_key()) {
  fit <- request(cluster, "POST", on_loan("/v1/fits", loan), list(dataset = dataset), key = key)
  structure(paste0("/v1/fits/", fit$id, "/evaluations"), learns = fit[["n"]] >= LEARNING_SITES)
}

# The `path` of a series whose loan ends some time after R has collected this environment.
lend_series <- function(cluster, model) {
  end_loans()
  loan <- new_loan()
  series <- new.env(parent = emptyenv())
  session$loans[[loan]] <- list(cluster = cluster, process = Sys.getpid(), is_due = FALSE)
  # A finalizer may interrupt another request, so it makes none.
  reg.finalizer(series, function(...) if (!is.null(session$loans[[loan]])) session$loans[[loan]]$is_due <- TRUE)
  series$loan <- loan
  series$path <- open_series(cluster, upload(cluster, model, loan), loan, loan)
  series
}

# What takes the place of a `series` that the cluster does not have. If a restore has lost it, the same request opens it again, so
# that all workers stay in one fit. If it has been deleted, that request is refused.
lend_again <- function(cluster, model, series) {
  reopen <- function() {
    series$path <- open_series(cluster, upload(cluster, model, series$loan), series$loan, series$loan)
    series
  }
  anew <- function(...) {
    end_loan(cluster, series$loan, TRUE)
    lend_series(cluster, model)
  }
  if (is.null(series$loan)) lend_series(cluster, model) else tryCatch(reopen(), cholla_not_found = anew, cholla_conflict = anew)
}

end_loans <- function() {
  deadline <- Sys.time() + FIRST_ANSWER_SECONDS
  for (name in names(session$loans)) {
    loan <- session$loans[[name]]
    if (loan$process != Sys.getpid() || !loan$is_due || Sys.time() > deadline) next
    rm(list = name, envir = session$loans)
    if (!has_stopped(loan$cluster)) end_loan(loan$cluster, name, TRUE)
  }
}

# Keeps up to `window` requests in flight, and returns their final evaluations in the order given.
run_series <- function(cluster, series, requests, window, progress = FALSE) {
  evaluations <- vector("list", length(requests))
  tries <- integer(length(requests))
  paths <- character(length(requests))
  points <- vector("list", length(requests))
  waiting <- seq_along(requests)
  flying <- integer()
  # Work that nobody waits for would hold up this series' later evaluations.
  on.exit(for (path in rev(paths[flying])) cancel(cluster, path))
  # A point learns only from those that were seen to end before it was sent, so that timing changes none of its bits.
  ended <- NULL
  told <- NULL
  if (progress) {
    # It is not drawn until the work has begun.
    bar <- utils::txtProgressBar(max = length(requests), initial = NA, style = 3, file = stderr())
    on.exit(close(bar), add = TRUE)
  }
  while (length(waiting) || length(flying)) {
    for (index in utils::head(waiting, window - length(flying))) {
      if (isTRUE(attr(series, "learns")) && any(endsWith(paths[flying], "/0"))) break
      submitted <- request(cluster, "POST", paste0(series, sprintf("?ended=%.0f", as.numeric(ended))), requests[[index]])
      ended <- c(ended, submitted$seq)[1]
      points[[index]] <- submitted
      path <- sprintf("%s/%.0f", series, submitted$seq)
      # The seq of an evaluation that a restore has lost is given out again.
      if (path %in% paths) refuse("unavailable", WENT_BACK)
      paths[index] <- path
      tries[index] <- tries[index] + 1
      waiting <- waiting[-1]
      flying <- c(flying, index)
    }
    index <- flying[1]
    evaluation <- request(cluster, "GET", paste0(paths[index], "?wait=1", sprintf("&stamp=%.0f", as.numeric(points[[index]]$stamp))))
    # Another process may have been given that seq.
    if (!identical(evaluation$parameters, points[[index]]$parameters)) refuse("unavailable", WENT_BACK)
    if (evaluation$state %in% c("saved", "failed")) {
      flying <- flying[-1]
      ended <- evaluation$seq + 1
      evaluations[[index]] <- evaluation
      if (isTRUE(evaluation[["error"]]$retryable) && tries[index] < SUBMISSIONS) waiting <- c(index, waiting)
    }
    done <- length(requests) - length(waiting) - length(flying) + sum(evaluation$progress)
    if (progress) told <- tell_notice(evaluation$notice, told)
    if (progress && done > 0) utils::setTxtProgressBar(bar, done)
  }
  evaluations
}

# Shows a notice unless only its time differs from that of the one `told` last, and returns what has been told.
tell_notice <- function(notice, told) {
  path <- sub("; expect .*", "", notice)
  if (length(path) && !identical(path, told)) message("\n", notice)
  path
}
