#' Read data, and write maps
#'
#' `cholla_read()` reads a file of the kind that its ending names. [cholla()] and [predict()][predict.cholla] call it
#' when they are given a path. `cholla_raster()` turns a prediction on a regular grid into a raster, and
#' `cholla_write()` writes one to a file. If the grid was predicted at several times, replicates or heights, each has its
#' own layers, with names such as `mean_time_3`.
#'
#' Tables are read by the same rules as at the command line and in Python. A column stays text if it mixes numbers and
#' words, or if numbers would not tell its cells apart, as with `2021.1` and `2021.10`. A model then reads it as its use
#' demands, or names the cell that it cannot read. Parquet is read by the `cholla` program. Points and coordinate systems
#' need the package sf, rasters terra, and NetCDF ncdf4.
#'
#' @param path To read: `.csv`, `.csv.gz` or `.parquet`; points in `.gpkg`, `.shp`, `.geojson` or `.fgb`; a raster in `.tif`
#'   or `.nc`. To write: `.tif` (GeoTIFF) or `.nc` (NetCDF).
#' @param prediction What [predict()][predict.cholla] returned for a grid or a raster.
#' @return `cholla_read()` returns a data frame, an `sf` object or a `SpatRaster`, and `cholla_raster()` a `SpatRaster`.
#'   `cholla_write()` returns that raster, invisibly.
#' @export
cholla_read <- function(path) {
  data <- read_file(path)
  if (identical(class(data), "data.frame")) for (place in seq_along(data)) data[[place]] <- as_evident(data[[place]])
  data
}

read_file <- function(path) {
  if (!utils::file_test("-f", path)) invalid("there is no file ", path)
  switch(ending(path),
    gpkg = , shp = , geojson = , fgb = {
      need("sf")
      sf::st_read(path, quiet = TRUE)
    },
    tif = , tiff = read_geotiff(path),
    nc = , nc4 = read_netcdf(path),
    read_table(path)
  )
}

# If a file names no coordinate system and its coordinates are small, terra guesses that they are degrees.
read_geotiff <- function(path) {
  need("terra")
  raster <- terra::rast(path)
  if (!any(startsWith(terra::describe(path), "Coordinate System is"))) terra::crs(raster) <- ""
  raster
}

# There terra also takes the first dimension for x whatever its name, and counts uneven cells from 0.
read_netcdf <- function(path) {
  for (package in c("terra", "ncdf4")) need(package)
  file <- ncdf4::nc_open(path)
  on.exit(ncdf4::nc_close(file))
  raster <- terra::rast(path)
  layers <- file$var[intersect(terra::varnames(raster), names(file$var))]
  if (!length(layers)) layers <- Filter(function(layer) layer$ndims > 1, file$var)
  orders <- unique(lapply(layers, function(layer) vapply(layer$dim[1:2], `[[`, "", "name")))
  if (length(orders) != 1) invalid("the variables of ", path, " differ in their dimensions; give them the same, in one order")
  axes <- file$dim[orders[[1]]]
  names <- tolower(names(axes))
  units <- tolower(vapply(axes, `[[`, "", "units"))
  is_x <- names %in% c("x", "lon", "longitude", "easting") | units == "degrees_east"
  is_y <- names %in% c("y", "lat", "latitude", "northing") | units == "degrees_north"
  if (!(is_x[1] && is_y[2] || is_y[1] && is_x[2]) || !all(vapply(axes, `[[`, NA, "create_dimvar"))) {
    invalid("a raster needs the coordinates x and y, or lon and lat, as its last dimensions; ", path, " has ", toString(names))
  }
  centres <- list(terra::xFromCol(raster, seq_len(ncol(raster))), terra::yFromRow(raster, rev(seq_len(nrow(raster)))))
  is_placed <- function(axis, centres, side) all(abs(sort(axis$vals) - centres) <= side / 100) && !is.unsorted(abs(axis$vals - axis$vals[1]))
  if (!all(unlist(Map(is_placed, axes, centres, terra::res(raster))))) {
    invalid("the cells of ", path, " are not evenly spaced; give them as a table")
  }
  if (is_y[1]) raster <- with_axes_swapped(raster)
  is_stated <- ncdf4::ncatt_get(file, layers[[1]], "grid_mapping")$hasatt || any(startsWith(units, "degree"), startsWith(names, "lat"))
  if (!is_stated && isTRUE(terra::is.lonlat(raster, warn = FALSE))) terra::crs(raster) <- ""
  if (!nzchar(terra::crs(raster)) && any(startsWith(names, "lat"), units == "degrees_north")) terra::crs(raster) <- "EPSG:4326"
  raster
}

