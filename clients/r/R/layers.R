# Rasters in memory, which mean the numbers that they show. Their files can have a layer refused, and change no number.

#' @rdname cholla_read
#' @param raster A `SpatRaster`.
#' @export
cholla_as_is <- function(raster) {
  if (inherits(raster, "Raster")) raster <- as_known_class(raster)
  if (!inherits(raster, "SpatRaster")) invalid("cholla_as_is() takes a SpatRaster; open a file with cholla_read()")
  raster <- terra::deepcopy(raster)
  # In memory, it no longer names a file.
  if (terra::hasValues(raster)) reading(terra::set.values(raster))
  `attr<-`(`attr<-`(raster, "undecided", NULL), "axis_metres", NULL)
}

reading <- function(result) {
  tryCatch(result, error = function(error) invalid("the raster cannot be read: ", conditionMessage(error)))
}

grid_of <- function(raster) c(as.vector(terra::ext(raster)), dim(raster)[1:2])

raster_source <- function(raster) {
  crs <- if (nzchar(terra::crs(raster))) terra::crs(raster)
  # terra keeps the unit that a file gave the axes, whether or not they have been converted since.
  metres <- setdiff(attr(raster, "axis_metres"), 1)
  if (length(metres) && any(abs(metres / unit_of(crs) - 1) > SAME_UNIT)) {
    invalid(
      "the raster's file has its axes in units of ", metres, " m, and its system is in another; give it a system in ",
      "that unit. Or convert it, by terra::project() or by multiplying its terra::ext(), and then use cholla_as_is()"
    )
  }
  sites <- terra::xyFromCell(raster, seq_len(terra::ncell(raster)))
  # terra spaces the cells evenly, which a file's axes in single precision are not quite.
  axes <- attr(raster, "axes")
  if (identical(axes$grid, grid_of(raster))) sites[] <- as.matrix(expand.grid(axes[c("x", "y")]))
  if (!terra::hasValues(raster)) return(list(frame = as.data.frame(sites)[0], sites = sites, crs = crs))
  list(frame = reading(terra::values(raster, dataframe = TRUE)), sites = sites, crs = crs)
}

# Of the layers that are `used`. Their ranges are printed, since a nodata that has lost its mark shows in nothing else.
check_layers <- function(source, used) {
  if (!inherits(source$given, c("SpatRaster", "stars"))) return(invisible())
  used <- which(names(source$frame) %in% used)
  if (length(used) && inherits(source$given, "SpatRaster")) refuse_undecoded(source$given, used)
  for (name in names(Filter(is.numeric, source$frame[used]))) {
    cells <- as.double(source$frame[[name]])
    if (any(abs(cells / UNWRITTEN[["float"]] - 1) < 1e-6, na.rm = TRUE)) {
      invalid("the layer `", name, "` holds 9.96921e36, NetCDF's mark of an empty cell; make those cells NA")
    }
    ends <- suppressWarnings(range(cells, na.rm = TRUE))
    empty <- sprintf("%d of its %d cells are empty", sum(is.na(cells)), length(cells))
    message(sprintf("the layer `%s` runs from %g to %g; %s", name, ends[1], ends[2], empty))
  }
}

refuse_undecoded <- function(raster, used = seq_len(terra::nlyr(raster))) {
  # A layer may have been renamed, so only those that are known not to be in doubt are spared.
  doubts <- attr(raster, "undecided")
  for (name in setdiff(names(doubts), names(raster)[-used])) invalid(doubts[[name]])
  files <- terra::sources(raster, bands = TRUE)$source
  for (place in used[nzchar(files[used])]) {
    reason <- overlooked_by_terra(raster[[place]], trimws(terra::describe(files[place])))
    if (is.null(reason)) next
    invalid(
      "the layer `", names(raster)[place], "` is from a file with ", reason, ", which terra may misread; give the ",
      "file's path, or open it with cholla_read(). If the numbers are right as they are, use cholla_as_is()"
    )
  }
}

# `about` is GDAL's description of a file, here and below.
overlooked_by_terra <- function(layer, about) {
  if (has_mask(about)) return("a mask or an alpha band")
  if (has_signed_bytes(about)) return("signed bytes")
  if (any(startsWith(about, "Driver: netCDF"))) return(overlooked_in_netcdf(layer, about))
  if (is_south_up(about) && any(terra::window(layer))) "rows from south to north, under a window"
}

overlooked_in_netcdf <- function(layer, about) {
  if (any(grepl("^valid_(min|max|range)=", about))) return("a valid range")
  if (any(grepl("^Band 1 .*Type=Byte", about))) return("bytes that may be signed")
  types <- c(Int16 = "short", UInt16 = "unsigned short", Int32 = "int", UInt32 = "unsigned int")
  type <- types[sub(".*Type=(\\w+).*", "\\1", grep("^Band 1 ", about, value = TRUE))]
  marks <- c(stated_numbers(about, "missing_value"), c(stated_numbers(about, "_FillValue"), UNWRITTEN[type])[1])
  stored <- as_stored(layer, reading(terra::values(layer, mat = FALSE)))
  is_held <- function(mark) any(abs(stored - mark) <= 1e-6 * max(abs(mark), 1e-3), na.rm = TRUE)
  if (any(vapply(marks, is_held, NA))) "a further mark of empty cells"
}

has_mask <- function(about) any(startsWith(about, "Mask Flags: PER_DATASET"))

has_signed_bytes <- function(about) "PIXELTYPE=SIGNEDBYTE" %in% about && any(grepl("^Band 1 .*Type=Byte", about))

is_south_up <- function(about) any(grepl("^Pixel Size = .*,[0-9]", about))

stated_numbers <- function(about, key) {
  texts <- substring(unique(about[startsWith(about, paste0(key, "="))]), nchar(key) + 2)
  suppressWarnings(as.double(unlist(strsplit(gsub("[{}]", "", texts), ","))))
}

# The scale (1) or the offset (2) that terra has applied to each cell.
packing_of <- function(raster, part) rep(terra::scoff(raster)[, part], each = terra::ncell(raster))

as_stored <- function(raster, cells) (cells - packing_of(raster, 2)) / packing_of(raster, 1)
