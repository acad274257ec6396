# Reads the files of rasters. Nothing else in this package applies a nodata, a mask, a scale or a valid range.

SAY_LIMITS <- 'say which with cholla_read(path, limits = "stored") or limits = "true"'
# An axis that has four decimals, or was worked out in single precision, is off by up to this much.
AXIS_SLACK <- 2e-4
# What NetCDF leaves in a cell that was never written, by its type as ncdf4 spells that.
UNWRITTEN <- c(
  short = -32767, `unsigned short` = 65535, int = -2147483647, `unsigned int` = 4294967295,
  `8 byte int` = -2^63, `unsinged 8 byte int` = 2^64, float = 15 * 2^119, double = 15 * 2^119
)
# GDAL's shorter `vrt://path?bands=mask` cannot hold a path with a question mark.
MASK_AS_BAND <- '<VRTDataset rasterXSize="%d" rasterYSize="%d"><GeoTransform>0, 1, 0, 0, 0, %d</GeoTransform>
  <VRTRasterBand dataType="Byte" band="1">
    <SimpleSource><SourceFilename>%s</SourceFilename><SourceBand>mask,1</SourceBand></SimpleSource>
  </VRTRasterBand>
</VRTDataset>'

# terra applies an image's nodata and scale. It overlooks its mask and the sign of its bytes.
read_image <- function(path, layers = NULL) {
  need("terra")
  raster <- reading(terra::rast(path))
  about <- trimws(terra::describe(path))
  if (!any(startsWith(about, "Origin ="))) {
    invalid(path, " is rotated or has no coordinates; warp it so that its rows run from west to east")
  }
  if (length(layers)) raster <- raster[[chosen_layers(names(raster), names(raster), layers)]]
  if (any(grepl("^Driver: (AAI|GRASSASCII)Grid", about))) {
    raster <- stats::setNames(terra::rast(raster, vals = ascii_cells(path, terra::ncell(raster))), names(raster))
  } else if (has_mask(about) || has_signed_bytes(about)) {
    cells <- reading(terra::values(raster, mat = FALSE))
    if (has_signed_bytes(about)) {
      stored <- (round(as_stored(raster, cells)) + 128) %% 256 - 128
      stored[stored %in% stated_numbers(about, "NoData Value")] <- NA
      cells <- stored * packing_of(raster, 1) + packing_of(raster, 2)
    }
    if (has_mask(about)) cells[is_under_mask(raster, path, about)] <- NA
    decoded <- terra::rast(raster, vals = cells)
    for (nth in which(terra::is.factor(raster))) {
      decoded <- terra::categories(decoded, nth, terra::cats(raster)[[nth]], active = terra::activeCat(raster, nth))
    }
    raster <- stats::setNames(decoded, names(raster))
  } else if (is_south_up(about)) {
    raster <- cholla_as_is(raster)
  }
  # If a file names no coordinate system and its coordinates are small, terra guesses that they are degrees.
  if (!any(startsWith(about, "Coordinate System is"))) terra::crs(raster) <- ""
  raster
}

# The cells of an ASCII grid. GDAL would round them to single precision, and take any word for 0.
ascii_cells <- function(path, count) {
  words <- chartr(",", ".", tolower(scan(path, "", quote = "", na.strings = character(), quiet = TRUE)))
  words <- unlist(strsplit(sub(":", ": ", words, fixed = TRUE), " ", fixed = TRUE))
  keys <- grep("^(ncols|nrows|[xy]ll\\w+|cellsize|d[xy]|nodata_value|\\w+:)$", words)
  numbers <- suppressWarnings(as.double(words))
  cells <- numbers[-c(keys, keys + 1)]
  others <- setdiff(words[-c(keys, keys + 1)][is.na(cells)], c("na", "n/a", "nan", "-nan", "null", "none", "*"))
  if (length(others) || length(cells) != count) {
    invalid(path, " needs a number or its NODATA_value in each cell, and has ", c(others, length(cells))[1])
  }
  mark <- numbers[which(words %in% c("nodata_value", "null:"))[1] + 1]
  scale <- prod(numbers[which(words == "multiplier:") + 1])
  # GDAL rounds the cells to single precision, but not the mark. That precision's end is written with any digits.
  is_empty <- cells == mark | abs(cells / mark - 1) <= 2^-23 | abs(cells) > 1e38 & abs(mark) > 1e38
  replace(cells, which(is_empty), NA) * scale
}

