# Asks the cluster what a table means. The rules are the program's, so they are the same in every interface.

# The header of a long file is first sought in this much of it.
START_BYTES <- 384 * 2^10

# Tables are read on this cluster and with these options, until the function that calls this returns.
use_reader <- function(cluster, options, caller = parent.frame()) {
  restore <- bquote(assign("reader", .(session[["reader"]]), .(session)))
  do.call(on.exit, list(restore, add = TRUE), envir = caller)
  session$reader <- list(cluster = cluster, options = options)
}

# The user's answers to what a table leaves open.
reading_options <- function(missing, reading) {
  if (is.character(missing)) missing <- unlist(strsplit(missing, ",", fixed = TRUE))
  # as.character() would write the session's decimal mark.
  if (is.numeric(missing)) missing <- sprintf("%.15g", as.double(missing))
  c(as.list(reading), if (length(missing)) list(missing = I(as.character(missing))))
}

# The answer of `POST /v1/tables`, in which each column that has changed gets its `numbers`.
# The `contents` are raw vectors or paths.
ask_reader <- function(question, contents = list()) {
  reader <- session[["reader"]]
  cluster <- if (is.null(reader$cluster)) default_cluster() else reader$cluster
  line <- to_json(c(list(interface = "r", options = if (length(reader$options)) reader$options), question))
  request(cluster, "POST", "/v1/tables", streamed(c(list(charToRaw(paste0(line, "\n"))), contents)), decoded_table)
}

# Nothing if it was cut short.
decoded_table <- function(body) {
  if (!length(end <- grepRaw("\n", body, fixed = TRUE))) return(NULL)
  connection <- rawConnection(body)
  on.exit(close(connection))
  line <- rawToChar(readBin(connection, "raw", end))
  answer <- jsonlite::parse_json(`Encoding<-`(line, "UTF-8"))
  changed <- which(!vapply(answer$columns, `[[`, NA, "unchanged"))
  numbers <- readBin(connection, "double", length(changed) * as.double(sum(answer$rows)), endian = "little")
  if (length(numbers) != length(changed) * as.double(sum(answer$rows))) return(NULL)
  dim(numbers) <- c(length(changed), sum(answer$rows))
  for (nth in seq_along(changed)) {
    column <- numbers[nth, ]
    answer$columns[[changed[nth]]]$numbers <- if (anyNA(column)) replace(column, is.na(column), NA) else column
  }
  answer
}

# A byte that is no letter is written as `<e5>`, so that different words stay different.
as_utf8 <- function(text) {
  text <- as.character(text)
  is_other <- Encoding(text) == "latin1" | !validUTF8(text)
  text[is_other] <- iconv(enc2utf8(text[is_other]), "UTF-8", "UTF-8", sub = "byte")
  if (length(text)) `Encoding<-`(text, "UTF-8") else text
}

# Without a locale, R takes all other text for bytes, and no word in a formula would equal one that is marked.
from_utf8 <- function(texts) {
  text <- as.character(unlist(texts))
  if (length(text) && Sys.getlocale("LC_CTYPE") %in% c("C", "POSIX")) `Encoding<-`(text, "unknown") else text
}

# A file as a frame whose columns are still unread, since what they mean depends on how a model uses them. From the same
# frame without rows, `foresee` tells what `ask_columns` will be asked. That is read now, so the file is sent once.
read_table <- function(paths, expected, foresee, is_several = FALSE) {
  file <- list2env(list(paths = normalizePath(paths), names = if (is_several) as_utf8(paths)))
  file$expected <- I(as_utf8(expected))
  file$seen <- state_of(file)
  starts <- lapply(file$paths, function(path) if (file.size(path) <= START_BYTES) path else function() start_of(path))
  header <- tryCatch(ask_file(file, list(), starts), cholla_invalid_input = function(...) ask_file(file, list()))
  names <- from_utf8(header$header)
  file$ordered <- names[vapply(header$declared, identical, NA, "ordered")]
  for (name in if (length(header$undecoded)) setdiff(expected, names)) {
    invalid("no column is named `", name, "`; ", header$undecoded)
  }
  as_frame <- function(rows) {
    unread <- structure(character(rows), file = file, class = "cholla_unread")
    structure(rep(list(unread), length(names)), names = names, row.names = c(NA, -rows), class = "data.frame")
  }
  # Whatever is wrong is refused in its turn, and only if that comes.
  nothing <- list(columns = list())
  read <- tryCatch(foresee(as_frame(0L)), error = function(...) nothing)
  ask <- function(read) ask_file(file, list(read = read))
  answer <- tryCatch(ask(read), cholla_invalid_input = function(...) ask(nothing))
  if (length(answer$columns)) file$ready <- stats::setNames(answer$columns, keys_of(read))
  if (length(answer$passed_over)) message(answer$passed_over)
  as_frame(answer$rows)
}

state_of <- function(file) file.info(file$paths, extra_cols = FALSE)[c("size", "mtime")]

