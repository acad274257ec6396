# Reads one case from each line of the input, as JSON, and prints its answer.
library(cholla)
cluster <- cholla_connect()

build_column <- function(column) {
  text <- vapply(column$cells, function(cell) if (is.null(cell)) NA_character_ else cell, "")
  moments <- function() as.POSIXct(text, "UTC", format = "%Y-%m-%dT%H:%M:%S")
  switch(column$kind,
    character = text,
    latin1 = if (identical(is.na(other <- iconv(text, "UTF-8", "latin1")), is.na(text))) other else text,
    factor = , ordered = factor(text, unlist(column$levels), ordered = column$kind == "ordered"),
    logical = as.logical(text), double = as.double(text), integer = as.integer(as.double(text)),
    Date = as.Date(moments()), POSIXct = `attr<-`(moments(), "tzone", "Asia/Tokyo")
  )
}

build <- function(given) {
  columns <- stats::setNames(lapply(given$columns, build_column), vapply(given$columns, `[[`, "", "name"))
  frame <- function() structure(columns, class = "data.frame", row.names = paste0("r", seq_len(given$rows)))
  switch(given$by,
    path = given$path, cholla_read = cholla_read(given$path), terra = terra::rast(given$path),
    data.frame = frame(), list = list2DF(columns),
    sf = {
      table <- frame()
      table[c(".x", ".y")] <- lapply(given$sites, function(axis) as.double(unlist(axis)))
      sf::st_as_sf(table, coords = c(".x", ".y"), crs = if (is.null(given$crs)) NA else given$crs)
    }
  )
}

ask <- function(case) {
  answer <- list()
  tryCatch(cholla_invalid_input = function(error) c(answer, refusal = conditionMessage(error)), {
    coords <- if (length(case$axes)) reformulate(unlist(case$axes))
    fit <- do.call(cholla, c(list(as.formula(case$formula), build(case$data), coords, fixed = unlist(case$point), cluster = cluster), case$options))
    answer$loglik <- fit$loglik
    found <- predict(fit, build(case$new))
    if (!inherits(found, "SpatRaster")) return(c(answer, list(means = found$mean)))
    c(answer, list(means = terra::values(found)[, "mean"], sites = c(terra::xyFromCell(found, seq_len(terra::ncell(found))))))
  })
}

input <- file("stdin", "r")
while (length(line <- readLines(input, 1))) {
  crash <- function(error) list(crash = toString(error))
  answer <- tryCatch(suppressWarnings(suppressMessages(ask(jsonlite::parse_json(line)))), error = crash)
  answer <- lapply(answer, function(part) if (is.character(part)) iconv(part, "UTF-8", "UTF-8", "byte") else part)
  cat("\nanswer ", jsonlite::toJSON(answer, auto_unbox = TRUE, digits = NA, na = "null"), "\n", sep = "")
  flush(stdout())
}
