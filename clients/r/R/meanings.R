# What a fit's parameters mean. A fit holds the record of that, and the cluster checks it against any other model.
# A bare vector cannot hold the record. But no other number has all the digits of an estimate, so the session looks
# its record up by those.

# The record of a model, as far as it is known before a fit.
meaning_of <- function(model, covariance) {
  coordinates <- lapply(colnames(model$sites), as_variable, all.vars(model$coords))
  response <- responses_of(model)
  marks <- lapply(model[["marks"]][names(model[["marks"]]) != "pollutant"], `[[`, 2)
  # `east / k` is in another unit once `k` has changed, so the record has its value.
  numbers <- Filter(function(it) is.numeric(it) && length(it) == 1, as.list(model[["constants"]]))
  text <- function(variable) as_utf8(deparse1(do.call(substitute, list(variable, lapply(numbers, as.double)))))
  texts <- function(variables) vapply(variables, text, "")
  computed <- unique(Filter(is.call, unname(c(coordinates, response, marks))))
  columns <- function(variable) I(as_utf8(setdiff(all.vars(variable), names(model[["constants"]]))))
  Filter(length, c(as.list(texts(marks)), projection_of(model), model[["bases"]], list(
    covariance = setdiff(covariance, "matern"), transform = model[["transform"]], geographic = model$geographic,
    coordinates = I(texts(coordinates)), response = I(texts(response)), centre = I(as.double(model[["centre"]])),
    dated = if (!is.null(marks[["time"]])) model[["dated"]],
    levels = I(as_utf8(as.character(model[["nugget_levels"]]))),
    slopes = I(as_utf8(as.character(model[["slopes"]]))), knots = model[["knots"]],
    scale = I(as.character(spread_terms(model))), scale_centre = I(as.double(model[["spread"]]$centre)),
    scale_basis = model[["spread"]][["basis"]],
    expressions = stats::setNames(lapply(computed, columns), texts(computed))
  )))
}

as_utf8 <- function(text) iconv(enc2utf8(text), "UTF-8", "UTF-8", sub = "byte")

# One of the `columns`, or else an expression of them.
as_variable <- function(text, columns) {
  if (text %in% columns) as.name(text) else tryCatch(str2lang(text), error = function(...) as.name(text))
}

# The two pollutants, or the formula's response less any offsets.
responses_of <- function(model) {
  if (!is.null(model[["pair"]])) return(lapply(unname(model$pair$labels), as.name))
  offsets <- as.list(attr(model$terms, "variables"))[attr(model$terms, "offset") + 1]
  list(Reduce(function(rest, offset) call("-", rest, offset), offsets, model$terms[[2]]))
}

projection_of <- function(model) {
  if (model$geographic) return(NULL)
  if (is.null(model[["crs"]]) || !requireNamespace("sf", quietly = TRUE)) return(list(metres = model[["metres"]]))
  list(metres = projected_unit(model$crs), system = as_crs(model$crs)$Name)
}

# That of a fit. One that an earlier version saved has none, or none of its bases, but has what those are made from.
record_of <- function(fit) {
  model <- fit$spatial
  if (is.null(model[["bases"]]) && length(c(model[["spread"]], model[["slopes"]]))) model <- with_bases(model)
  if (is.null(fit[["meaning"]])) return(c(meaning_of(model, fit[["covariance"]]), converged = fit$converged))
  replace(fit$meaning, names(model[["bases"]]), model[["bases"]])
}

# The cluster's record, with its lists kept as lists when they are sent back.
as_record <- function(json) {
  lists <- c("coordinates", "response", "levels", "slopes", "scale")
  for (name in intersect(names(json), lists)) json[[name]] <- I(json[[name]])
  for (name in intersect(names(json), c("centre", "scale_centre"))) json[[name]] <- I(as.double(json[[name]]))
  if (length(json[["expressions"]])) json$expressions <- lapply(json$expressions, I)
  # The model has these itself, and an earlier node does not give them back.
  json[setdiff(names(json), c("scale_bases", "slope_bases", "mark_bases", "scale_deviations", "longitudes"))]
}

# The records of the fits that have found an estimate, by its name and value.
records <- new.env(parent = emptyenv())

estimate_keys <- function(parameters) sprintf("%s=%a", names(parameters), as.double(parameters))

# Returns the fit.
remember_estimates <- function(fit) {
  estimates <- fit$parameters[setdiff(names(fit$parameters), names(fit$fixed))]
  record <- record_of(fit)
  # One that ended at a bound may be a round number.
  for (key in estimate_keys(estimates[signif(estimates, 10) != estimates])) {
    assign(key, unique(c(list(record), records[[key]])), records)
  }
  fit
}

# A fit that readRDS() has loaded is new to the session, which learns of it when a script takes its parameters.
#' @export
`$.cholla` <- function(x, name) {
  if (name == "parameters" && !is_own_call(parent.frame())) remember_estimates(x)
  NextMethod()
}

#' @export
`[[.cholla` <- function(x, i, ...) {
  if (identical(i, "parameters") && !is_own_call(parent.frame())) remember_estimates(x)
  NextMethod()
}

is_own_call <- function(frame) identical(topenv(frame), topenv())

# Refuses the parameters with these `names` if they would mean something else in the model `to`.
# Returns the cluster's warnings, which it also gives.
transfer <- function(cluster, record, names, to) {
  sorted <- function(fields) fields[order(names(fields))]
  own <- replace(to, "converged", TRUE)
  is_same <- setequal(names(record), names(own)) && isTRUE(all.equal(sorted(record), sorted(own), tolerance = 0))
  if (is_same) return(character())
  answer <- request(cluster, "POST", "/v1/transfers", list(from = record, to = to, parameters = I(names)))
  for (message in answer$warnings) warning(warningCondition(message, class = "cholla_warning"))
  as.character(answer$warnings)
}

# The same for those among some `parameters` that are a fit's estimates.
transfer_estimates <- function(cluster, parameters, model, covariance) {
  known <- mget(estimate_keys(parameters), records, ifnotfound = list(NULL))
  known <- Filter(length, stats::setNames(known, names(parameters)))
  if (model$geographic && is.null(model[["centre"]]) && any(c("ratio", "angle") %in% names(known))) {
    model$centre <- centre_of(cluster, model)
  }
  for (own in unique(known)) {
    transfer_any(cluster, own, names(known)[vapply(known, identical, NA, own)], meaning_of(model, covariance))
  }
}

# Two fits can find the same digits, as those of `log(value)` and of a column of logarithms do. Either will do then.
transfer_any <- function(cluster, candidates, names, to) {
  tryCatch(transfer(cluster, candidates[[1]], names, to), cholla_invalid_input = function(refusal) {
    if (length(candidates) > 1) transfer_any(cluster, candidates[-1], names, to) else stop(refusal)
  })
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
