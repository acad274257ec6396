#' Read data, and write maps
#'
#' `cholla_read()` reads a file of the kind that its ending names. [cholla()] and [predict()][predict.cholla] call it
#' when they are given a path. `cholla_raster()` turns a prediction on a regular grid into a raster, and
#' `cholla_write()` writes one to a file. If the grid was predicted at several times, replicates or heights, each has its
#' own layers, with names such as `mean_time_3`.
#'
#' A cluster reads tables, by the same rules as at the command line and in Python. A column stays text if it mixes numbers and
#' words, or if numbers would not tell its cells apart, as with `2021.1` and `2021.10`. Dates come as `Date` or `POSIXct`.
#' Digits with leading zeros, such as `06`, come as text that counts as numbers in arithmetic and beside numbers. A model reads other text as its use
#' demands, or names the cell that it cannot read. Columns without a name of their own are left out. Points and coordinate systems
#' need the package sf, rasters terra, and NetCDF ncdf4.
#'
#' A raster comes with its true numbers, and with `NA` in its empty cells. One that terra has opened means the numbers that
#' it shows, and is refused if its file has marks that terra may misread. `cholla_as_is()` vouches for it all the same.
#'
#' @param layers Of a raster, read only these. In NetCDF, `no2` is a whole variable, and `no2_3` its third time or level.
#' @param limits `"stored"` or `"true"`: the unit of a packed layer's valid range, where the type of that does not tell.
#' @inheritParams cholla
#' @param path To read: a table in text, which may be packed, in `.xlsx` or in `.parquet`; points in `.gpkg`, `.shp`, `.geojson` or `.fgb`; a raster in `.tif`
#'   or `.nc`. To write: `.tif` (GeoTIFF) or `.nc` (NetCDF).
#' @param prediction What [predict()][predict.cholla] returned for a grid or a raster.
#' @return `cholla_read()` returns a data frame, an `sf` object or a `SpatRaster`, and `cholla_raster()` a `SpatRaster`.
#'   `cholla_write()` returns that raster, invisibly.
#' @export
cholla_read <- function(path, layers = NULL, limits = NULL, missing = NULL, reading = NULL, cluster = NULL) {
  use_reader(cluster, reading_options(missing, reading))
  if (!all(limits %in% c("stored", "true"))) invalid('`limits` is "stored" or "true"')
  data <- read_file(path, layers, limits, foresee = function(header) foreseen(header, wanted_as_evident(own_names(header))))
  for (doubt in attr(data, "undecided")) if (endsWith(doubt, SAY_LIMITS)) invalid(doubt)
  if (identical(class(data), "data.frame")) {
    data <- read_evident(data[own_names(data)], own_names(data))
  }
  data
}

own_names <- function(data) setdiff(names(data), c("", names(data)[duplicated(names(data))]))

read_file <- function(path, layers = NULL, limits = NULL, expected = character(), foresee) {
  if (!utils::file_test("-f", path)) return(read_table(files_named_by(path), expected, foresee, is_several = TRUE))
  switch(ending(path),
    gpkg = , shp = , geojson = , fgb = respelt(read_points(path), setdiff(expected, c("x", "y", "z", "lon", "lat"))),
    tif = , tiff = , asc = , img = , jp2 = , vrt = read_image(path, layers),
    nc = , nc4 = , cdf = read_netcdf(path, layers, limits),
    read_table(path, expected, foresee)
  )
}

# sf drops a moment's offset and takes the rest for local time, so GDAL writes them out.
read_points <- function(path) {
  need("sf")
  layer <- layer_of_points(path)
  points <- sf::st_read(path, layer, quiet = TRUE)
  moments <- which(vapply(points, inherits, NA, "POSIXt"))
  if (length(moments)) {
    copy <- tempfile(fileext = ".gpkg")
    on.exit(unlink(copy))
    options <- c("-fieldTypeToString", "DateTime", "-nlt", "NONE", "-unsetFid", "-lco", "FID=cholla_row", layer)
    sf::gdal_utils("vectortranslate", path.expand(path), copy, options)
    texts <- suppressWarnings(sf::st_read(copy, quiet = TRUE))
    for (name in names(moments)) {
      # GDAL writes `2021/03/04 05:06:07.8+0530`, or no offset.
      points[[name]] <- as_times(texts[[name]], name, dated = TRUE)
      if (!any(grepl("[+-]", texts[[name]]))) attr(points[[name]], "tzone") <- NO_ZONE
    }
  }
  points
}

