# The coordinate system of a NetCDF file's axes, as the CF conventions and common programs state it.

# The attributes that may state a system, the most trusted first. `grid_mapping_name` stands for CF's parameters, which are often incomplete.
STATEMENTS <- c("crs_wkt", "spatial_ref", "esri_pe_string", "epsg_code", "epsg", "proj4", "proj4text", "proj4string", "proj4_params", "grid_mapping_name")
NO_SYSTEM <- c("", "0", "none", "unknown")
METRES <- c(
  "m|met(er|re)s?" = 1, "km|kilomet(er|re)s?" = 1000, "cm|centimet(er|re)s?" = 0.01, "ft|(international)?f(oo|ee)t" = 0.3048,
  "us(survey)?(ft|foot|feet)|(ft|foot|feet)us" = 1200 / 3937, "mi|miles?" = 1609.344
)
RADIANS <- c("rad|radians?" = 1, "urad|microrad(ians?)?" = 1e-6)
# The two kinds of foot differ by less, and files seldom tell them apart.
SAME_UNIT <- 1e-5
# No projected coordinate is this many metres, even with a zone's number in front.
BEYOND_THE_EARTH <- 1e8
# Two statements of a system may put a place this many degrees apart for want of a datum, or of the Earth's shape.
SAME_PLACE <- 0.5

# Empty if the file does not say. Then its attribute `lost` names any variable that would say, but is missing or cannot be read, and `metres` is the axes' unit.
netcdf_system <- function(path, file, layers, x, y) {
  beside <- lapply(file$var[setdiff(names(file$var), names(layers))], function(it) ncdf4::ncatt_get(file, it))
  stated <- unlist(lapply(layers, function(it) ncdf4::ncatt_get(file, it)[["grid_mapping"]]))
  named <- unique(vapply(stated[!tolower(trimws(stated)) %in% NO_SYSTEM], mapping_of, "", x$name))
  having <- function(keys) names(Filter(function(about) any(keys %in% names(about)), beside))
  # Longitudes need no such variable, and a grid that was resampled to them may keep its former one.
  is_longitude <- startsWith(tolower(x$name), "lon") || grepl("^degrees?_?e", tolower(x$units))
  mappings <- intersect(named, if (is_longitude) having(STATEMENTS) else names(beside))
  # Not every program names the variable that describes the system.
  is_named <- length(mappings) > 0
  if (!is_named) mappings <- having(if (is_longitude) STATEMENTS[1:2] else STATEMENTS)
  # For a raster with no system, some programs keep a variable that has only the cells' places and a title.
  is_blank <- function(about) all(names(about) %in% c("GeoTransform", "long_name")) && all(about[["long_name"]] == "CRS definition")
  mappings <- Filter(function(name) !is_blank(beside[[name]]), mappings)
  stated_in <- function(about, name) system_of_axes(about, x, y, paste0("`", name, "` of ", path), is_longitude)
  crs <- unique(unlist(Map(stated_in, beside[mappings], mappings)))
  # Beside lengths, a system in degrees that no layer names for them is that of the cells' longitudes and latitudes.
  metres <- unit_size(x$units, METRES)
  if (!is_named && length(metres)) crs <- Filter(is_projected, crs)
  if (length(crs) > 1) invalid(path, " has several coordinate systems; keep the layers of one")
  if (length(crs)) return(crs)
  missing <- setdiff(named, names(beside))
  for (about in lapply(c(layers, 0), function(it) ncdf4::ncatt_get(file, it))) {
    for (key in intersect(c("crs", setdiff(STATEMENTS, "grid_mapping_name")), names(about))) {
      # Such an attribute may be a mere remark, which matters only where a system is needed.
      if (!is_longitude && is.null(read_system(list(crs_wkt = about[[key]]), 1))) {
        if (!all(tolower(trimws(about[[key]])) %in% NO_SYSTEM)) missing <- c(missing, key)
        next
      }
      crs <- stated_in(list(crs_wkt = about[[key]]), key)
      if (length(crs) && !(if (is_projected(crs)) is_longitude else length(metres))) return(crs)
    }
  }
  if (startsWith(tolower(y$name), "lat") || startsWith(y$units, "degree")) return("EPSG:4326")
  # GDAL calls any unit metres.
  is_stated <- length(metres) && identical(metres, unit_size(y$units, METRES)) && (metres != 1 || !length(having("GeoTransform")))
  # Axes that were converted by hand may still have their attributes.
  is_stated <- is_stated && metres * max(abs(c(mean(x$vals), mean(y$vals)))) <= BEYOND_THE_EARTH
  structure("", lost = Find(nzchar, missing), metres = if (is_stated) metres)
}

