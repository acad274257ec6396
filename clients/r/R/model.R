# A covariate under one of these names would be read as something else.
RESERVED <- c("lon", "lat", "x", "y", "z", "value", "intercept")

# Turns formulas and data into the cluster's columns, and keeps what is needed to do the same for new data.
new_model <- function(formula, data, coords, geographic, reml) {
  data <- as.data.frame(data)
  if (is.null(coords)) {
    coords <- if (all(c("lon", "lat") %in% names(data))) ~ lon + lat else ~ x + y
    if (!all(all.vars(coords) %in% names(data))) invalid("say where the sites are, as in coords = ~ east + north")
  }
  sites <- site_matrix(coords, data)
  geographic <- is_geographic(colnames(sites), geographic)
  frame <- do.call(stats::model.frame, list(formula, data, sites = sites, drop.unused.levels = TRUE))
  response <- stats::model.response(frame)
  if (!is.numeric(response) || NCOL(response) != 1) invalid("the formula needs one numeric response")
  terms <- attr(frame, "terms")
  design <- stats::model.matrix(terms, frame)
  model <- list(
    terms = terms, xlevels = stats::.getXlevels(terms, frame), contrasts = attr(design, "contrasts"),
    coords = coords, geographic = geographic, sites = frame[["(sites)"]], labels = colnames(design),
    na.action = attr(frame, "na.action")
  )
  model$columns <- c(cluster_columns(model, model$sites, design), list(value = as.vector(response - offset_of(frame))))
  if (ncol(design)) {
    covariates <- setdiff(names(model$columns)[-seq_len(ncol(sites))], "value")
    model$mean <- list(intercept = attr(terms, "intercept") == 1, covariates = I(covariates), reml = reml)
  }
  model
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

cluster_columns <- function(model, sites, design) {
  covariates <- design[, attr(design, "assign") != 0, drop = FALSE]
  labels <- trimws(colnames(covariates))
  axes <- if (model$geographic) c("lon", "lat") else c("x", "y", "z")[seq_len(ncol(sites))]
  columns <- cbind(sites, covariates)
  labels <- c(axes, ifelse(tolower(labels) %in% RESERVED, paste0("(", labels, ")"), labels))
  stats::setNames(lapply(seq_along(labels), function(column) unname(columns[, column])), make.unique(labels))
}

upload <- function(cluster, model) {
  header <- paste0('"', gsub('"', '""', names(model$columns), fixed = TRUE), '"', collapse = ",")
  rows <- do.call(paste, c(lapply(unname(model$columns), exact), sep = ","))
  csv <- enc2utf8(paste0(c(header, rows), "\n", collapse = ""))
  request(cluster, "POST", "/v1/datasets", charToRaw(csv))$id
}
