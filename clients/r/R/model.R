# A covariate under one of these names would be read as something else.
RESERVED <- c("lon", "lat", "x", "y", "z", "value", "intercept")
# A column repeats the points' Z if it is nowhere further from that than this share of its range.
SAME_HEIGHT <- 0.01
# A dataset is uploaded in parts of about this many numbers.
UPLOAD_CELLS <- 3e6
# An upload is given up once its missing parts have been sent so many times without growing fewer.
IDLE_ROUNDS <- 10

# Turns formulas and data into the cluster's columns, and keeps what is needed to do the same for new data.
# If these are later rows for a fit, then `fitted` is its model.
new_model <- function(formula, data, coords, geographic, reml, crs, marks, centre = NULL, cluster = NULL, reading = NULL, fitted = NULL, spread = NULL) {
  use_reader(cluster, reading)
  if (is.character(coords) && is.null(names(coords))) coords <- stats::reformulate(sprintf("`%s`", coords), env = baseenv())
  formula <- stats::as.formula(formula)
  # Later rows have the fit's scale, whose columns are read as its new sites' are.
  own_scale <- if (is.null(fitted)) spread
  uses_of <- function(data) c(uses_of_terms(without_subtracted(formula, data), data, "term"), uses_of_spread(own_scale), uses_of_marks(with_clock(marks, names(data))))
  source <- as_source(data, c(names_sought(c(formula, coords, marks, spread$terms)), if (is.character(coords)) coords), function(header) {
    sites <- if (is.null(coords)) usual_coords(names(header), formula, c(marks, spread$terms), TRUE) else if (is.call(coords)) coords else declared_coords(coords)
    foreseen(header, c(wanted_of_data(uses_of_terms(sites, header, "coordinate")), wanted_of_data(uses_of(header), typed_columns(uses_of(header), formula))))
  })
  check_layer_of_points(data, reading[["table"]])
  source$frame[intersect(names(fitted[["constants"]]), names(source$frame))] <- NULL
  marks <- with_clock(marks, names(source$frame))
  located <- locate(source, coords, geographic, crs, formula, c(marks, spread$terms))
  formula <- without_subtracted(formula, located$data, source[["geometry"]])
  uses <- uses_of(located$data)
  for (it in if (length(fitted)) c(formula, spread$terms, stats::terms(located$coords, data = located$data), marks)) {
    lapply(variables_in(it, located$data), refuse_outside_rows, list(data = located$data, env = environment(it)))
  }
  named <- c(names(uses), all.vars(spread$terms))
  check_layers(source, unique(named))
  refuse_unused_dimensions(source, c(named, all.vars(located$coords)))
  # A coordinate is a number in the formula too, even if it has leading zeros.
  for (name in intersect(located$added, named)) if (is.character(located$data[[name]])) located$data[[name]] <- unname(located$sites[, name])
  as_labelled <- function(data) with_dates_as_labels(data, uses, source$is_file, fitted[["learnt"]])
  as_spelt <- as_labelled(read_data(as_labelled(located$data), uses, typed = typed_columns(uses, formula)))
  read <- with_spelling_of(c(formula, own_scale$terms, marks), as_spelt, located$data)
  used <- read[intersect(names(uses), names(read))]
  formula <- with_meetings(formula)
  marks <- lapply(marks, with_meetings)
  if (length(own_scale)) spread$terms <- own_scale$terms <- with_meetings(spread$terms)
  given <- located$data
  located$data <- with_spelt_integers(read, given, c(formula, own_scale$terms, marks))
  for (it in c(formula, own_scale$terms, marks)) refuse_misread_columns(it, located$data)
  sites <- screened(located$sites, located$geographic, located$data[intersect(all.vars(formula[[2]]), names(located$data))])
  later <- if (length(fitted)) as_later_rows(fitted, formula, located$data, given)
  if (length(later)) {
    formula <- later$formula
    located$data <- later$data
  }
  stacked <- if (has_pollutants(formula)) stack_pollutants(formula, located$data, marks)
  if (length(stacked)) {
    formula <- stacked$formula
    marks <- stacked$marks
    located$data <- stacked$data
    sites <- `rownames<-`(sites[stacked$rows, , drop = FALSE], rownames(stacked$data))
  }
  marks <- lapply(marks, with_saved_units, located$data)
  marked <- read_marks(marks, located$data)
  with_kinds <- with_own_kinds(marks, located$data, read, as_spelt, given)
  if (!identical(with_kinds, located$data)) marked["nugget_by"] <- read_marks(marks["nugget_by"], with_kinds)
  replicates <- rising_labels(marked[["replicate"]])$labels
  dated <- has_dates(marked)
  zone <- zone_of(marked[["time"]])
  groups <- unique(stats::na.omit(as_labels(marked[["effects"]])))
  kinds <- nugget_levels(marked[["nugget_by"]])
  shown <- at_new_sites(marked[names(marked) != "effects"])
  marked <- mark_matrix(marked, replicates, groups)
  for (name in intersect(all.vars(spread$terms), all.vars(formula[[2]]))) invalid("`", name, "` is what the model explains, so it cannot be in `scale`; use local(KM)")
  scale_on <- if (is.null(fitted)) own_scale_frames(spread, located$data, used) else fitted_scale_frames(fitted, given, are_later = TRUE)
  frame <- refusing(frame_of_data(formula, located$data, sites = sites, marks = marked, spread = rows_with_scale(scale_on)), type_notes(used))
  count_gaps(length(attr(frame, "na.action")), nrow(sites), "dropped")
  if (!nrow(frame)) invalid("no row is complete", type_notes(used))
  of_scale <- if (!is.null(scale_on)) scale_on(frame[["(spread)"]])
  variables <- c(frame, of_scale)
  for (name in names(Filter(function(it) inherits(it, "integer64"), variables))) invalid("`", name, "` has 64-bit integers; make it a column of the data")
  for (nth in seq_along(variables)) refuse_infinite(variables[[nth]], names(variables)[nth], attr(frame, "na.action"), stacked$rows)
  response <- unname(stats::model.response(frame))
  if (is.logical(response)) invalid("the formula needs one numeric response; for the chance of being above a limit, model the value itself and give predict() a `limit`")
  if (!is.numeric(response) || NCOL(response) != 1) invalid("the formula needs one numeric response")
  terms <- attr(frame, "terms")
  for (name in if (is.null(fitted)) lone_factors(variables)) invalid("a factor needs 2 or more levels, and `", name, "` has 1; drop it")
  design <- refusing(design_of(terms, frame, stacked$pair))
  if (length(own_scale)) spread <- learn_spread(spread, of_scale)
  model <- list(
    terms = terms, xlevels = stats::.getXlevels(terms, frame), contrasts = attr(design, "contrasts"), zone = zone,
    coords = located$coords, geographic = located$geographic, crs = located[["crs"]], added = located$added, origin = located$origin,
    metres = located[["metres"]], sites = frame[["(sites)"]], labels = colnames(design), na.action = attr(frame, "na.action"), frame = frame,
    marks = marks, replicates = replicates, groups = groups, dated = dated, reading = reading, centre = if (!is.null(centre)) as.double(centre)
  )
  evaluated_again <- c(list(stats::delete.response(terms), stats::terms(located$coords, data = located$data)), at_new_sites(marks), if (length(own_scale)) spread$terms)
  model$spread <- spread
  model$fitted <- fitted
  model$meridian <- later$meridian
  columns <- with_outside(located$data, evaluated_again)
  model$tied <- unlist(lapply(evaluated_again, tied_variables, columns), use.names = FALSE)
  if (length(kinds)) {
    # A level may have lost all its rows to their gaps.
    numbers <- frame[["(marks)"]][, MARKS[["nugget_by"]]]
    model$nugget_levels <- kinds[sort(unique(numbers))]
    frame[["(marks)"]][, MARKS[["nugget_by"]]] <- match(numbers, sort(unique(numbers)))
  }
  model$shown_marks <- lapply(shown, function(mark) unname(mark[setdiff(seq_along(mark), model$na.action)]))
  model$pair <- stacked$pair
  model$stacked <- stacked$rows
  model$is_east_first <- located$is_east_first
  model$learnt <- learn_columns(columns, uses_at_new_sites(model))
  model$site_units <- learn_columns(Filter(function(it) inherits(it, c("units", "difftime")), as.list(located$data)), uses_of_terms(located$coords, located$data, "number"))
  model$constants <- constants_of(evaluated_again, columns)
  computed <- Filter(function(it) any(vapply(variables_of(it), is.call, NA)), c(evaluated_again[[1]], own_scale$terms))
  of_kinds <- if (is.call(marks[["nugget_by"]][[2]])) intersect(all.vars(marks$nugget_by), names(columns))
  of_sites <- if (length(tied_variables(evaluated_again[[2]], columns))) intersect(all.vars(located$coords), names(columns))
  model$learnt_of_kinds <- learn_columns(columns[of_kinds], uses_of_marks(marks))
  inputs <- columns[union(intersect(unlist(lapply(computed, all.vars)), names(model$learnt)), c(of_kinds, of_sites))]
  if (length(inputs)) model$inputs <- structure(inputs, row.names = c(NA, -nrow(sites)), class = "data.frame")
  values <- list(value = as.double(response) - as.double(offset_of(frame)))
  model$columns <- c(cluster_columns(model, model$sites, frame[["(marks)"]], design), values)
  if (ncol(design)) {
    covariates <- setdiff(names(model$columns)[-seq_len(ncol(sites) + length(marks))], "value")
    model$mean <- list(intercept = attr(terms, "intercept") == 1, covariates = I(covariates), reml = reml)
  }
  with_spread(model, spread, spread_matrix(spread, of_scale))
}

