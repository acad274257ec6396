# Parameters go by place: `nugget2` is that of the second pollutant, or kind of sensor. A bare vector does not say whose
# they were. But no other number has all the digits of an estimate, so the session knows those again.

# The label in each place, if the model has several.
labels_of_places <- function(model) tolower(c(model[["pair"]]$labels, model[["nugget_levels"]]))

# The place that each parameter belongs to, or NA if it is common to all.
places_of <- function(names, model) {
  nuggets <- c("nugget", paste0("nugget", seq_along(labels_of_places(model))[-1]))
  pmin(match(names, nuggets), match(names, if (!is.null(model[["pair"]])) c("variance", "scale2")), na.rm = TRUE)
}

owner_keys <- function(parameters) sprintf("%s=%a", names(parameters), as.double(parameters))

# Returns the fit.
note_owners <- function(fit) {
  labels <- labels_of_places(fit$spatial)
  estimates <- fit$parameters[setdiff(names(fit$parameters), names(fit$fixed))]
  own <- estimates[!is.na(places_of(names(estimates), fit$spatial))]
  # One that ended at a bound may be a round number.
  for (key in if (length(labels)) owner_keys(own[signif(own, 10) != own])) assign(key, labels, owners)
  fit
}

owners <- new.env(parent = emptyenv())

# Refuses a fit's estimate whose place has gone to another label in this model.
refuse_other_owners <- function(parameters, model) {
  labels <- labels_of_places(model)
  places <- places_of(names(parameters), model)
  for (nth in which(places <= length(labels))) {
    earlier <- owners[[owner_keys(parameters[nth])]]
    was <- earlier[places[nth]]
    now <- labels[places[nth]]
    if (length(earlier) && was != now && (was %in% labels || now %in% earlier)) {
      invalid(
        "this `", names(parameters)[nth], "` was estimated for ", was, ", and here it would be that of ", now,
        "; keep the order ", toString(earlier), ", or round it to 10 digits if that is meant"
      )
    }
  }
}
