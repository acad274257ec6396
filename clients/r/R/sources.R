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
    gpkg = , shp = , geojson = , fgb = read_points(path),
    tif = , tiff = read_geotiff(path),
    nc = , nc4 = read_netcdf(path),
    read_table(path)
  )
}

# Moments are in UTC, as in any other file. sf drops a moment's offset and takes the rest for local time, so GDAL writes them out.
read_points <- function(path) {
  need("sf")
  points <- sf::st_read(path, quiet = TRUE)
  moments <- which(vapply(points, inherits, NA, "POSIXt"))
  if (length(moments)) {
    copy <- tempfile(fileext = ".gpkg")
    on.exit(unlink(copy))
    options <- c("-fieldTypeToString", "DateTime", "-nlt", "NONE", "-unsetFid", "-lco", "FID=cholla_row", sf::st_layers(path)$name[1])
    sf::gdal_utils("vectortranslate", path.expand(path), copy, options)
    texts <- suppressWarnings(sf::st_read(copy, quiet = TRUE))
    for (name in names(moments)) points[[name]] <- in_utc(texts[[name]], name)
  }
  points
}

# GDAL writes `2021/03/04 05:06:07.8+0530`.
in_utc <- function(text, name) {
  parts <- utils::strcapture(
    "^([0-9/]{10} [0-9:]{8})(\\.[0-9]+)?(?:([+-])([0-9]{2}):?([0-9]{2})?)?$", text, perl = TRUE,
    data.frame(clock = "", fraction = "", sign = "", hours = 0, minutes = 0)
  )
  offset <- ifelse(parts$sign == "-", -1, 1) * rowSums(cbind(3600 * parts$hours, 60 * parts$minutes), na.rm = TRUE)
  moments <- as.POSIXct(parts$clock, "UTC", format = "%Y/%m/%d %H:%M:%S") - offset
  refuse_cell(text, name, is.na(moments) & !is.na(text), "is not a date")
  moments + ifelse(is.na(moments) | !nzchar(parts$fraction), 0, as.double(parts$fraction))
}

# A file's dates are labels where they are a term by themselves, as in a CSV file.
with_dates_as_labels <- function(data, uses) {
  for (name in intersect(names(uses)[uses == "term"], names(data))) {
    if (!inherits(data[[name]], c("Date", "POSIXt"))) next
    if ("operand" %in% uses[names(uses) == name]) {
      invalid("the dates `", name, "` are computed with, and are a term too; write that term as factor(", name, ") or as.numeric(", name, ")")
    }
    data[[name]] <- as.character(data[[name]])
  }
  data
}

# If a file names no coordinate system and its coordinates are small, terra guesses that they are degrees.
read_geotiff <- function(path) {
  need("terra")
  raster <- terra::rast(path)
  about <- terra::describe(path)
  # It also has no place for a rotated raster's cells.
  if (!any(startsWith(about, "Origin ="))) invalid(path, " is rotated or has no coordinates; warp it so that its rows run from west to east")
  raster <- as_its_files_mean(raster, alpha = TRUE)
  if (!any(startsWith(about, "Coordinate System is"))) terra::crs(raster) <- ""
  raster
}

# terra overlooks a file's mask, the sign of its bytes, and some of NetCDF's empty cells. They are made good in the layers
# that it still reads from a file. One that was computed on no longer says where it came from.
# The fourth of four bands of bytes is often called `alpha` by default, so it is no mask in a raster that the user has seen whole.
as_its_files_mean <- function(raster, alpha = FALSE) {
  if (!terra::hasValues(raster)) return(raster)
  files <- terra::sources(raster, bands = TRUE)$source
  for (file in unique(files[nzchar(files)])) {
    about <- trimws(terra::describe(file))
    is_south_up <- any(grepl("^Pixel Size = .*,[0-9]", about))
    if (is_south_up && any(startsWith(about, "Driver: GTiff")) && any(terra::window(raster)[files == file])) {
      invalid("the rows of ", file, " run from south to north, and terra reads a window on such a file upside down; use terra::crop() on cholla_read()")
    }
    is_masked <- any(c("Mask Flags: PER_DATASET", if (alpha) "Mask Flags: PER_DATASET ALPHA") %in% about)
    is_signed <- "PIXELTYPE=SIGNEDBYTE" %in% about && any(grepl("^Band 1 .*Type=Byte", about))
    has_marks <- any(startsWith(about, "Driver: netCDF")) && any(grepl("^(valid_m..|valid_range|missing_value)=", about))
    if (!is_masked && !is_signed && !has_marks) next
    stated <- function(key) substring(about[startsWith(about, key)][1], nchar(key) + 1)
    places <- which(files == file)
    layers <- raster[[places]]
    packing <- function(part) rep(terra::scoff(layers)[, part], each = terra::ncell(layers))
    cells <- terra::values(layers, mat = FALSE)
    stored <- (cells - packing(2)) / packing(1)
    is_negative <- is_signed & !is.na(stored) & stored > 127.5
    if (is_signed) stored <- round(stored) - 256 * is_negative
    is_empty <- is_signed & stored %in% as.double(stated("NoData Value="))
    if (is_masked) is_empty <- is_empty | is_under_mask(layers, file, is_south_up)
    if (has_marks) is_empty <- is_empty | is_empty_in_netcdf(stored, file, stated("NETCDF_VARNAME="))
    if (!any(is_negative | is_empty & !is.na(stored))) next
    if (is_signed) cells <- stored * packing(1) + packing(2)
    mended <- terra::rast(layers, vals = replace(cells, is_empty, NA))
    for (nth in which(terra::is.factor(layers))) {
      mended <- terra::categories(mended, nth, terra::cats(layers)[[nth]], active = terra::activeCat(layers, nth))
    }
    chosen <- replace(seq_along(files), places, length(files) + seq_along(places))
    raster <- stats::setNames(c(raster, mended)[[chosen]], names(raster))
  }
  raster
}