refuse_misread_columns <- function(formula, data) {
  refuse_lost_digits(formula, data, environment(formula))
  refuse_respelt_dates(formula, data, environment(formula))
  for (variable in variables_in(formula, data)) {
    refuse_grouping_bar(variable, data, environment(formula))
    refuse_codes_as_numbers(variable, data, environment(formula))
    refuse_dropped_limits(variable, data, environment(formula))
  }
}

# The names that some formulas can find only in the data.
names_sought <- function(formulas) {
  sought <- function(formula) Filter(function(name) name != "." && !is.vector(unclass(get0(name, environment(formula)))), all.vars(formula))
  unlist(lapply(Filter(is.call, formulas), sought), use.names = FALSE)
}

# The user's numbers for some of the rows that are left, once those that were `dropped` have gone.
# Two pollutants were `stacked` from the user's rows before that.
own_rows <- function(rows, dropped, stacked) {
  rows <- rows + findInterval(rows - 1, sort(dropped) - seq_along(dropped))
  if (is.null(stacked)) rows else stacked[rows]
}

# The user's row that each value is from.
users_rows <- function(model) own_rows(seq_along(model$columns$value), as.vector(model[["na.action"]]), model[["stacked"]])

refuse_infinite <- function(variable, name, dropped, stacked) {
  for (place in if (is.numeric(variable)) utils::head(which(is.infinite(variable)), 1)) {
    row <- own_rows((place - 1) %% NROW(variable) + 1, dropped, stacked)
    invalid(sprintf("row %.0f: `%s` is infinite, as the logarithm of 0 is; correct or remove such rows", row, name))
  }
}

