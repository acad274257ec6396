# The cluster says which covariances exist, so a new one needs no change here.
describe_covariance <- function(cluster, name, transform = NULL, nuggets = 0, slopes = 0, scale = NULL) {
  if (!is.character(name) || !length(name) || anyNA(name)) invalid("give the covariance by name, as in \"matern\"")
  further <- c(transform = transform, nuggets = if (nuggets) nuggets, slopes = if (slopes) slopes)
  if (length(scale)) further["scale"] <- curl::curl_escape(paste(scale, collapse = "\n"))
  besides <- if (length(further)) paste0("?", paste0(names(further), "=", further, collapse = "&"))
  json <- request(cluster, "GET", paste0("/v1/covariances/", curl::curl_escape(paste(name, collapse = ",")), besides))
  list(name = json$name, names = vapply(json$parameters, `[[`, "", "name"), parameters = json$parameters, with_effects = json$with_effects)
}

# A matrix with a point in each row, and the covariance's parameters as its columns.
as_points <- function(parameters, covariance) {
  names <- covariance$names
  points <- if (is.null(dim(parameters))) t(unlist(parameters)) else as.matrix(parameters)
  if (identical(setdiff(names, colnames(points)), "shift")) points <- cbind(points, shift = 0)
  # A line search may overflow to Inf or NaN, which are merely outside the domain. NA comes from a mistake.
  if (ncol(points) != length(names) || !is.numeric(points) || any(is.na(points) & !is.nan(points))) {
    invalid("give ", length(names), " numbers: ", toString(names))
  }
  if (setequal(colnames(points), names)) return(points[, names, drop = FALSE])
  if (any(colnames(points) %in% names & colnames(points) != names)) {
    invalid("name all the parameters, or give them in order: ", toString(names))
  }
  `colnames<-`(points, names)
}

in_domain <- function(points, covariance) {
  within <- function(parameter) {
    values <- points[, parameter$name]
    clears <- function(limit, beyond) {
      if (is.null(limit)) TRUE else beyond(values, limit$value) | (limit$included & values == limit$value)
    }
    is.finite(values) & clears(parameter$lower, `>`) & clears(parameter$upper, `<`)
  }
  Reduce(`&`, lapply(covariance$parameters, within))
}

some_parameters <- function(given, covariance) {
  given <- unlist(given)
  if (!length(given)) return(NULL)
  if (is.null(names(given)) || !all(names(given) %in% covariance$names) || !all(is.finite(given))) {
    invalid("parameters must be finite, and named from among ", toString(covariance$names))
  }
  as.list(given)
}
