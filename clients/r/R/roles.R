# Which coordinate points east. A coordinate system cannot say, since programs order its axes as they like.

# Names that say so, in any case. `x, y` do only in lower case: a surveyor's X points north.
EAST_AND_NORTH <- list(c("lon", "lat"), c("longitude", "latitude"), c("east", "north"), c("easting", "northing"))
ROLES <- c("east", "north", "up")

# The formula for `c(east = "Rechts", north = "Hoch")`. A role may also be a formula, such as `~ I(x / 1000)`.
declared_coords <- function(coords) {
  roles <- ROLES[seq_along(coords)]
  if (length(coords) < 2 || !setequal(names(coords), roles)) {
    invalid("the roles of coordinates are east, north and perhaps up, not ", toString(names(coords)))
  }
  terms <- lapply(coords[roles], function(it) if (inherits(it, "formula")) it[[2]] else as.name(it))
  scope <- c(lapply(Filter(is.call, coords), environment), baseenv())[[1]]
  stats::as.formula(call("~", Reduce(function(left, right) call("+", left, right), terms)), scope)
}

# The names of a model's first two coordinates, if more than those names shows that they point east and north.
east_and_north <- function(model) {
  if (model$geographic || identical(model[["origin"]], "geometry") || isTRUE(model[["is_east_first"]])) {
    colnames(model$sites)[1:2]
  }
}

require_roles <- function(names, known) {
  pair <- names[1:2]
  if (identical(pair, known) || identical(pair, c("x", "y")) || list(tolower(pair)) %in% EAST_AND_NORTH) return()
  invalid(
    "points and rasters have the east first, and the coordinates ", toString(pair), " are not known to; ",
    'fit with coords = c(east = "...", north = "..."), or keep to tables for the new sites and the map'
  )
}

# Refuses `new` sites that are further from the `data` than that is wide, and would meet it if its axes were swapped.
refuse_mirrored <- function(data, new) {
  box_of <- function(sites) suppressWarnings(apply(sites[, 1:2, drop = FALSE], 2, range, na.rm = TRUE))
  own <- box_of(data)
  other <- box_of(new)
  gap <- function(axes) max(own[1, axes] - other[2, ], other[1, ] - own[2, axes])
  if (!isTRUE(gap(1:2) > max(diff(own)) && gap(2:1) <= 0)) return()
  invalid(
    "the new sites are far from the data, but among it if `", colnames(data)[1], "` points north and `",
    colnames(data)[2], '` east; fit with coords = c(east = "...", north = "...")'
  )
}