# The layers may be a window on the file, and may have been moved. So the mask is laid on the whole that they are part of.
is_under_mask <- function(layers, file, is_south_up) {
  whole <- if (any(terra::window(layers))) terra::`window<-`(layers[[1]], value = NULL) else layers
  path <- tempfile(fileext = ".vrt")
  on.exit(unlink(path))
  writeLines(sprintf(MASK_AS_BAND, ncol(whole), nrow(whole), if (is_south_up) 1L else -1L, gsub("<", "&lt;", gsub("&", "&amp;", file))), path)
  mask <- terra::rast(whole, nlyrs = 1, vals = terra::values(terra::rast(path), mat = FALSE))
  if (any(terra::window(layers))) mask <- terra::crop(mask, terra::ext(layers))
  terra::values(mask, mat = FALSE) == 0
}

# GDAL's shorter `vrt://path?bands=mask` cannot hold a path with a question mark.
MASK_AS_BAND <- '<VRTDataset rasterXSize="%d" rasterYSize="%d"><GeoTransform>0, 1, 0, 0, 0, %d</GeoTransform>
  <VRTRasterBand dataType="Byte" band="1"><SimpleSource><SourceFilename>%s</SourceFilename><SourceBand>mask,1</SourceBand></SimpleSource></VRTRasterBand>
</VRTDataset>'

# GDAL names one variable of several as in `NETCDF:"path":name`. What ncdf4 cannot open, as within an archive, stays as terra read it.
is_empty_in_netcdf <- function(stored, source, name) {
  need("ncdf4")
  parts <- regmatches(source, regexec('^NETCDF:"?(.*?)"?(?::/?([^:"]*))?$', source, perl = TRUE))[[1]]
  path <- if (length(parts)) parts[2] else source
  file <- if (!startsWith(path, "/vsi")) tryCatch(ncdf4::nc_open(path), error = function(...) NULL)
  if (is.null(file)) return(FALSE)
  on.exit(ncdf4::nc_close(file))
  variable <- Find(function(it) if (length(parts) && nzchar(parts[3])) it$name == parts[3] else basename(it$name) == name, file$var)
  if (is.null(variable)) return(FALSE)
  # Undoing terra's unpacking has rounded them.
  stored <- switch(variable$prec, double = stored, float = in_single(stored), round(stored))
  is.na(read_cells(file, variable, stored))
}

in_single <- function(numbers) readBin(writeBin(numbers, raw(), size = 4), "double", length(numbers), size = 4)

# An axis that has four decimals, or was worked out in single precision, is off by up to this much.
AXIS_SLACK <- 2e-4

