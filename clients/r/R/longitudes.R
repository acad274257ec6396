# Longitudes for grids and pictures, which need no cluster. The rules are those of the program's `longitudes.rs`.

# Longitudes keep their numbers unless others make a map narrower by this many degrees.
WORTH_TURNING <- 45

# The numbers of these meridians that are within half a turn of `middle`.
nearest_longitudes <- function(lons, middle) lons - 360 * round((lons - middle) / 360)

# The sites' longitudes, along the shortest arc that has them all: from 176 to 184 across the date line.
contiguous_longitudes <- function(sites) {
  own <- sites[which(is.finite(sites[, 1]) & abs(sites[, 2]) < 90), 1]
  if (!length(own)) return(sites[, 1])
  around <- sort(unique(own %% 360))
  gaps <- diff(c(max(around) - 360, around))
  width <- 360 - max(gaps)
  if (diff(range(own)) < width + WORTH_TURNING) return(sites[, 1])
  east <- nearest_longitudes(around[which.max(gaps)], 0) + width
  east <- east - 360 * (east > 360)
  pmin(pmax(nearest_longitudes(sites[, 1], east - width / 2), east - width), east)
}

# A box's edges. As in GeoJSON, one from 176 to -176 crosses the date line.
eastwards <- function(west, east) {
  if (west <= east) return(c(west, east))
  if (west - east <= 180 || west - east >= 360) {
    invalid("give the western edge first; across the date line, write the eastern one as over 180")
  }
  if (east > 0) c(west - 360, east) else c(west, east + 360)
}