# The cluster counts only the rows that were kept. Its refusal of a row gets the user's own.
naming_own_rows <- function(model, result) {
  withCallingHandlers(result, cholla_error = function(error) {
    message <- conditionMessage(error)
    found <- gregexpr("(?<=data row )[0-9]+|(?<=row )[0-9]+(?=: the value )", message, perl = TRUE)
    if (found[[1]][1] < 0) return()
    regmatches(message, found) <- list(sprintf("%.0f", users_rows(model)[as.double(regmatches(message, found)[[1]])]))
    refuse(error$code, message)
  })
}

# Integers are `read` as doubles, lest they overflow. But R spells the double 100000 as 1e+05, so those whose text matters,
# as in `substr(code, 1, 2)`, stay integers if nothing overflows by that.
with_spelt_integers <- function(read, given, formulas) {
  each <- unname(lapply(formulas, function(formula) Filter(is.call, variables_in(formula, read))))
  variables <- unlist(each)
  homes <- rep(lapply(formulas, environment), lengths(each))
  for (name in intersect(unlist(lapply(variables, all.vars)), names(read))) {
    numbers <- read[[name]]
    if (!is.double(numbers) || !is.null(attributes(numbers)) || !is.integer(given[[name]]) && !is.character(given[[name]])) next
    if (!is.integer(like(numbers, 0L)) || !any(grepl("e", unique(numbers), fixed = TRUE))) next
    narrow <- `[[<-`(read, name, value = like(numbers, 0L))
    is_using <- vapply(variables, function(variable) name %in% all.vars(variable), NA)
    evaluate <- function(data) refusing(suppressWarnings(Map(function(it, home) eval(it, data, home), variables[is_using], homes[is_using])))
    before <- evaluate(read)
    after <- evaluate(narrow)
    gaps <- function(values) sum(vapply(values, function(value) sum(is.na(value)), 0))
    if (!all(mapply(are_equal, before, after)) && gaps(after) <= gaps(before)) read <- narrow
  }
  read
}

