# Asks the cluster what a table means. The rules are the program's, so they are the same in every interface.

# Tables are read on this cluster and with these options, until the function that calls this returns.
use_reader <- function(cluster, options, caller = parent.frame()) {
  restore <- bquote(assign("reader", .(session[["reader"]]), .(session)))
  do.call(on.exit, list(restore, add = TRUE), envir = caller)
  session$reader <- list(cluster = cluster, options = options)
}

# The user's answers to what a table leaves open.
reading_options <- function(missing, reading) {
  if (is.character(missing)) missing <- unlist(strsplit(missing, ",", fixed = TRUE))
  c(as.list(reading), if (length(missing)) list(missing = I(as.character(missing))))
}

# The answer of `POST /v1/tables`, in which each column that has changed gets its `numbers`.
ask_reader <- function(question, contents = raw()) {
  reader <- session[["reader"]]
  cluster <- if (is.null(reader$cluster)) default_cluster() else reader$cluster
  line <- to_json(c(list(interface = "r", options = if (length(reader$options)) reader$options), question))
  body <- request(cluster, "POST", "/v1/tables", c(charToRaw(line), charToRaw("\n"), contents))
  connection <- rawConnection(body)
  on.exit(close(connection))
  line <- rawToChar(readBin(connection, "raw", grepRaw("\n", body, fixed = TRUE)))
  answer <- jsonlite::parse_json(`Encoding<-`(line, "UTF-8"))
  changed <- which(!vapply(answer$columns, `[[`, NA, "unchanged"))
  numbers <- readBin(connection, "double", length(changed) * as.double(sum(answer$rows)), endian = "little")
  dim(numbers) <- c(length(changed), sum(answer$rows))
  for (nth in seq_along(changed)) {
    column <- numbers[nth, ]
    answer$columns[[changed[nth]]]$numbers <- replace(column, is.na(column), NA)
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

# A file as a frame whose columns are still unread, since what they mean depends on how a model uses them.
read_table <- function(paths, expected = character(), is_several = FALSE) {
  contents <- lapply(paths, function(path) readBin(path, "raw", file.size(path)))
  files <- if (is_several) unname(Map(list, as_utf8(paths), lengths(contents)))
  file <- list2env(list(contents = if (is_several) unlist(contents) else contents[[1]]))
  file$question <- list(expected = I(as_utf8(expected)), files = files)
  answer <- ask_reader(c(file$question, list(read = list(columns = list()))), file$contents)
  names <- from_utf8(answer$header)
  for (name in if (length(answer$undecoded)) setdiff(expected, names)) {
    invalid("no column is named `", name, "`; ", answer$undecoded)
  }
  unread <- structure(character(answer$rows), file = file, class = "cholla_unread")
  structure(rep(list(unread), length(names)), names = names, row.names = c(NA, -answer$rows), class = "data.frame")
}

is_unread <- function(column) inherits(column, "cholla_unread")

# What the cluster finds of each of the `wanted` columns, of which some may be unread and some in memory.
ask_columns <- function(data, wanted, ...) {
  found <- vector("list", length(wanted))
  for (group in split(seq_along(wanted), vapply(wanted, function(it) is_unread(data[[it$name]]), NA))) {
    names <- unique(unlist(lapply(wanted[group], `[`, c("name", "clock"))))
    in_utf8 <- function(it) rapply(it, as_utf8, "character", how = "replace")
    question <- list(read = list(columns = unname(lapply(wanted[group], in_utf8)), ...))
    if (is.null(file <- attr(data[[names[1]]], "file"))) {
      sent <- lapply(names, function(name) as_sent(data[[name]], name))
      question$frame <- list(rows = length(data[[names[1]]]), columns = lapply(sent, `[[`, "described"))
      file <- list(contents = unlist(lapply(sent, function(it) writeBin(it$doubles, raw(), endian = "little"))))
    }
    found[group] <- ask_reader(c(question, file$question), file$contents)$columns
  }
  found
}

as_sent <- function(column, name) {
  if (is.numeric(column)) return(list(described = list(name = as_utf8(name)), doubles = as.double(column)))
  labels <- unique(stats::na.omit(as.character(column)))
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

# The labels' places among the levels.
match_labels <- function(labels, levels) {
  described <- function(cells) {
    if (inherits(cells, "POSIXt")) cells <- format(as.POSIXct(cells) + 5e-7, "%F %H:%M:%OS6", tz = "UTC")
    list(spellings = I(if (is.numeric(cells)) exact(cells) else as_utf8(cells)), are_numbers = is.numeric(cells))
  }
  different <- unique(labels[!is.na(labels)])
  question <- list(frame = list(rows = 0), match = list(labels = described(different), levels = described(levels)))
  places <- as.integer(unlist(ask_reader(question)$places)) + 1L
  replace(places, places == 0, NA)[match(labels, different)]
}
