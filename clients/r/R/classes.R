# The spatial classes of other packages. As a plain data frame, each would lose its coordinate system.

# Points become `sf`, and the package raster's grids `SpatRaster`. A `stars` grid stays, as it may be uneven or dated.
as_known_class <- function(data) {
  if (inherits(data, c("data.frame", "SpatRaster", "SpatVector"))) return(data)
  if (inherits(data, "sfc")) return(sf::st_sf(geometry = data))
  if (inherits(data, "Spatial")) return(sp_as_points(data))
  if (inherits(data, "Raster")) return(as_terra(data))
  if (is_stars_grid(data)) return(stars::st_as_stars(data))
  if (isS4(data) || inherits(data, c("stars", "sfg"))) {
    invalid(
      "a `", class(data)[1], "` is no class that cholla knows, and would lose any coordinate system; ",
      "convert it with sf::st_as_sf(), terra::rast() or, if it has none, as.data.frame()"
    )
  }
  data
}

# A grid's cells become points too, which keeps them in their order. The coordinates stay among the columns.
sp_as_points <- function(data) {
  need("sf")
  if (!inherits(data, c("SpatialPoints", "SpatialGrid"))) return(sf::st_as_sf(data))
  sites <- as.data.frame(`rownames<-`(sp::coordinates(data), NULL))
  table <- as.data.frame(data)
  # Without a system, the names of the coordinates say more than the geometry does.
  if (is.na(sf::st_crs(data)) && any(grepl("^lat", names(sites), ignore.case = TRUE))) return(table)
  points <- sf::st_as_sf(sites, coords = seq_along(sites), crs = sf::st_crs(data))
  sf::st_set_geometry(table, sf::st_geometry(points))
}

as_terra <- function(data) {
  need("terra")
  raster <- terra::rast(data)
  # terra would guess degrees.
  if (is.na(sf::st_crs(data))) terra::crs(raster) <- ""
  raster
}

is_stars_grid <- function(data) inherits(data, "stars") && !anyNA(stars_axes(data))

stars_axes <- function(cube) {
  need("stars")
  attr(stars::st_dimensions(cube), "raster")$dimensions
}

# Any further dimension, such as the time, is a column.
stars_source <- function(cube) {
  cells <- as.data.frame(cube)
  crs <- sf::st_crs(cube)
  axes <- stars_axes(cube)
  system <- if (!is.na(crs)) crs$wkt else if (startsWith(tolower(axes[2]), "lat")) "EPSG:4326"
  list(frame = cells[setdiff(names(cells), axes)], sites = sapply(cells[axes], as.double), crs = system)
}

# Bands or times that the model does not tell apart would be fitted as repeated measurements.
refuse_unused_dimensions <- function(source, used) {
  if (!inherits(source$given, "stars")) return(invisible())
  for (name in setdiff(names(which(dim(source$given) > 1)), c(stars_axes(source$given), used))) {
    invalid("the raster also varies along `", name, "`; choose one layer, split() it, or use that in the model")
  }
}

like_stars <- function(cube, columns) {
  stars::st_as_stars(lapply(columns, array, dim(cube)), dimensions = stars::st_dimensions(cube))
}

# A map on a `stars` grid, as it would be for a table of its cells.
stars_as_table <- function(map) {
  cells <- stars_source(map)
  table <- data.frame(x = cells$sites[, 1], y = cells$sites[, 2], cells$frame, check.names = FALSE)
  structure(marked_like(table, map), crs = cells$crs, class = c("cholla_prediction", "cholla_marked", "data.frame"))
}

# Regions or weights for a map on the same grid.
stars_cells <- function(cube, map) {
  is_alike <- inherits(map, "stars") && isTRUE(all.equal(stars_source(cube)$sites, stars_source(map)$sites))
  if (!is_alike || length(cube) != 1) invalid("a grid of regions or weights needs one layer, with the map's cells")
  as.data.frame(cube)[[length(dim(cube)) + 1]]
}