# R's own complaints about a formula and its data are refusals like any other.
refusing <- function(result, notes = "") {
  tryCatch(
    withCallingHandlers(result, warning = refuse_factor_as_number),
    simpleError = function(error) invalid("the formula cannot be evaluated: ", conditionMessage(error), notes)
  )
}

# R only warns of `grade > 1` on a factor, and gives NA. Those rows would be dropped as if they had gaps.
refuse_factor_as_number <- function(warning) {
  call <- conditionCall(warning)
  if (!is_call_to(call, c("Ops.factor", "Ops.ordered"))) return()
  invalid(
    "the formula computes with a factor, in ", paste0("`", vapply(as.list(call)[-1], deparse1, "", nlines = 1), "`", collapse = " and "),
    " (", conditionMessage(warning), "); write as.numeric(as.character(...)) for its numbers, or give the column an order by ordered(..., levels)"
  )
}

# A model of later rows leaves the columns of the scale to its fit.
uses_at_new_sites <- function(model) {
  of_scale <- if (is.null(model[["fitted"]])) uses_of_spread(model[["spread"]])
  c(uses_of_terms(stats::delete.response(model$terms), NULL, "term"), of_scale, uses_of_marks(at_new_sites(model[["marks"]])))
}

# The data, with the variables that the formulas find elsewhere and that have a number for each row. New sites need their own.
with_outside <- function(data, formulas) {
  columns <- as.list(data)
  for (formula in formulas) for (name in setdiff(all.vars(formula), names(columns))) {
    found <- get0(name, environment(formula))
    if (is.atomic(found) && NROW(found) == nrow(data)) columns[[name]] <- found
  }
  columns
}

# What else the formulas find outside the data, as it is now. By the time of a prediction it may have changed.
constants_of <- function(formulas, columns) {
  constants <- list()
  for (formula in formulas) for (name in setdiff(all.vars(formula), c(names(columns), names(constants)))) {
    found <- get0(name, environment(formula))
    if (!is.function(found)) constants[[name]] <- found
  }
  constants
}

with_constants <- function(formula, constants) {
  environment(formula) <- list2env(as.list(constants), parent = environment(formula))
  formula
}

are_equal <- function(one, other) {
  plain <- function(column) if (is.factor(column)) as.character(column) else as.vector(unclass(column))
  isTRUE(all.equal(plain(one), plain(other), tolerance = 1e-10))
}

