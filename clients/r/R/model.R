# A covariate under one of these names would be read as something else.
RESERVED <- c("lon", "lat", "x", "y", "z", "value", "intercept")

# Turns formulas and data into the cluster's columns, and keeps what is needed to do the same for new data.
new_model <- function(formula, data, coords, geographic, reml, crs, marks, centre = NULL) {
  located <- locate(as_source(data), coords, geographic, crs)
  sites <- located$sites
  marked <- read_marks(marks, located$data)
  replicates <- unique(stats::na.omit(as_labels(marked[["replicate"]])))
  dated <- has_dates(marked)
  marked <- mark_matrix(marked, replicates)
  frame <- do.call(stats::model.frame, list(formula, located$data, sites = sites, marks = marked, drop.unused.levels = TRUE))
  count_gaps(length(attr(frame, "na.action")), nrow(sites), "dropped")
  if (!nrow(frame)) invalid("no row is complete")
  response <- stats::model.response(frame)
  if (!is.numeric(response) || NCOL(response) != 1) invalid("the formula needs one numeric response")
  terms <- attr(frame, "terms")
  design <- stats::model.matrix(terms, frame)
  model <- list(
    terms = terms, xlevels = stats::.getXlevels(terms, frame), contrasts = attr(design, "contrasts"),
    coords = located$coords, geographic = located$geographic, crs = located[["crs"]], added = located$added,
    sites = frame[["(sites)"]], labels = colnames(design), na.action = attr(frame, "na.action"), frame = frame,
    marks = marks, replicates = replicates, dated = dated, centre = if (!is.null(centre)) as.double(centre)
  )
  evaluated_again <- c(list(stats::delete.response(terms), stats::terms(located$coords, data = located$data)), marks[names(marks) != "noise"])
  model$tied <- unlist(lapply(evaluated_again, tied_variables, located$data), use.names = FALSE)
  values <- list(value = as.vector(response - offset_of(frame)))
  model$columns <- c(cluster_columns(model, model$sites, frame[["(marks)"]], design), values)
  if (ncol(design)) {
    covariates <- setdiff(names(model$columns)[-seq_len(ncol(sites) + length(marks))], "value")
    model$mean <- list(intercept = attr(terms, "intercept") == 1, covariates = I(covariates), reml = reml)
  }
  model
}

# The variables of a formula whose value in one row depends on the other rows, as that of `I(x - mean(x))` does. They
# would mean something else at new sites. That shows when they are evaluated on a few rows of the data.
tied_variables <- function(formula, data) {
  # Of a mark there is one expression, which need not be valid as the terms of a model.
  variables <- list(formula[[2]])
  if (inherits(formula, "terms")) {
    variables <- as.list(attr(formula, if (is.null(attr(formula, "predvars"))) "variables" else "predvars"))[-1]
  }
  rows_of <- function(column, rows) if (length(dim(column)) == 2) column[rows, , drop = FALSE] else column[rows]
  plain <- function(column) if (is.factor(column)) as.character(column) else as.vector(unclass(column))
  is_tied <- function(variable) {
    evaluate <- function(expression, columns) suppressWarnings(eval(expression, columns, environment(formula)))
    inputs <- lapply(stats::setNames(nm = all.vars(variable)), function(name) tryCatch(evaluate(as.name(name), data), error = function(...) NULL))
    inputs <- Filter(function(input) NROW(input) == nrow(data), inputs)
    whole <- evaluate(variable, inputs)
    differs <- function(rows) {
      # What fails on a few rows cannot be judged here, and will say so itself if it fails at new sites.
      part <- tryCatch(evaluate(variable, lapply(inputs, rows_of, rows)), error = function(...) NULL)
      NROW(part) == length(rows) && !isTRUE(all.equal(plain(part), plain(rows_of(whole, rows)), tolerance = 1e-10))
    }
    differs(utils::head(seq_len(nrow(data)), 2)) || differs(utils::tail(seq_len(nrow(data)), 2))
  }
  vapply(Filter(is_tied, Filter(is.call, variables)), deparse1, "")
}

