# What a fit's parameters mean. A fit holds the record of that, and the cluster checks it against any other model. A bare
# vector cannot hold it, but no other number has all the digits of an estimate, so the session looks its record up by those.

# The record of a model, as far as it is known before a fit.
meaning_of <- function(model, covariance) {
  parsed <- function(text) tryCatch(str2lang(text), error = function(...) as.name(text))
  is_column <- colnames(model$sites) %in% all.vars(model$coords)
  coordinates <- Map(function(name, is_plain) if (is_plain) as.name(name) else parsed(name), colnames(model$sites), is_column)
  response <- if (is.null(model[["pair"]])) list(response_less_offsets(model$terms)) else lapply(model$pair$labels, as.name)
  marks <- lapply(model[["marks"]][names(model[["marks"]]) != "pollutant"], `[[`, 2)
  text <- function(variable) as_utf8(deparse1(variable))
  computed <- Filter(is.call, unname(c(coordinates, response, marks)))
  computed <- computed[!duplicated(vapply(computed, text, ""))]
  columns <- function(variable) I(as_utf8(setdiff(all.vars(variable), names(model[["constants"]]))))
  has_system <- !model$geographic && !is.null(model[["crs"]]) && requireNamespace("sf", quietly = TRUE)
  Filter(length, c(lapply(marks, text), list(
    covariance = if (!identical(covariance, "matern")) covariance, transform = model[["transform"]], geographic = model$geographic,
    coordinates = I(unname(vapply(coordinates, text, ""))), response = I(vapply(response, text, "")),
    metres = if (has_system) projected_unit(model$crs) else model[["metres"]], system = if (has_system) as_crs(model$crs)$Name,
    centre = if (!is.null(model[["centre"]])) I(as.double(model$centre)), dated = if (!is.null(marks[["time"]])) model[["dated"]],
    levels = I(as_utf8(as.character(model[["nugget_levels"]]))),
    expressions = stats::setNames(lapply(computed, columns), vapply(computed, text, ""))
  )))
}

as_utf8 <- function(text) iconv(enc2utf8(text), "UTF-8", "UTF-8", sub = "byte")

response_less_offsets <- function(terms) {
  offsets <- as.list(attr(terms, "variables"))[attr(terms, "offset") + 1]
  Reduce(function(rest, offset) call("-", rest, offset), offsets, terms[[2]])
}

# That of a fit. One that an earlier version saved has none, but has all that it is made from.
record_of <- function(fit) {
  if (!is.null(fit[["meaning"]])) fit$meaning else c(meaning_of(fit$spatial, fit[["covariance"]]), converged = fit$converged)
}

# The cluster's record, with its lists kept as lists when they are sent back.
as_record <- function(json) {
  for (name in intersect(names(json), c("coordinates", "response", "levels"))) json[[name]] <- I(json[[name]])
  if (length(json[["centre"]])) json$centre <- I(as.double(json$centre))
  if (length(json[["expressions"]])) json$expressions <- lapply(json$expressions, I)
  json
}

# The records of the fits that have found an estimate, by its name and value.
records <- new.env(parent = emptyenv())

estimate_keys <- function(parameters) sprintf("%s=%a", names(parameters), as.double(parameters))

# Returns the fit.
remember_estimates <- function(fit) {
  estimates <- fit$parameters[setdiff(names(fit$parameters), names(fit$fixed))]
  record <- record_of(fit)
  # One that ended at a bound may be a round number.
  for (key in estimate_keys(estimates[signif(estimates, 10) != estimates])) assign(key, unique(c(list(record), records[[key]])), records)
  fit
}

# Refuses parameters of these `names` if they would mean something else in the model `to`. Returns the warnings, which it also gives.
transfer <- function(cluster, record, names, to) {
  sorted <- function(fields) fields[order(names(fields))]
  if (isTRUE(all.equal(sorted(record), sorted(replace(to, "converged", TRUE)), tolerance = 0))) return(character())
  warnings <- as.character(request(cluster, "POST", "/v1/transfers", list(from = record, to = to, parameters = I(names)))$warnings)
  for (message in warnings) warning(warningCondition(message, class = "cholla_warning"))
  warnings
}

# The same for those among some `parameters` that are a fit's estimates.
transfer_estimates <- function(cluster, parameters, model, covariance) {
  known <- Filter(length, stats::setNames(mget(estimate_keys(parameters), records, ifnotfound = list(NULL)), names(parameters)))
  if (!length(known)) return(invisible())
  to <- meaning_of(model, covariance)
  for (own in unique(known)) {
    names <- names(known)[vapply(known, identical, NA, own)]
    # The model may yet have to be given its centre.
    if (model$geographic && is.null(to[["centre"]]) && any(c("ratio", "angle") %in% names)) to$centre <- I(as.double(centre_of(cluster, model)))
    # Two fits can find the same digits, as those of `log(value)` and of a column of logarithms do. Either will do then.
    refusals <- list()
    for (record in own) {
      outcome <- tryCatch(transfer(cluster, record, names, to), cholla_invalid_input = identity)
      if (is.character(outcome)) break
      refusals <- c(refusals, list(outcome))
    }
    if (length(refusals) == length(own)) stop(refusals[[1]])
  }
}

centre_of <- function(cluster, model) {
  loan <- new_loan()
  on.exit(end_loan(cluster, loan, TRUE))
  unlist(request(cluster, "GET", sprintf("/v1/datasets/%s/centre", upload(cluster, model, loan)))$centre)
}

# What to say of anything that is made from a fit. It is also given as a warning.
warnings_of <- function(fit, cluster = recall(fit$cluster)) {
  if (fit$converged) character() else transfer(cluster, record_of(fit), character(), record_of(fit))
}

with_warnings <- function(result, warnings) `attr<-`(result, "warnings", if (length(warnings)) warnings)