# A file's only layer, or else the one that the option `table` names. GDAL would take the first.
layer_of_points <- function(path) {
  names <- layers_with_sites(path)
  chosen <- named_layer(names, session[["reader"]]$options[["table"]])
  if (length(names) > 1 && !length(chosen)) invalid(path, " has the layers ", toString(names), '; choose one with reading = list(table = "...")')
  c(chosen, names)[1]
}

# The layers that have a geometry. If none has, any may have its sites in columns.
layers_with_sites <- function(path) {
  layers <- sf::st_layers(path)
  has_geometry <- !is.na(vapply(layers$geomtype, `[`, "", 1))
  layers$name[has_geometry | !any(has_geometry)]
}

# The name matches in any case, if only one layer does.
named_layer <- function(names, table) {
  alike <- names[tolower(names) %in% tolower(table)]
  if (length(alike) == 1) alike else alike[alike %in% table]
}

# Refuses measurements in a GeoPackage that lacks the named layer. New sites may have inherited that name.
check_layer_of_points <- function(data, table) {
  if (!length(table) || !is.character(data) || !identical(ending(data), "gpkg")) return()
  names <- layers_with_sites(data)
  if (!length(named_layer(names, table))) invalid(data, " has no layer ", table, " with sites, only ", toString(names), "; name one that it has")
}

# A file's columns that are `expected` under names in another case get those names.
respelt <- function(data, expected) {
  if (!length(names(data)) || all(expected %in% names(data))) return(data)
  own <- as_utf8(names(data))
  found <- unlist(ask_reader(list(frame = list(columns = lapply(own, function(name) list(name = name))), expected = I(as_utf8(expected))))$header)
  if (any(found != own)) names(data)[found != own] <- from_utf8(found[found != own])
  data
}

# A file's dates are labels where they are a term by themselves, as in a CSV file. A frame's would be a trend to lm().
# Later rows for a fit follow what that has `learnt`.
with_dates_as_labels <- function(data, uses, is_file, learnt) {
  for (name in intersect(names(uses)[uses == "term"], names(data))) {
    if (!inherits(data[[name]], c("Date", "POSIXt")) || inherits(learnt[[name]], c("Date", "POSIXt"))) next
    if (!is_file && !is_read_dates(data[[name]]) && is.null(learnt[[name]]) || "operand" %in% uses[names(uses) == name]) {
      invalid("the dates `", name, "` may be levels or a trend; write that term as factor(", name, ") or as.numeric(", name, ")")
    }
    data[[name]] <- moments_as_labels(data[[name]])
  }
  data
}

# A clock shows an hour twice when summer time ends.
moments_as_labels <- function(moments) {
  labels <- as.character(moments)
  if (identical(duplicated(labels), duplicated(moments))) labels else with_offsets(moments)
}

#' @rdname cholla_read
#' @export
cholla_raster <- function(prediction) {
  need("terra")
  if (inherits(prediction, "SpatRaster")) return(prediction)
  if (inherits(prediction, "stars")) prediction <- stars_as_table(prediction)
  if (!inherits(prediction, "cholla_prediction")) invalid("give what predict() returned for a grid or a raster")
  table <- as.data.frame(prediction)
  variables <- names(table)[match("mean", names(table)):ncol(table)]
  require_roles(names(table), attr(prediction, "east_and_north"))
  sites <- as.matrix(table[1:2])
  if (isTRUE(attr(prediction, "geographic"))) sites[, 1] <- contiguous_longitudes(sites)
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
  marked_like(stats::setNames(terra::setValues(raster, matrix(values, terra::ncell(raster))), bands), prediction)
}

# The rows of each height, time and replicate, under the suffix that its bands get.
layer_rows <- function(prediction) {
  keys <- as.data.frame(prediction)[seq_len(match("mean", names(prediction)) - 1)][-(1:2)]
  keys <- keys[vapply(keys, function(key) length(unique(stats::na.omit(key))) > 1, NA)]
  if (!length(keys)) return(list(seq_len(nrow(prediction))))
  keys[] <- lapply(keys, function(key) if (inherits(key, "POSIXt")) stats::reorder(moments_as_labels(key), as.double(key)) else key)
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
      if (nzchar(terra::crs(raster))) terra::writeCDF(layers, path, prec = "double", overwrite = TRUE) else write_plain_netcdf(raster, names(layers), path)
    },
    invalid(path, " must end in .tif or .nc")
  )
  invisible(raster)
}