# Finds the sites and their coordinate system. Their `origin` is the data's "geometry", columns that were chosen "instead"
# of that, or else the "table". A geometry's coordinates are added to the data, for a trend in them, and `added` names
# every column that is a coordinate.
locate <- function(source, coords, geographic, crs, formula, marks) {
  is_east_first <- !is.null(coords) && !inherits(coords, "formula") && !is.null(names(coords))
  if (is_east_first) coords <- declared_coords(coords)
  # The user's own `z` counts as a column, so that the points' Z does not take its place.
  for (user in c(coords, formula, marks)) if (!is.null(source[["heights"]]) && "z" %in% setdiff(all.vars(user), names(source$frame))) {
    found <- get0("z", environment(user))
    if (is.atomic(found) && NROW(found) %in% c(if (is.null(coords)) 1, nrow(source$frame))) source$frame$z <- found
  }
  data <- source$frame
  if ("z" %in% setdiff(unlist(lapply(c(coords, formula, Filter(function(it) inherits(it, "terms"), marks)), all.vars)), names(data))) data$z <- source[["heights"]]
  origin <- if (is.null(source[["sites"]])) "table" else if (is.null(coords)) "geometry" else "instead"
  if (origin == "geometry" && !is.null(source[["crs"]])) {
    if (!is.null(crs)) invalid("the data has a coordinate system already; drop `crs`, or reproject the data")
    crs <- source$crs
  }
  if (origin != "geometry") {
    if (is.null(coords)) coords <- usual_coords(names(data), formula, marks, source$is_file)
    # New sites have other columns for a `.` to stand for.
    used <- if ("." %in% all.vars(coords)) labels(refusing(stats::terms(coords, data = data)))
    if (length(used)) {
      # This refuses a misspelt name that is only taken out, which `terms` lets pass.
      if (!all(all.vars(coords) %in% c(".", names(data)))) site_matrix(coords, data)
      coords <- stats::reformulate(used, env = environment(coords))
    }
    sites <- site_matrix(coords, data, of_new_sites = FALSE)
    if (origin == "instead" && ncol(sites) > 1 && are_alike(sites[, 1:2], source$sites)) {
      if (list(tolower(colnames(sites)[2:1])) %in% EAST_AND_NORTH) {
        invalid("the columns ", toString(colnames(sites)[1:2]), " hold the geometry's x and y, but are named otherwise; drop `coords`, or rename them")
      }
      origin <- "table"
      is_east_first <- TRUE
      if (is.null(crs) && !is.null(source[["crs"]]) && !isTRUE(geographic != is_in_degrees(source$crs))) crs <- source$crs
    }
  }
  if (!is.null(crs)) {
    if (isTRUE(geographic != is_in_degrees(crs))) invalid("`geographic` contradicts the coordinate system")
    geographic <- is_in_degrees(crs)
    if (geographic && tolower(as_crs(crs)$units_gdal) != "degree") {
      invalid(as_crs(crs)$Name, " is not in degrees; reproject the data to EPSG:4326")
    }
    crs <- as_crs(crs)$wkt
  }
  if (origin != "geometry") refuse_mixed_units(data, colnames(sites), crs)
  # Many programs call any unit metres, so that says less than the user's `crs` does.
  metres <- if (origin != "instead") stated_metres(source)
  if (!isTRUE(metres == 1)) refuse_other_unit(metres, unit_of(crs))
  if (origin == "geometry") {
    heights <- if (is_solid(source, geographic, crs, formula, marks)) source$heights
    coords <- stats::reformulate(if (isTRUE(geographic)) c("lon", "lat") else c("x", "y", if (length(heights)) "z"), env = baseenv())
    sites <- `colnames<-`(cbind(source$sites, heights), all.vars(coords))
    for (name in setdiff(colnames(sites), names(data))) data[[name]] <- sites[, name]
  }
  is_coordinate <- function(name) origin != "geometry" || is.numeric(data[[name]]) && are_alike(data[[name]], sites[, name])
  added <- Filter(is_coordinate, intersect(colnames(sites), names(data)))
  geographic <- ask_sites(NULL, geographic, names = colnames(sites))$geographic
  if (geographic && origin == "geometry" && !is.null(degrees_beside(source))) refuse_counts(source)
  if (geographic && is.null(crs)) crs <- "EPSG:4326"
  list(data = data, sites = sites, coords = coords, geographic = geographic, crs = crs, added = added, origin = origin, metres = if (is.null(crs)) metres,
       is_east_first = is_east_first)
}

# Columns that are lengths need one unit, and the system's. None is converted, since `x / 1000` keeps the unit of `x`.
refuse_mixed_units <- function(data, names, crs) {
  metres <- unlist(lapply(intersect(names, names(data)), function(name) metres_in(data[[name]])))
  if (length(metres) && any(abs(metres / c(projected_unit(crs), metres)[1] - 1) > SAME_UNIT)) {
    invalid(
      "the coordinates' units differ from each other, or from the coordinate system's; ",
      "convert them with units::set_units(), or use units::drop_units() if the numbers are right"
    )
  }
}