with_axes_swapped <- function(raster) {
  edges <- as.vector(terra::ext(raster))[c(3, 4, 1, 2)]
  swapped <- terra::rast(terra::ext(unname(edges)), nrows = ncol(raster), ncols = nrow(raster), nlyrs = terra::nlyr(raster), crs = terra::crs(raster))
  cells <- terra::cellFromXY(raster, terra::xyFromCell(swapped, seq_len(terra::ncell(swapped)))[, 2:1])
  stats::setNames(terra::setValues(swapped, terra::values(raster)[cells, , drop = FALSE]), names(raster))
}

#' @rdname cholla_read
#' @export
cholla_raster <- function(prediction) {
  need("terra")
  if (inherits(prediction, "SpatRaster")) return(prediction)
  if (!inherits(prediction, "cholla_prediction")) invalid("give what predict() returned for a grid or a raster")
  table <- as.data.frame(prediction)
  variables <- names(table)[match("mean", names(table)):ncol(table)]
  sites <- as.matrix(table[1:2])
  x <- grid_lines(sites[, 1])
  y <- grid_lines(sites[, 2])
  layers <- layer_rows(table)
  if (length(layers) * x$count * y$count > 1000 * nrow(table)) off_grid()
  raster <- terra::rast(
    terra::ext(c(x$edges, y$edges)), ncols = x$count, nrows = y$count, nlyrs = length(variables) * length(layers),
    crs = c(attr(prediction, "crs"), "")[1]
  )
  cells <- terra::cellFromXY(raster, sites)
  values <- array(NA_real_, c(terra::ncell(raster), length(layers), length(variables)))
  for (layer in seq_along(layers)) {
    rows <- layers[[layer]]
    if (anyDuplicated(cells[rows])) invalid("a raster has one value in each cell of a layer; drop the repeated sites")
    values[cells[rows], layer, ] <- as.matrix(table[rows, variables])
  }
  bands <- paste0(rep(variables, each = length(layers)), names(layers))
  stats::setNames(terra::setValues(raster, matrix(values, terra::ncell(raster))), bands)
}

# The rows of each height, time and replicate, under the suffix that its bands get.
layer_rows <- function(prediction) {
  keys <- as.data.frame(prediction)[seq_len(match("mean", names(prediction)) - 1)][-(1:2)]
  keys <- keys[vapply(keys, function(key) length(unique(stats::na.omit(key))) > 1, NA)]
  if (!length(keys)) return(list(seq_len(nrow(prediction))))
  named <- Map(function(name, key) `levels<-`(factor(key), paste0("_", name, "_", levels(factor(key)))), names(keys), keys)
  split(seq_len(nrow(prediction)), named, drop = TRUE, sep = "", lex.order = TRUE)
}

#' @rdname cholla_read
#' @export
cholla_write <- function(prediction, path) {
  raster <- cholla_raster(prediction)
  switch(ending(path),
    tif = , tiff = terra::writeRaster(raster, path, datatype = "FLT8S", overwrite = TRUE),
    nc = {
      need("ncdf4")
      layers <- terra::sds(lapply(names(raster), function(name) raster[[name]]))
      names(layers) <- gsub("/", "-", names(raster), fixed = TRUE)
      terra::writeCDF(layers, path, prec = "double", overwrite = TRUE)
    },
    invalid(path, " must end in .tif or .nc")
  )
  invisible(raster)
}

