# Asks what options.json says, about data.csv and new.csv in the working directory, and prints the answer as JSON.
library(cholla)

o <- jsonlite::read_json("options.json", simplifyVector = TRUE)
set.seed(o$seed)

users_table <- function(path) {
  table <- read.csv(path, check.names = FALSE)
  for (name in o$factors) table[[name]] <- factor(table[[name]])
  if (o$has_dates) table[[o$time]] <- as.Date(table[[o$time]], origin = "1970-01-01")
  table
}

quoted <- function(names) sprintf("`%s`", unlist(names))
one_sided <- function(names, suffix = "") if (length(names)) reformulate(paste0(quoted(names), suffix))

data <- users_table("data.csv")
model <- list(
  reformulate(c(if (o$intercept) "1" else "0", quoted(c(o$covariates, o$factors))), as.name(o$value)), data,
  coords = if (o$states_axes || length(o$coordinates) == 3) one_sided(o$coordinates), geographic = if (o$states_axes) o$geographic,
  time = one_sided(o$time), noise = one_sided(o[["noise"]], if (o$noise_is_sd) "^2" else ""), replicate = one_sided(o$replicate),
  nugget_by = one_sided(o$nugget_by), slopes = one_sided(o$slopes), knots = o$knots, scale = one_sided(o$scale),
  effects = o$effects, covariance = o$covariance, transform = o$transform, reml = o$reml, method = o$method, precision = o$precision, product = o$product
)

# R predicts and validates only from a fit, so that fit holds every parameter fixed.
given <- function() {
  fit <- do.call(cholla, c(model, list(fixed = unlist(o$parameters))))
  if (o$by_saved_fit) unserialize(serialize(fit, NULL)) else fit
}

verbs <- list(
  evaluate = function() {
    found <- do.call(cholla_likelihood, model)(unlist(o$parameters), strict = TRUE, gradient = o$gradient)
    c(list(loglik = c(found), loglik_bound = 1e-8 * abs(c(found))), if (o$gradient) list(gradient = as.list(attr(found, "gradient")[1, ])))
  },
  predict = function() {
    new <- users_table("new.csv")
    found <- predict(given(), new, if (length(o$nugget_by)) "confidence" else "prediction", o$level, nsim = o$draws, limit = o$limit, precision = o$precision)
    bounds <- attr(found, "error_bound")
    answer <- list(mean = I(found$mean), variance = I(found$variance), mean_bound = bounds[["mean"]], variance_bound = bounds[["variance"]])
    answer <- c(answer, list(upper = I(found$upr), exceedance = I(found$exceedance)))
    if (!o$draws) return(answer)
    writeBin(unlist(found[paste0("draw", seq_len(o$draws))], use.names = FALSE), "draws.bin")
    regions <- cholla_regions(found, new$region, new$weight)
    c(answer, list(region_means = regions$mean, region_errors = regions$standard_error))
  },
  validate = function() {
    groups <- if (length(o$group)) data[[o$group]][!is.na(data[[o$value]])]
    found <- cholla_validate(given(), o$folds, groups, o$blocks)
    rows <- as.list(found$rows)[intersect(c("mean", "variance", "fold"), names(found$rows))]
    c(rows, as.list(found$scores[c("rmse", "mean_squared_z")]), list(columns = names(found$rows), set_aside = sum(found$rows[["set_aside"]])))
  },
  fit = function() {
    found <- do.call(cholla, c(model, list(fixed = unlist(o$fixed), test = unlist(o$test))))
    answer <- list(parameters = as.list(found$parameters), loglik = found$loglik, converged = found$converged)
    test <- found[["test"]]
    if (is.null(test)) return(answer)
    c(answer, list(statistic = test$statistic, conservative = grepl("upper bound", test$method), p_value = test$p.value, null_parameters = as.list(test$estimate)))
  }
)

warned <- character()
answer <- withCallingHandlers(verbs[[o$verb]](), warning = function(it) warned <<- c(warned, conditionMessage(it)))
cat(jsonlite::toJSON(c(answer, list(warnings = I(warned))), auto_unbox = TRUE, digits = I(17), na = "null", null = "null"))