# Whether a column is the points' Z, but for rounding in either.
repeats_heights <- function(column, heights) {
  both <- cbind(as.double(column), heights)[is.finite(as.double(column) + heights), , drop = FALSE]
  if (!nrow(both) || max(abs(both[, 1] - both[, 2])) <= SAME_HEIGHT * diff(range(both[, 2]))) return(TRUE)
  is_rounded <- function(it) varies(it) && any(vapply(0:3, function(digits) all(abs(round(both, digits) - it) <= 1e-7 * abs(it)), NA))
  any(apply(both, 2, is_rounded))
}

# Whether the points' Z is a third coordinate. It is none if it is the same everywhere, or if it is the value.
is_solid <- function(source, geographic, crs, formula, marks) {
  if (!varies(source[["heights"]])) return(FALSE)
  data <- source$frame
  used <- intersect(unlist(lapply(c(stats::terms(formula, data = data), marks), all.vars)), names(data))
  alike <- Filter(function(name) is.numeric(data[[name]]) && repeats_heights(data[[name]], source$heights), used)
  if (length(formula) == 3 && any(all.vars(formula[[2]]) %in% c(alike, setdiff("z", names(data))))) return(FALSE)
  flat <- "drop it with sf::st_zm()"
  if (isTRUE(geographic)) invalid("the points have a Z, but sites in degrees have none; ", flat, ", or project the points to use it")
  if (!is.null(crs) && varies(axis_lengths(crs))) invalid("the points' Z has another unit than their x and y; ", flat, ", or convert it")
  for (name in c(alike, intersect("z", used))) {
    invalid("the points have a Z, and the model uses the column ", name, "; ", flat, ", or name three columns in `coords`")
  }
  TRUE
}

# `lon, lat` or `x, y`. A file's `z` is a coordinate as at the command line, unless it has another role.
usual_coords <- function(columns, formula, marks, is_file) {
  others <- c(unlist(lapply(c(formula, marks), all.vars)), if (!is_file) c("z", "Z"))
  names <- ask_sites(columns, FALSE, value = if (length(formula) == 3) all.vars(formula[[2]]), others = others)$names
  stats::as.formula(call("~", Reduce(function(sum, name) call("+", sum, name), lapply(names, as.name))), baseenv())
}

# In every row that has both.
are_alike <- function(columns, sites) all(abs(columns - sites) <= 1e-12 * abs(sites), na.rm = TRUE)

count_gaps <- function(gaps, rows, fate) {
  if (gaps) message(sprintf("%d of %d rows are %s, for missing values", gaps, rows, fate))
}

# Of distances, and so of the range.
distance_unit <- function(model) {
  if (model$geographic) return("km")
  if (is.null(model[["crs"]]) || !requireNamespace("sf", quietly = TRUE)) return(paste("units of", toString(colnames(model$sites))))
  sub("^metre$", "m", as_crs(model$crs)$units_gdal)
}

site_matrix <- function(coords, data, of_new_sites = TRUE) {
  data <- read_data(data, uses_of_terms(coords, data, "coordinate"), of_new_sites = of_new_sites)
  sites <- refusing(stats::model.frame(coords, data, na.action = stats::na.pass))
  # The frame also has what the formula takes out, as `~ . - value` does.
  if (length(used <- attr(attr(sites, "terms"), "factors"))) sites <- sites[rowSums(used) > 0]
  if (!all(vapply(sites, is.numeric, NA))) invalid("the coordinates must be numeric")
  # Names that merely count a map's rows would cost as much as reading its numbers.
  as.matrix(sites, rownames.force = if (of_new_sites && .row_names_info(data) < 0) FALSE else NA)
}

# The data's sites, unless they are off the globe or some are at 0,0 for want of a place. Those may be declared gaps.
# The `values` help to tell a row of totals.
screened <- function(sites, geographic, values) {
  values <- Filter(function(it) is.numeric(it) && is.null(dim(it)), values)
  names <- make.unique(c(colnames(sites), names(values)))
  axes <- seq_len(ncol(sites))
  columns <- list2DF(stats::setNames(c(as.data.frame(unname(sites)), lapply(values, as.double)), names))
  uses <- stats::setNames(rep(c("coordinate", "operand"), c(ncol(sites), length(values))), names)
  read <- read_data(columns, uses, sites = list(names = I(as_utf8(names[axes])), geographic = geographic))
  replace(sites, is.na(read[axes]), NA)
}