ending <- function(path) tolower(tools::file_ext(path))

need <- function(package) {
  if (!requireNamespace(package, quietly = TRUE)) invalid("this needs a package: install.packages(\"", package, "\")")
}

# Evenly spaced lines through all the coordinates, of which some may be empty.
grid_lines <- function(coordinates) {
  gaps <- diff(sort(unique(coordinates)))
  steps <- if (length(gaps)) sum(round(gaps / min(gaps))) else 0
  place <- (coordinates - min(coordinates)) / sum(gaps) * steps
  if (!steps || steps > 1000 * length(gaps) || !isTRUE(max(abs(place - round(place))) < 1e-3)) off_grid()
  list(count = steps + 1, edges = range(coordinates) + c(-0.5, 0.5) * sum(gaps) / steps)
}

off_grid <- function() invalid("the sites are not on a regular grid; predict on cholla_grid() or on a raster")

# A data frame, and what its container said of where the rows are: their `sites`, and a `crs` as text.
as_source <- function(data) {
  is_file <- is.character(data) && length(data) == 1
  if (is_file) data <- read_file(data)
  if (inherits(data, "sfc")) data <- sf::st_sf(geometry = data)
  source <- if (inherits(data, "SpatRaster")) {
    sites <- terra::xyFromCell(data, seq_len(terra::ncell(data)))
    frame <- if (terra::hasValues(data)) terra::values(data, dataframe = TRUE) else as.data.frame(sites)[0]
    list(frame = frame, sites = sites, crs = if (nzchar(terra::crs(data))) terra::crs(data))
  } else if (inherits(data, c("sf", "SpatVector"))) {
    need("sf")
    points <- sf::st_as_sf(data)
    if (!all(sf::st_is(points, "POINT"))) invalid("the geometry must be points; take st_centroid() if those will do")
    crs <- if (!is.na(sf::st_crs(points))) sf::st_crs(points)$wkt
    sites <- sf::st_coordinates(points)[, 1:2, drop = FALSE]
    list(frame = as.data.frame(sf::st_drop_geometry(points)), sites = sites, crs = crs)
  } else {
    list(frame = as.data.frame(data))
  }
  # No formula can name a column that has no name, and R's own functions fail on it.
  source$frame[which(!nzchar(names(source$frame)))] <- NULL
  c(source, list(given = data, is_file = is_file))
}

as_crs <- function(crs) {
  need("sf")
  system <- tryCatch(suppressWarnings(sf::st_crs(crs)), error = function(error) NA)
  if (is.na(system)) invalid(format(crs), " is not a coordinate system; name one as in crs = \"EPSG:25832\"")
  system
}

is_in_degrees <- function(crs) isTRUE(as_crs(crs)$IsGeographic)

# The first two coordinates of points or cells, in the model's coordinate system.
project <- function(source, model) {
  sites <- `colnames<-`(source[["sites"]], colnames(model$sites)[1:2])
  if (is.null(source[["crs"]])) return(sites)
  if (is.null(model[["crs"]])) {
    if (is_in_degrees(source$crs)) invalid("the new sites are in degrees; give the model its `crs`, to project them")
    return(sites)
  }
  known <- stats::complete.cases(sites)
  if (as_crs(source$crs) != as_crs(model$crs)) {
    sites[known, ] <- sf::sf_project(as_crs(source$crs), as_crs(model$crs), sites[known, , drop = FALSE], keep = TRUE)
  }
  sites
}

# Predictions in the kind of container that the new sites came in.
like_source <- function(source, columns, marks) {
  given <- source$given
  if (inherits(given, "SpatRaster")) {
    raster <- terra::setValues(terra::rast(given, nlyrs = ncol(columns)), as.matrix(columns))
    return(stats::setNames(raster, names(columns)))
  }
  points <- sf::st_sf(with_marks(columns, marks), geometry = sf::st_geometry(sf::st_as_sf(given)))
  if (inherits(given, "SpatVector")) terra::vect(points) else points
}
