#' Means, days over a limit and percentiles, reduced on the cluster
#'
#' A region is any set of new sites: the cells of a town, or the days of one cell. Unlike [cholla_regions()], this never
#' fetches the sites' own predictions and draws.
#'
#' @inheritParams cholla_validate
#' @param newdata The new sites, as for [predict.cholla()].
#' @param regions A label for each of them, or `NA`. For a raster it may be a raster of the same cells.
#' @param limit Adds `exceedance`, the chance that a region's mean is above this; and `sites_above` and `share_above`,
#'   the expected number of its sites that are, and their share of its weight.
#' @param percentile From 0 to 100. Adds `percentile`, the expectation of that weighted percentile of a region's values.
#' @param nsim How many joint draws the errors are from: by default 200, or as many as the sites allow. They follow
#'   [set.seed()].
#' @return A data frame with a row for each region, and the columns `mean`, `standard_error` and `sites`. A further
#'   figure has its standard error beside it, as in `sites_above_error`.
#' @export
cholla_predict_regions <- function(fit, newdata, regions, weights = 1, limit = NULL, percentile = NULL, nsim = NULL,
                                   scale = NULL, cluster = NULL, progress = interactive()) {
  model <- fit$spatial
  check_scale(scale_of(model$terms), scale, "a region's mean of it cannot be turned into the mean value")
  if (is.null(cluster)) cluster <- recall(fit$cluster)
  use_reader(cluster, as.list(model[["reading"]]))
  check_limit(limit)
  source <- new_source(model, newdata)
  new <- new_sites(model, source)
  if (any(new$offset != 0, na.rm = TRUE)) invalid("the cluster knows of no offset; use cholla_regions()")
  is_complete <- Reduce(`&`, lapply(new$columns, is.finite))
  count_gaps(sum(!is_complete), length(is_complete), "left out")
  members <- region_members(regions, weights, source$given, is_complete)
  columns <- c(new$columns, list("(region)" = as.double(members$regions), "(weight)" = as.double(members$weights)))
  options <- list(
    regions = list(column = "(region)", weights = "(weight)", percentile = percentile), limit = limit, draws = nsim,
    seed = sample.int(.Machine$integer.max, 1)
  )
  found <- krige_at_once(fit, model, lapply(columns, `[`, members$inside), options, cluster, progress)
  further <- found[setdiff(names(found), c("mean", "variance", "region"))]
  table <- data.frame(mean = found$mean, standard_error = sqrt(found$variance), further)
  with_warnings(`row.names<-`(table, names(members$totals)), warnings_of(fit, cluster))
}