proj_words <- function(crs) strsplit(terra::crs(terra::rast(crs = crs), proj = TRUE), " ", fixed = TRUE)[[1]]

is_projected <- function(crs) !any(grepl("proj=(longlat|latlon)", proj_words(crs)))

system_metres <- function(crs) terra::linearUnits(terra::rast(crs = crs))

# Of CF's long form, `crs: x y wgs84: lat lon`. Empty if that names none for the axis.
mapping_of <- function(stated, axis) {
  parts <- strsplit(trimws(strsplit(gsub("(\\S+)\\s*:", "\n\\1 ", stated), "\n")[[1]]), "\\s+")
  c(Find(function(part) axis %in% part[-1], parts), if (grepl(":", stated, fixed = TRUE)) "" else trimws(stated))[1]
}

# What one variable's attributes state, in the unit of the axes.
system_of_axes <- function(about, x, y, where, is_longitude) {
  crs <- read_system(about, 1)
  # Longitudes need no system, unless their pole is rotated.
  if (is.null(crs) && is_longitude && !any(grepl("rotated|north_pole|ob_tran", tolower(c(names(about), unlist(about)))))) return(NULL)
  if (is.null(crs)) invalid("the coordinate system in ", where, " cannot be read; open the file with terra, and set terra::crs()")
  if (!is_projected(crs)) {
    if (length(unit_size(x$units, RADIANS))) invalid("the longitudes and latitudes beside ", where, " are in radians; convert them to degrees")
    return(crs)
  }
  height <- as.double(substring(grep("^\\+h=", proj_words(crs), value = TRUE), 4))
  size <- unique(c(axis_metres(x, height), axis_metres(y, height)))
  if (length(size) > 1) invalid("the raster's two axes have different units; give them the same")
  if (is_longitude && !length(size) && max(abs(x$vals)) <= 360 && max(abs(y$vals)) <= 90) {
    invalid("the raster's axes look like degrees, but ", where, " is projected; open the file with terra, and set terra::crs()")
  }
  metres <- c(size, system_metres(crs))[1]
  middle <- cbind(mean(x$vals), mean(y$vals)) * metres
  if (max(abs(middle)) > BEYOND_THE_EARTH) invalid("in the unit that its axes state, the raster is not on the Earth; correct their `units`")
  refuse_contradiction(about, metres, middle, where)
  if (!length(size) || abs(size / system_metres(crs) - 1) < SAME_UNIT) return(crs)
  if (size == 1) {
    # GDAL and terra call other units metres too. They are known by this attribute, which is in the system's own.
    if ("geotransform" %in% tolower(names(about))) return(crs)
    invalid("the raster's axes say that they are in metres, and its system has another unit; correct one of them")
  }
  in_unit(read_system(about, size), size)
}

# A code or a PROJ string must put the raster's `middle` about where CF's parameters do, if those have an origin.
refuse_contradiction <- function(about, metres, middle, where) {
  parameters <- about[!names(about) %in% setdiff(STATEMENTS, "grid_mapping_name")]
  has_origin <- any(grepl("origin|meridian$|from_pole", names(about)) & !grepl("prime", names(about)))
  if (any(STATEMENTS[1:2] %in% names(about)) || !has_origin || length(parameters) == length(about)) return(invisible())
  systems <- Filter(is_projected, c(read_system(about, metres), read_system(parameters, metres)))
  places <- lapply(systems, function(crs) suppressWarnings(terra::project(middle / system_metres(crs), crs, "EPSG:4326")))
  if (length(places) == 2 && !isTRUE(sum(abs(places[[1]] - places[[2]])) < SAME_PLACE) && !identical(places[[1]], places[[2]])) {
    invalid(where, " states two different coordinate systems; open the file with terra, and set terra::crs()")
  }
}