# terra guesses which way the axes of a NetCDF file run, and may mirror it. So its cells are placed by its own coordinates.
read_netcdf <- function(path) {
  for (package in c("terra", "ncdf4")) need(package)
  file <- ncdf4::nc_open(path)
  on.exit(ncdf4::nc_close(file))
  find_axis <- function(names, units) Find(function(it) it$create_dimvar && (tolower(it$name) %in% names || it$units == units), file$dim)
  x <- find_axis(c("x", "lon", "longitude", "easting"), "degrees_east")
  y <- find_axis(c("y", "lat", "latitude", "northing"), "degrees_north")
  plane <- function(variable) match(c(x$name, y$name), vapply(variable$dim, `[[`, "", "name"))
  variables <- Filter(function(it) !anyNA(plane(it)) && !it$prec %in% c("char", "string"), file$var)
  if (is.null(x) || is.null(y) || !length(variables)) {
    invalid("a raster needs the coordinates x and y, or lon and lat; ", path, " has ", toString(names(file$dim)))
  }
  # ncdf4 does not unpack an axis.
  unpacked <- function(axis) {
    about <- ncdf4::ncatt_get(file, axis$name)
    `[[<-`(axis, "vals", as.double(axis$vals) * c(about[["scale_factor"]], 1)[1] + c(about[["add_offset"]], 0)[1])
  }
  x <- unpacked(x)
  y <- unpacked(y)
  edges <- function(axis) {
    centres <- sort(axis$vals)
    side <- diff(range(centres)) / (axis$len - 1)
    # They may have been rounded to single precision, or to a few decimals.
    rounding <- 2^-22 * max(abs(centres))
    decimals <- Find(function(digits) isTRUE(all(abs(round(centres, digits) - centres) <= rounding)), 0:3)
    slack <- min(side / 100, max(side / 1000, rounding, 1.5 * 10^-as.double(decimals), AXIS_SLACK))
    if (!isTRUE(all(abs(centres - seq(centres[1], by = side, length.out = axis$len)) < slack))) {
      invalid("the cells of ", path, " are not evenly spaced; give them as a table")
    }
    range(centres) + c(-0.5, 0.5) * side
  }
  extent <- c(edges(x), edges(y))
  layers <- do.call(cbind, lapply(unname(variables), function(variable) {
    cells <- aperm(array(read_cells(file, variable), variable$varsize), union(plane(variable), seq_len(variable$ndims)))
    cells <- matrix(array(cells, c(x$len, y$len, length(cells) / x$len / y$len))[order(x$vals), order(-y$vals), ], x$len * y$len)
    `colnames<-`(cells, if (ncol(cells) == 1) variable$name else paste0(variable$name, "_", seq_len(ncol(cells))))
  }))
  crs <- netcdf_system(path, file, variables, x, y)
  raster <- terra::rast(terra::ext(extent), ncols = x$len, nrows = y$len, nlyrs = ncol(layers), crs = c(crs))
  raster <- stats::setNames(terra::setValues(raster, layers), colnames(layers))
  attr(raster, "lost_system") <- attr(crs, "lost")
  attr(raster, "axis_extent") <- extent
  attr(raster, "axis_sides") <- terra::res(raster)
  `attr<-`(raster, "axis_metres", attr(crs, "metres"))
}

# What NetCDF leaves in a cell that was never written, by its type as ncdf4 spells that.
UNWRITTEN <- c(
  short = -32767, `unsigned short` = 65535, int = -2147483647, `unsigned int` = 4294967295,
  `8 byte int` = -2^63, `unsinged 8 byte int` = 2^64, float = 15 * 2^119, double = 15 * 2^119
)

# In their true units, and NA where they are empty.
read_cells <- function(file, variable, stored = as.double(ncdf4::ncvar_get(file, variable, raw_datavals = TRUE))) {
  # ncdf4 gives whole numbers of 64 bits as doubles, and only prints that it did.
  said <- utils::capture.output(about <- ncdf4::ncatt_get(file, variable))
  marks <- as.double(c(about[["missing_value"]], c(about[["_FillValue"]], UNWRITTEN[variable$prec])[1]))
  if (variable$prec == "float") marks <- in_single(marks)
  stored[stored %in% marks] <- NA
  is_unsigned <- identical(tolower(about[["_Unsigned"]]), "true") && variable$prec %in% c("byte", "short", "int")
  unsigned <- function(numbers) if (is_unsigned) numbers %% c(byte = 2^8, short = 2^16, int = 2^32)[[variable$prec]] else numbers
  stored <- unsigned(stored)
  packing <- c(c(about[["scale_factor"]], 1)[1], c(about[["add_offset"]], 0)[1])
  cells <- stored * packing[1] + packing[2]
  limits <- if (length(about[["valid_range"]]) == 2) as.list(about$valid_range) else list(about[["valid_min"]], about[["valid_max"]])
  for (side in which(vapply(limits, is.numeric, NA))) {
    limit <- limits[[side]]
    name <- if (length(about[["valid_range"]]) == 2) "valid_range" else c("valid_min", "valid_max")[side]
    is_whole <- is.integer(limit) || any(grepl(paste("attribute", name, "is an 8-byte"), said, fixed = TRUE))
    # Limits of another kind than the stored cells are in the true units.
    is_true <- !is_whole && variable$prec %in% c("byte", "unsigned byte", "short", "unsigned short", "int")
    compared <- if (is_true) cells else stored
    # Packing has moved a cell by up to half a step.
    slack <- max(1e-6 * abs(limit) * (!is_whole), if (is_true && any(packing != c(1, 0))) abs(packing[1]) / 2)
    bound <- if (is_whole && limit < 0) unsigned(limit) else limit
    cells[which(c(-1, 1)[side] * (compared - bound) > slack)] <- NA
  }
  cells
}