# R's own refuses a factor with one level, which a fit's later rows may have. So it gets a second, whose columns are dropped.
model_matrix <- function(terms, frame, contrasts) {
  lone <- lone_factors(frame)
  if (!length(lone)) return(stats::model.matrix(terms, frame, contrasts.arg = contrasts))
  second <- "(a level without rows)"
  for (name in lone) {
    frame[[name]] <- factor(frame[[name]], c(levels(as.factor(frame[[name]])), second))
    contrasts <- replace(as.list(contrasts), name, "contr.treatment")
  }
  design <- stats::model.matrix(terms, frame, contrasts.arg = contrasts)
  kept <- !grepl(second, colnames(design), fixed = TRUE)
  structure(design[, kept, drop = FALSE], assign = attr(design, "assign")[kept], contrasts = attr(design, "contrasts"))
}

lone_factors <- function(frame) names(Filter(function(it) (is.factor(it) || is.character(it)) && nlevels(as.factor(it)) == 1, frame))

offset_of <- function(frame) {
  offset <- stats::model.offset(frame)
  if (is.null(offset)) numeric(nrow(frame)) else offset
}

cluster_columns <- function(model, sites, marked, design) {
  # R spells out the rows' names, which is slow, only once they are copied.
  rownames(design) <- rownames(sites) <- NULL
  covariates <- design[, attr(design, "assign") != 0, drop = FALSE]
  labels <- trimws(iconv(enc2utf8(as.character(colnames(covariates))), "UTF-8", "UTF-8", sub = "byte"))
  axes <- if (model$geographic) c("lon", "lat") else c("x", "y", "z")[seq_len(ncol(sites))]
  columns <- cbind(sites, marked, covariates)
  labels <- ifelse(tolower(labels) %in% c(RESERVED, colnames(marked)), paste0("(", labels, ")"), labels)
  # The mean of later rows is learnt afresh, so it shares no column with the fit's scale.
  while (any(is_taken <- labels %in% model[["fitted"]][["spread"]]$columns)) labels[is_taken] <- paste0("(", labels[is_taken], ")")
  labels <- c(axes, colnames(marked), labels)
  stats::setNames(lapply(seq_along(labels), function(column) unname(columns[, column])), make.unique(labels))
}

header_of <- function(model) enc2utf8(paste0('"', gsub('"', '""', names(model$columns), fixed = TRUE), '"', collapse = ","))

# R is slow at printing numbers, so it sends doubles. A long table goes in parts, so that a fault costs only one.
upload <- function(cluster, model, loan = NULL) {
  rows <- max(lengths(model$columns))
  parts <- min(ceiling(rows / ceiling(UPLOAD_CELLS / length(model$columns))), 1024)
  send <- function(path, k) {
    own <- (floor(as.double(rows) * (k - 1) / parts) + 1):floor(as.double(rows) * k / parts)
    cells <- writeBin(as.double(do.call(rbind, unname(lapply(model$columns, function(it) if (length(it) == 1) it else it[own])))), raw(), endian = "little")
    request(cluster, "POST", paste0(path, "doubles=", length(model$columns)), streamed(list(charToRaw(header_of(model)), as.raw(10), cells)))
  }
  if (parts < 2) return(send(paste0(on_loan("/v1/datasets?missing=none", loan), "&"), 1)$id)
  path <- paste0("/v1/uploads/", request(cluster, "POST", on_loan("/v1/uploads", loan), list(parts = parts))$id)
  on.exit(exchange(cluster, "DELETE", path, NULL, NULL, seconds = 1))
  counts <- integer()
  while (length(missing <- request(cluster, "GET", path)$missing)) {
    counts <- c(counts, length(missing))
    if (length(counts) - which.min(counts) == IDLE_ROUNDS) refuse("unavailable", "the cluster keeps losing parts of the upload; check its nodes, and try again")
    for (k in missing) send(paste0(path, "/parts/", k, "?"), k)
  }
  request(cluster, "POST", paste0(path, "/finish?missing=none"), raw())$id
}