# The variables that CF's attributes call the longitudes and latitudes of the cells along some `axes`, if it has both.
marked_degrees <- function(file, axes) {
  find <- function(standard, unit) {
    is_marked <- function(it) {
      is_named <- identical(ncdf4::ncatt_get(file, it, "standard_name")$value, standard)
      is_flat <- all(vapply(it$dim, function(dim) dim$name %in% axes || dim$len == 1, NA))
      prod(it$varsize) > 1 && is_flat && (is_named || grepl(unit, tolower(it$units)))
    }
    Find(is_marked, file$var)$name
  }
  pair <- c(find("longitude", "^degrees?_?e(ast)?$"), find("latitude", "^degrees?_?n(orth)?$"))
  if (length(pair) == 2) pair
}

# Notes which layers those are. One that varies along only one axis is added, with a number for each cell.
with_degrees <- function(raster, file, x, y) {
  pair <- marked_degrees(file, c(x$name, y$name))
  for (variable in Filter(function(it) it$ndims == 1, file$var[pair])) {
    line <- as.double(ncdf4::ncvar_get(file, variable))
    is_along_x <- variable$dim[[1]]$name == x$name
    cells <- if (is_along_x) rep(line[order(x$vals)], y$len) else rep(line[order(-y$vals)], each = x$len)
    raster <- c(raster, terra::rast(raster, nlyrs = 1, names = variable$name, vals = cells))
  }
  `attr<-`(raster, "degrees", if (length(pair)) list(pair))
}

is_under_mask <- function(raster, path, about) {
  described <- tempfile(fileext = ".vrt")
  on.exit(unlink(described))
  escaped <- gsub("<", "&lt;", gsub("&", "&amp;", normalizePath(path)))
  writeLines(sprintf(MASK_AS_BAND, ncol(raster), nrow(raster), if (is_south_up(about)) 1L else -1L, escaped), described)
  terra::values(terra::rast(described), mat = FALSE) == 0
}

# The places of the layers that are `wanted`, by their own names or by those of their variables.
chosen_layers <- function(names, variables, wanted) {
  for (name in setdiff(wanted, c(names, variables))) {
    invalid("there is no layer `", name, "`; the layers are ", toString(names, width = 300))
  }
  which(is.null(wanted) | names %in% wanted | variables %in% wanted)
}

# terra guesses which way the axes of a NetCDF file run, and may mirror it. So cells are placed by their coordinates.
read_netcdf <- function(path, layers = NULL, limits = NULL) {
  for (package in c("terra", "ncdf4")) need(package)
  file <- reading(ncdf4::nc_open(path))
  on.exit(ncdf4::nc_close(file))
  x <- netcdf_axis(file, c("x", "lon", "longitude", "easting", "projection_x_coordinate"), "degrees_east")
  y <- netcdf_axis(file, c("y", "lat", "latitude", "northing", "projection_y_coordinate"), "degrees_north")
  plane <- function(variable) match(c(x$name, y$name), vapply(variable$dim, `[[`, "", "name"))
  variables <- Filter(function(it) !anyNA(plane(it)) && !it$prec %in% c("char", "string"), file$var)
  if (is.null(x) || is.null(y) || !length(variables)) {
    invalid("a raster needs the coordinates x and y, or lon and lat; ", path, " has ", toString(names(file$dim)))
  }
  extent <- c(axis_edges(x, path), axis_edges(y, path))
  # Each time or level of a variable is a layer.
  counts <- vapply(variables, function(it) prod(it$varsize[-plane(it)]), 0)
  sheets <- data.frame(variable = rep(names(variables), counts), nth = sequence(counts))
  sheets$name <- ifelse(rep(counts, counts) == 1, sheets$variable, paste0(sheets$variable, "_", sheets$nth))
  sheets <- sheets[chosen_layers(sheets$name, sheets$variable, layers), ]
  parts <- lapply(unname(split(sheets, factor(sheets$variable, unique(sheets$variable)))), function(some) {
    variable <- variables[[some$variable[1]]]
    read <- function(nth) stored_sheet(file, variable, plane(variable), nth)[order(x$vals), order(-y$vals)]
    decoded <- decoded_cells(vapply(some$nth, read, numeric(x$len * y$len)), file, variable, limits)
    doubts <- stats::setNames(paste0("the layer `", some$name, "` ", decoded$doubt), some$name)
    list(cells = decoded$cells, doubts = if (length(decoded$doubt)) doubts)
  })
  crs <- netcdf_system(path, file, variables, x, y)
  raster <- terra::rast(terra::ext(extent), ncols = x$len, nrows = y$len, nlyrs = nrow(sheets), crs = c(crs))
  raster <- stats::setNames(terra::setValues(raster, do.call(cbind, lapply(parts, `[[`, "cells"))), sheets$name)
  raster <- with_degrees(raster, file, x, y)
  attr(raster, "axes") <- list(x = sort(c(x$vals)), y = -sort(-c(y$vals)), grid = grid_of(raster))
  attr(raster, "lost_system") <- attr(crs, "lost")
  attr(raster, "undecided") <- unlist(lapply(parts, `[[`, "doubts"))
  `attr<-`(raster, "axis_metres", attr(crs, "metres"))
}