# For a raster with no coordinate system, whose axes terra would call longitude and latitude if their numbers are small.
write_plain_netcdf <- function(raster, names, path) {
  axes <- list(ncdf4::ncdim_def("x", "", terra::xFromCol(raster, seq_len(ncol(raster)))), ncdf4::ncdim_def("y", "", terra::yFromRow(raster, seq_len(nrow(raster)))))
  variables <- lapply(names, ncdf4::ncvar_def, units = "", dim = axes, missval = NaN, prec = "double")
  file <- ncdf4::nc_create(path, variables, force_v4 = TRUE)
  on.exit(ncdf4::nc_close(file))
  for (axis in c("x", "y")) ncdf4::ncatt_put(file, axis, "axis", toupper(axis))
  for (layer in seq_along(names)) ncdf4::ncvar_put(file, variables[[layer]], c(terra::values(raster[[layer]])))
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

# A data frame, and what its container said of where the rows are: their `sites`, the points' Z as `heights`, and a `crs` as text.
# The names that are `expected` help to find a file's header, and `foresee` is as for `read_table`.
as_source <- function(data, expected, foresee) {
  is_file <- is.character(data) && length(data) == 1
  if (is_file) data <- read_file(data, expected = expected, foresee = foresee)
  data <- as_known_class(data)
  source <- if (inherits(data, "SpatRaster")) {
    raster_source(data)
  } else if (inherits(data, "stars")) {
    stars_source(data)
  } else if (inherits(data, c("sf", "SpatVector"))) {
    need("sf")
    points <- sf::st_as_sf(data)
    if (!all(sf::st_is(points, "POINT"))) invalid("the geometry must be points; take st_centroid() if those will do")
    crs <- if (!is.na(sf::st_crs(points))) sf::st_crs(points)$wkt
    # A GeoPackage without a system has a placeholder, which may claim to be in degrees.
    if (any(grepl('^\\w+\\["undefined \\w* ?srs"', tolower(crs)))) crs <- NULL
    sites <- sf::st_coordinates(points)
    heights <- if ("Z" %in% colnames(sites)) unname(sites[, "Z"])
    list(frame = as.data.frame(sf::st_drop_geometry(points)), sites = sites[, 1:2, drop = FALSE], heights = heights, crs = crs,
         geometry = attr(points, "sf_column"))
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

# The unit of each axis, in metres. Heights beside degrees are in metres.
axis_lengths <- function(crs) {
  wkt <- as_crs(crs)$wkt
  # Of a system that is bound to another, only the first part has its own axes.
  wkt <- sub("(?s)TARGETCRS\\[.*", "", wkt, perl = TRUE)
  # A polar axis names its meridian, in degrees, before its own unit.
  wkt <- gsub("MERIDIAN\\[[^][]*ANGLEUNIT", "", wkt, perl = TRUE)
  axes <- strsplit(wkt, "AXIS[", fixed = TRUE)[[1]][-1]
  units <- regmatches(axes, regexec('(LENGTH|ANGLE)UNIT\\["[^"]*",([^],]*)', axes))
  vapply(units, function(unit) if (identical(unit[2], "LENGTH")) as.double(unit[3]) else 1, 0)
}

# In metres. Nothing for degrees, or for no system.
projected_unit <- function(crs) if (!is.null(crs) && !identical(crs, "EPSG:4326") && !is_in_degrees(crs)) axis_lengths(crs)[1]

# The metres in a quantity's unit, if that is a length.
metres_in <- function(column) {
  if (!inherits(column, "units")) return(NULL)
  tryCatch(as.double(`units<-`(`attributes<-`(1, attributes(column)[c("units", "class")]), "m")), error = function(...) NULL)
}

# A file's axes may state a wrong unit, and terra keeps it whatever is done to the raster. So it counts only where that has no system.
stated_metres <- function(source) if (is.null(source[["crs"]])) attr(source$given, "axis_metres")

# In metres. A degree is like no length.
unit_of <- function(crs) if (!is.null(crs)) c(projected_unit(crs), Inf)[1]

refuse_other_unit <- function(metres, own) {
  if (any(abs(metres / own - 1) > SAME_UNIT)) {
    invalid("a raster has no coordinate system, and its axes state another unit than the model or the new sites have; use cholla_read(), and set terra::crs()")
  }
}

# The layers that have the longitudes and latitudes of a raster that has no system.
degrees_beside <- function(source) {
  if (!inherits(source$given, "SpatRaster") || !is.null(source[["crs"]])) return(NULL)
  pair <- Find(function(pair) all(pair %in% names(source$frame)), c(list(c("lon", "lat"), c("longitude", "latitude")), attr(source$given, "degrees")))
  if (length(pair)) as.matrix(source$frame[pair])
}

# Axes that have no system, and both run 0, 1, 2 or 1, 2, 3, are no degrees.
refuse_counts <- function(source) {
  if (!inherits(source$given, "SpatRaster") || !is.null(source[["crs"]])) return()
  counts <- function(axis) min(axis) %in% 0:1 && all(diff(sort(unique(axis))) == 1)
  if (all(apply(source$sites, 2, counts))) {
    invalid("the raster's axes only count its cells, and the model is in degrees; give its cells as a table with their `lon` and `lat`, or set terra::crs() if the axes are degrees")
  }
}

# A cell's longitude and latitude may put it this far from where its axes do, for want of a datum or of digits.
SAME_CELL_METRES <- 1000

# Axes without a system are taken to be in the model's, unless the cells' own longitudes and latitudes deny it.
refuse_other_place <- function(source, model) {
  if (is.null(model[["crs"]]) || model$geographic || is.null(degrees <- degrees_beside(source))) return()
  gaps <- abs(project(list(sites = degrees, crs = "EPSG:4326"), model) - source$sites)
  if (isTRUE(stats::median(pmax(gaps[, 1], gaps[, 2]), na.rm = TRUE) * projected_unit(model$crs) > SAME_CELL_METRES)) {
    invalid("the raster has no coordinate system, and by its longitudes and latitudes its axes are not in the model's; set terra::crs(), or give its cells as points")
  }
}

varies <- function(numbers) length(unique(stats::na.omit(numbers))) > 1

# The x and y of points or cells, in the model's coordinate system.
project <- function(source, model) {
  sites <- `colnames<-`(source[["sites"]], colnames(model$sites)[1:2])
  if (!is.null(lost <- attr(source$given, "lost_system")) && is.null(source[["crs"]]) && !is.null(model[["crs"]])) {
    invalid("the raster's file lacks the variable `", lost, "` that has its coordinate system, or it cannot be read; use cholla_read(), and set terra::crs()")
  }
  refuse_other_unit(stated_metres(source), c(unit_of(model[["crs"]]), model[["metres"]]))
  refuse_other_place(source, model)
  if (is.null(source[["crs"]])) return(sites)
  if (is.null(model[["crs"]])) {
    if (is_in_degrees(source$crs)) invalid("the new sites are in degrees; give the model its `crs`, to project them")
    refuse_other_unit(unit_of(source$crs), model[["metres"]])
    return(sites)
  }
  known <- stats::complete.cases(sites)
  if (as_crs(source$crs) != as_crs(model$crs)) {
    sites[known, ] <- sf::sf_project(as_crs(source$crs), as_crs(model$crs), sites[known, , drop = FALSE], keep = TRUE)
  }
  sites
}

# Predictions in the kind of container that the new sites came in.
like_source <- function(source, columns, marks, model) {
  given <- source$given
  if (inherits(given, "SpatRaster")) {
    raster <- terra::setValues(terra::rast(given, nlyrs = ncol(columns)), as.matrix(columns))
    is_placed_otherwise <- identical(model[["origin"]], "instead") || model$geographic && !is.null(degrees_beside(source))
    if (is.null(source[["crs"]]) && !is.null(model[["crs"]]) && !is_placed_otherwise) terra::crs(raster) <- model$crs
    return(stats::setNames(raster, names(columns)))
  }
  if (inherits(given, "stars")) return(like_stars(given, columns))
  points <- sf::st_sf(with_marks(columns, marks), geometry = sf::st_geometry(sf::st_as_sf(given)))
  if (inherits(given, "SpatVector")) terra::vect(points) else points
}