# Parquet has its header at its end.
start_of <- function(path) {
  connection <- file(path, "rb")
  on.exit(close(connection))
  start <- readBin(connection, "raw", START_BYTES)
  if (!identical(start[1:4], charToRaw("PAR1"))) return(start)
  seek(connection, max(length(start), file.size(path) - START_BYTES))
  c(start, readBin(connection, "raw", START_BYTES))
}

ask_file <- function(file, question, contents = as.list(file$paths)) {
  check <- function() {
    if (!identical(state_of(file), file$seen)) invalid("the file changed while it was being read; try again")
  }
  check()
  files <- if (length(file$names)) unname(Map(list, file$names, lapply(contents, size_of)))
  answer <- ask_reader(c(question, list(expected = file$expected, files = files)), contents)
  check()
  answer
}

is_unread <- function(column) inherits(column, "cholla_unread")

# A question's `read`.
as_read <- function(asked, ...) {
  list(columns = unname(lapply(asked, rapply, as_utf8, "character", how = "replace")), ...)
}

# For each of its columns, all that the answer depends on.
keys_of <- function(read) {
  vapply(read$columns, function(it) deparse1(list(it, read[["sites"]], isTRUE(read$of_new_sites))), "")
}

# What the cluster finds of each of the `wanted` columns, of which some may be unread and some in memory.
ask_columns <- function(data, wanted, ...) {
  found <- vector("list", length(wanted))
  for (group in split(seq_along(wanted), vapply(wanted, function(it) is_unread(data[[it$name]]), NA))) {
    names <- unique(unlist(lapply(wanted[group], `[`, c("name", "clock"))))
    read <- as_read(wanted[group], ...)
    file <- attr(data[[names[1]]], "file")
    found[group] <- if (is.null(file)) {
      sent <- lapply(names, function(name) as_sent(data[[name]], name))
      frame <- list(rows = length(data[[names[1]]]), columns = lapply(sent, `[[`, "described"))
      doubles <- lapply(sent, function(it) writeBin(it$doubles, raw(), endian = "little"))
      answer <- ask_reader(list(read = read, frame = frame), doubles)
      if (length(answer$passed_over)) message(answer$passed_over)
      answer$columns
    } else if (all(keys_of(read) %in% names(file$ready))) {
      file$ready[keys_of(read)]
    } else {
      ask_file(file, list(read = read))$columns
    }
  }
  found
}

as_sent <- function(column, name) {
  if (is.numeric(column)) return(list(described = list(name = as_utf8(name)), doubles = as.double(column)))
  labels <- setdiff(as.character(column), NA)
  storage <- if (inherits(column, "cholla_cells")) "untyped" else "text"
  described <- list(name = as_utf8(name), labels = I(as_utf8(labels)), storage = storage)
  list(described = described, doubles = match(as.character(column), labels) - 1)
}

# The coordinates' `names` among a header's, and whether they are `geographic`.
# The roles are `names`, `value` and `others`.
ask_sites <- function(header, geographic = NULL, ...) {
  choice <- c(lapply(list(...), function(names) I(as_utf8(names))), list(geographic = geographic))
  columns <- lapply(as_utf8(header), function(name) list(name = name))
  found <- ask_reader(list(frame = list(columns = columns), sites = choice))$sites
  list(names = from_utf8(found$names), geographic = found$geographic)
}

# The labels' places among the levels. If labels `may_be_new`, one that is nearly a level is refused.
match_labels <- function(labels, levels, may_be_new = FALSE) {
  described <- function(cells) {
    if (inherits(cells, "POSIXt")) cells <- with_offsets(cells)
    list(spellings = I(if (is.numeric(cells)) exact(cells) else as_utf8(cells)), are_numbers = is.numeric(cells))
  }
  different <- unique(labels[!is.na(labels)])
  question <- list(frame = list(rows = 0), match = list(labels = described(different), levels = described(levels)))
  answer <- ask_reader(question)
  if (may_be_new && length(answer[["near_miss"]])) {
    reason <- c(answer$near_miss_reason, "is spelt nearly as a level of the data is")[1]
    invalid('"', answer[["near_miss"]], '" ', reason)
  }
  places <- as.integer(unlist(answer$places)) + 1L
  replace(places, places == 0, NA)[match(labels, different)]
}

# The different labels of a column, in rising order, and whether that `is_known` or only the order of their letters.
rising_labels <- function(column) {
  known <- function(labels) list(labels = labels, is_known = TRUE)
  labels <- unique(stats::na.omit(as_labels(if (is.ordered(column)) sort(column) else column)))
  if (!is.character(labels)) return(known(sort(labels)))
  if (is.ordered(column) || length(labels) < 2) return(known(labels))
  described <- function(cells) list(spellings = I(as_utf8(cells)), are_numbers = FALSE)
  match <- list(labels = described(labels[1]), levels = described(labels))
  answer <- ask_reader(list(frame = list(rows = 0), match = match))
  # A cluster of an earlier release gives none.
  if (is.null(answer[["order"]])) return(known(labels))
  list(labels = labels[unlist(answer$order) + 1], is_known = !isFALSE(answer[["is_ordered"]]))
}