# Finds the sites and their coordinate system. A geometry's coordinates are `added` to the data, for a trend in them.
locate <- function(source, coords, geographic, crs) {
  data <- source$frame
  is_geometry <- is.null(coords) && !is.null(source[["sites"]])
  if (is_geometry && !is.null(source[["crs"]])) {
    if (!is.null(crs)) invalid("the data has a coordinate system already; drop `crs`, or reproject the data")
    crs <- source$crs
  }
  if (!is.null(crs)) {
    if (isTRUE(geographic != is_in_degrees(crs))) invalid("`geographic` contradicts the coordinate system")
    geographic <- is_in_degrees(crs)
    crs <- as_crs(crs)$wkt
  }
  if (is.null(coords)) {
    in_degrees <- if (is_geometry) isTRUE(geographic) else all(c("lon", "lat") %in% names(data))
    coords <- stats::reformulate(if (in_degrees) c("lon", "lat") else c("x", "y"), env = baseenv())
    if (!is_geometry && !all(all.vars(coords) %in% names(data))) {
      invalid("say which of ", toString(names(data)), " hold the sites, as in coords = ~ east + north")
    }
  }
  sites <- if (is_geometry) `colnames<-`(source$sites, all.vars(coords)) else site_matrix(coords, data)
  added <- if (is_geometry) setdiff(colnames(sites), names(data)) else character()
  for (name in added) data[[name]] <- sites[, name]
  geographic <- is_geographic(colnames(sites), geographic)
  if (geographic && is.null(crs)) crs <- "EPSG:4326"
  list(data = data, sites = sites, coords = coords, geographic = geographic, crs = crs, added = added)
}

count_gaps <- function(gaps, rows, fate) {
  if (gaps) message(sprintf("%d of %d rows are %s, for missing values", gaps, rows, fate))
}

# Of distances, and so of the range.
distance_unit <- function(model) {
  if (model$geographic) return("km")
  if (is.null(model[["crs"]]) || !requireNamespace("sf", quietly = TRUE)) return(paste("units of", toString(colnames(model$sites))))
  sub("^metre$", "m", as_crs(model$crs)$units_gdal)
}

site_matrix <- function(coords, data) {
  sites <- stats::model.frame(coords, data, na.action = stats::na.pass)
  if (!all(vapply(sites, is.numeric, NA))) invalid("the coordinates must be numeric")
  as.matrix(sites)
}

is_geographic <- function(names, geographic) {
  if (is.null(geographic)) {
    latitude <- tolower(names) %in% c("lat", "latitude")
    geographic <- identical(latitude, c(FALSE, TRUE))
    if (!geographic && any(latitude)) invalid("give longitude before latitude, and say geographic = TRUE or FALSE")
  }
  if (!length(names) %in% if (geographic) 2 else 2:3) {
    invalid("sites need a longitude and a latitude, or two or three Euclidean coordinates")
  }
  geographic
}

offset_of <- function(frame) {
  offset <- stats::model.offset(frame)
  if (is.null(offset)) numeric(nrow(frame)) else offset
}

cluster_columns <- function(model, sites, marked, design) {
  covariates <- design[, attr(design, "assign") != 0, drop = FALSE]
  labels <- trimws(colnames(covariates))
  axes <- if (model$geographic) c("lon", "lat") else c("x", "y", "z")[seq_len(ncol(sites))]
  columns <- cbind(sites, marked, covariates)
  labels <- c(axes, colnames(marked), ifelse(tolower(labels) %in% c(RESERVED, colnames(marked)), paste0("(", labels, ")"), labels))
  stats::setNames(lapply(seq_along(labels), function(column) unname(columns[, column])), make.unique(labels))
}

as_csv <- function(model) {
  header <- paste0('"', gsub('"', '""', names(model$columns), fixed = TRUE), '"', collapse = ",")
  rows <- do.call(paste, c(lapply(unname(model$columns), exact), sep = ","))
  charToRaw(enc2utf8(paste0(c(header, rows), "\n", collapse = "")))
}

upload <- function(cluster, model) request(cluster, "POST", "/v1/datasets", as_csv(model))$id