netcdf_axis <- function(file, names, units) {
  is_named <- function(it) any(tolower(c(it$name, ncdf4::ncatt_get(file, it$name, "standard_name")$value)) %in% names)
  axis <- Find(function(it) it$create_dimvar && (it$units == units || is_named(it)), file$dim)
  if (is.null(axis)) return(NULL)
  # ncdf4 does not unpack an axis.
  packing <- stated_packing(ncdf4::ncatt_get(file, axis$name))
  lines <- as.double(axis$vals) * packing[1] + packing[2]
  # A map of Europe may run from 335 to 45.
  is_longitude <- (axis$units == "degrees_east" | startsWith(tolower(axis$name), "lon")) & all(abs(lines) <= 360)
  `[[<-`(axis, "vals", if (isTRUE(is_longitude)) contiguous_longitudes(cbind(lines, 0)) else lines)
}

axis_edges <- function(axis, path) {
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

# One time or level, with a row for each x. `plane` has the places of x and y among the variable's dimensions.
stored_sheet <- function(file, variable, plane, nth) {
  ones <- rep(1, variable$ndims)
  start <- if (variable$ndims > 2) replace(ones, -plane, arrayInd(nth, variable$varsize[-plane])) else ones
  cells <- ncdf4::ncvar_get(file, variable, start, replace(ones, plane, variable$varsize[plane]), raw_datavals = TRUE)
  aperm(array(as.double(cells), variable$varsize[sort(plane)]), order(plane))
}

stated_packing <- function(about) as.double(c(c(about[["scale_factor"]], 1)[1], c(about[["add_offset"]], 0)[1]))

in_single <- function(numbers) readBin(writeBin(numbers, raw(), size = 4), "double", length(numbers), size = 4)

# A variable's true `cells`, with NA in the empty ones, and any `doubt` of them.
decoded_cells <- function(stored, file, variable, limits) {
  # ncdf4 prints a remark on each attribute of 64 bits.
  utils::capture.output(about <- ncdf4::ncatt_get(file, variable))
  utils::capture.output(whole <- ncdf4::ncatt_get(file, 0))
  is_float <- variable$prec %in% c("float", "double")
  marks <- function(about, otherwise = NULL) {
    marks <- suppressWarnings(as.double(c(about[["missing_value"]], c(about[["_FillValue"]], otherwise)[1])))
    if (variable$prec == "float") in_single(marks) else marks
  }
  empty <- c(marks(about, UNWRITTEN[variable$prec]), if (is_float) UNWRITTEN[["float"]])
  span <- if (identical(tolower(about[["_Unsigned"]]), "true")) c(byte = 2^8, short = 2^16, int = 2^32)[variable$prec]
  unsigned <- function(numbers) if (isTRUE(span > 0)) numbers %% unname(span) else numbers
  stored <- unsigned(stored)
  stored[stored %in% unsigned(empty)] <- NA
  packing <- stated_packing(about)
  is_packed <- any(packing != c(1, 0))
  range <- stated_limits(about, if (is_packed) described_by_gdal(file, variable))
  outside <- outside_by_unit(stored, range, packing, is_float, unsigned)
  beyond <- outside[[c(limits, "stored")[1]]]
  is_open <- is_packed & is.null(limits) & !setequal(beyond, outside$true)
  stored[beyond] <- NA
  # CF gives these no meaning. But rioxarray keeps the marks of an image's bands there, true or stale.
  strays <- c(whole, about[intersect(c("scales", "offsets"), names(about))])
  neutral <- c(scale_factor = 1, add_offset = 0, scales = 1, offsets = 0)[names(strays)]
  may_be_packed <- !is_packed && isTRUE(any(unlist(Map(`!=`, strays, neutral))))
  doubt <- if (is_open) {
    paste0("is packed, and its valid range may be in stored or in true units; ", SAY_LIMITS)
  } else if (may_be_packed || any(stats::na.omit(marks(whole)) %in% stored)) {
    paste(
      "may or may not have a nodata or a scale that its file states for several layers;",
      "open it with cholla_read(), apply those yourself if they hold, and use cholla_as_is()"
    )
  }
  list(cells = stored * packing[1] + packing[2], doubt = doubt)
}

# A layer has at most so many different flags beyond its valid range, such as for water and for cloud.
MOST_FLAGS <- 16

# `outside_range` for each unit. If most cells are beyond the limits as stored ones, and none as true ones, then the
# limits' type may mislead.
outside_by_unit <- function(stored, range, ...) {
  beyond <- outside_range(stored, range, ..., "stored")
  are_flags <- 2 * length(beyond) <= sum(!is.na(stored)) || length(unique(stored[beyond])) <= MOST_FLAGS
  is_typed <- are_flags || length(outside_range(stored, lapply(range, replace, "is_alike", FALSE), ..., "true"))
  list(stored = beyond, true = if (is_typed) outside_range(stored, range, ..., "true"))
}

# The places of the cells beyond the valid range. A limit of the stored type is in stored units, as CF demands, and a
# float beside integers is in true ones. Any other is in the units that `otherwise` names.
outside_range <- function(stored, range, packing, is_float, unsigned, otherwise) {
  # Packing has moved a cell by up to half a step.
  rounding <- abs(packing[1]) / 2 * (!is_float & any(packing != c(1, 0)))
  unlist(lapply(range, function(limit) {
    is_true <- !limit$is_alike & (limit$is_float & !is_float | otherwise == "true")
    bound <- if (limit$is_alike && limit$value < 0) unsigned(limit$value) else limit$value
    compared <- if (is_true) stored * packing[1] + packing[2] else stored
    which(limit$side * (compared - bound) > max(1e-6 * abs(bound) * limit$is_float, rounding * is_true))
  }))
}

# Each with whether it `is_alike`: of the cells' own type. Only those of packed cells need to be `described`.
stated_limits <- function(about, described) {
  has_range <- length(about[["valid_range"]]) == 2
  limits <- Map(function(key, nth) {
    value <- about[[key]][if (has_range) nth else 1]
    type <- described$attributes[[key]]$datatype
    is_float <- is.double(value) & !any(grepl("Int", type))
    list(value = value, side = 2 * nth - 3, is_float = is_float, is_alike = identical(type, described$datatype))
  }, if (has_range) "valid_range" else c("valid_min", "valid_max"), 1:2)
  unname(Filter(function(limit) is.numeric(limit$value), limits))
}

# With the types of its attributes. ncdf4 tells neither a short from an int, nor a long from a double.
described_by_gdal <- function(file, variable) {
  need("sf")
  options <- c("-detailed", "-limit", "1", "-array", paste0("/", variable$name))
  described <- sf::gdal_utils("mdiminfo", path.expand(file$filename), options = options, quiet = TRUE)
  # GDAL writes these two, which JSON lacks.
  jsonlite::fromJSON(gsub("-?\\b(NaN|Infinity)\\b", "0", described), simplifyVector = FALSE)
}