# A projected system, with axes in a unit of so many metres, if that is given.
in_unit <- function(crs, size) {
  if (!length(size) || abs(size / system_metres(crs) - 1) < SAME_UNIT) return(crs)
  # A PROJ string within the description overrules the rest of it.
  if (grepl("+proj=", crs, fixed = TRUE)) {
    unitless <- grep("^\\+(units|to_meter)=", proj_words(crs), value = TRUE, invert = TRUE)
    return(paste(c(unitless, if (size == 1000) "+units=km" else paste0("+to_meter=", exact(size))), collapse = " "))
  }
  # Otherwise such a string would lose the datum. So the first two axes get the unit, and the codes after them go, as they are of other systems.
  parts <- strsplit(crs, "AXIS[", fixed = TRUE)[[1]]
  unit <- sprintf('LENGTHUNIT["%s",%s]', if (size == 1000) "kilometre" else paste(size, "m"), exact(size))
  parts[-1] <- gsub(',\\s*ID\\[[^][]*\\]', "", parts[-1], perl = TRUE)
  parts[2:3] <- sub('LENGTHUNIT\\[[^][]*\\]', unit, parts[2:3], perl = TRUE)
  paste(parts, collapse = "AXIS[")
}

# The first statement that can be read, if any. Among CF's parameters a false origin is in the axes' unit, of so many `metres`.
read_system <- function(about, metres) {
  for (key in intersect(STATEMENTS, names(about))) {
    read <- function() if (key == "grid_mapping_name") system_of_parameters(about, metres) else sub("^([0-9]+)$", "EPSG:\\1", about[[key]])
    crs <- tryCatch(suppressWarnings(terra::crs(terra::rast(crs = read()))), error = function(...) "")
    # Beside a projection's parameters, a system in degrees is only the datum.
    may_be_datum <- !key %in% c(STATEMENTS[1:2], "grid_mapping_name") && any(about[["grid_mapping_name"]] != "latitude_longitude")
    if (nzchar(crs) && (!may_be_datum || is_projected(crs))) return(crs)
  }
  NULL
}

# GDAL reads them from a small file in metres, since what it makes of other units depends on its version.
system_of_parameters <- function(about, metres) {
  path <- tempfile(fileext = ".nc")
  on.exit(unlink(path))
  # terra would take small numbers for degrees.
  axes <- lapply(c("x", "y"), ncdf4::ncdim_def, "m", c(1e5, 2e5))
  file <- ncdf4::nc_create(path, list(ncdf4::ncvar_def("layer", "", axes), ncdf4::ncvar_def("crs", "", list())))
  for (axis in c("x", "y")) ncdf4::ncatt_put(file, axis, "standard_name", paste0("projection_", axis, "_coordinate"))
  ncdf4::ncatt_put(file, "layer", "grid_mapping", "crs")
  for (name in setdiff(names(about), c(setdiff(STATEMENTS, "grid_mapping_name"), "_FillValue"))) {
    value <- if (name %in% c("false_easting", "false_northing")) metres * as.double(about[[name]]) else about[[name]]
    ncdf4::ncatt_put(file, "crs", name, value, prec = if (is.character(value)) "text" else "double")
  }
  ncdf4::nc_close(file)
  terra::crs(terra::rast(path))
}

# The unit of a projected axis, if it has one. A geostationary satellite's angles become lengths by its `height`.
axis_metres <- function(axis, height) {
  if (tolower(trimws(axis$units)) %in% c("", "1", "none", "unknown")) return(NULL)
  if (length(size <- unit_size(axis$units, METRES))) return(size)
  angle <- unit_size(axis$units, RADIANS)
  # An axis that has been multiplied by that may still have its attributes.
  if (length(angle) && length(height)) return(if (angle * max(abs(axis$vals)) < 1) angle * height)
  invalid("the raster is projected, but its axis `", axis$name, "` is in `", axis$units, "`; give it in metres, with `units` of `m`")
}

# Of a unit such as `km` or `1000 m`.
unit_size <- function(units, sizes) {
  text <- gsub("[\\s_]|-(?!\\d)|(east|north)(ing)?$", "", tolower(units), perl = TRUE)
  parts <- regmatches(text, regexec("^(\\d+\\.?\\d*(?:e[+-]?\\d+)?)?\\*?(.*)$", text, perl = TRUE))[[1]]
  is_named <- vapply(sprintf("^(%s)$", names(sizes)), grepl, NA, parts[3])
  unname(sizes[is_named]) * if (nzchar(parts[2])) as.double(parts[2]) else 1
}