#' @rdname cholla_read
#' @export
cholla_raster <- function(prediction) {
  need("terra")
  if (inherits(prediction, "SpatRaster")) return(prediction)
  if (!inherits(prediction, "cholla_prediction")) invalid("give what predict() returned for a grid or a raster")
  table <- as.data.frame(prediction)
  variables <- names(table)[match("mean", names(table)):ncol(table)]
  table <- table[union(as_geometry(utils::head(setdiff(names(table), variables), 3)), seq_along(table))]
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
as_source <- function(data) {
  is_file <- is.character(data) && length(data) == 1
  if (is_file) data <- read_file(data)
  if (inherits(data, "sfc")) data <- sf::st_sf(geometry = data)
  source <- if (inherits(data, "SpatRaster")) {
    sites <- terra::xyFromCell(data, seq_len(terra::ncell(data)))
    refuse_unconverted(data, sites)
    unreadable <- function(error) invalid("the raster cannot be read: ", conditionMessage(error))
    frame <- if (terra::hasValues(data)) tryCatch(terra::values(as_its_files_mean(data), dataframe = TRUE), error = unreadable) else as.data.frame(sites)[0]
    list(frame = frame, sites = sites, crs = if (nzchar(terra::crs(data))) terra::crs(data))
  } else if (inherits(data, c("sf", "SpatVector"))) {
    need("sf")
    points <- sf::st_as_sf(data)
    if (!all(sf::st_is(points, "POINT"))) invalid("the geometry must be points; take st_centroid() if those will do")
    crs <- if (!is.na(sf::st_crs(points))) sf::st_crs(points)$wkt
    # A GeoPackage without a system has a placeholder, which may claim to be in degrees.
    if (any(grepl('^\\w+\\["undefined \\w* ?srs"', tolower(crs)))) crs <- NULL
    sites <- sf::st_coordinates(points)
    heights <- if ("Z" %in% colnames(sites)) unname(sites[, "Z"])
    list(frame = as.data.frame(sf::st_drop_geometry(points)), sites = sites[, 1:2, drop = FALSE], heights = heights, crs = crs)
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

# Giving a raster a system converts nothing. Cells that are still of the size, or in the place, that its file gave them are still in that file's unit.
# Degrees may be in that place by chance.
refuse_unconverted <- function(raster, sites) {
  metres <- attr(raster, "axis_metres")
  extent <- attr(raster, "axis_extent")
  if (!isTRUE(metres != 1) || is.null(extent) || !nzchar(terra::crs(raster))) return()
  is_unmoved <- all(findInterval(range(sites[, 1]), extent[1:2]) == 1, findInterval(range(sites[, 2]), extent[3:4]) == 1)
  is_unmoved <- is_unmoved && !is_in_degrees(terra::crs(raster)) || isTRUE(all.equal(terra::res(raster), attr(raster, "axis_sides")))
  if (is_unmoved && abs(metres / unit_of(terra::crs(raster)) - 1) > SAME_UNIT) {
    invalid("the raster's axes are in units of ", metres, " m, and its system is not; give it a system in that unit, or multiply its terra::ext() to fit")
  }
}

# The layers that have the longitudes and latitudes of a raster that has no system.
degrees_beside <- function(source) {
  if (!inherits(source$given, "SpatRaster") || !is.null(source[["crs"]])) return(NULL)
  pair <- Find(function(pair) all(pair %in% names(source$frame)), list(c("lon", "lat"), c("longitude", "latitude")))
  if (length(pair)) as.matrix(source$frame[pair])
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
  sites <- `colnames<-`(source[["sites"]], colnames(model$sites)[as_geometry(colnames(model$sites))[1:2]])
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
  points <- sf::st_sf(with_marks(columns, marks), geometry = sf::st_geometry(sf::st_as_sf(given)))
  if (inherits(given, "SpatVector")) terra::vect(points) else points
}
