# Tables in CSV and Parquet files, read by the rules of docs/data.md, which the command line and Python share.

# A cell and what ends it. A quote means something only at the start of a cell.
CELL <- "\\G(?:\"(?:[^\"]++|\"\")*+\"[^,\r\n]*+|[^\",\r\n][^,\r\n]*+|)(?:,|\r\n?|\n)"
SPACES <- "[ \t\n\r\f]"

read_table <- function(path) {
  if (!is_parquet(path)) return(as_table(read_rows(path)))
  rows <- with_output(c("csv", "--kinds", normalizePath(path)), function(file) read_rows(file, is_csv = TRUE))
  table <- as_table(rows[-1, , drop = FALSE])
  # Text stays text, whatever it looks like.
  for (place in which(rows[1, ] == "text")) table[[place]] <- replace(unclass(table[[place]]), table[[place]] == "", NA)
  for (place in which(rows[1, ] == "number")) {
    numbers <- worth(cells <- unclass(table[[place]]))
    if (!has_long_serials(cells)) table[[place]] <- if (all(numbers == round(numbers), na.rm = TRUE)) whole(numbers) else numbers
  }
  table
}

is_parquet <- function(path) {
  ending(path) %in% c("parquet", "pq", "geoparquet") || identical(readBin(path, "raw", 4), charToRaw("PAR1"))
}

# Every cell stays text, for what it means depends on how the model uses its column.
as_table <- function(rows) {
  if (nrow(rows) < 2) invalid("the file has a header but no rows; add one row for each measurement")
  columns <- lapply(seq_len(ncol(rows)), function(place) as_cells(rows[-1, place]))
  structure(columns, names = rows[1, ], row.names = c(NA, 1L - nrow(rows)), class = "data.frame")
}

# A matrix of a CSV file's cells, with the header first. Blank lines are not rows.
read_rows <- function(path, is_csv = FALSE) {
  bytes <- read_bytes(path)
  if (identical(bytes[1:3], as.raw(c(0xef, 0xbb, 0xbf)))) bytes <- bytes[-(1:3)]
  if (length(zero <- grepRaw(as.raw(0), bytes, fixed = TRUE))) {
    if (!is_csv && zero <= 1024) invalid(path, " is not CSV in UTF-8; see ?cholla_read for other files")
    # R's text cannot hold a zero, so it becomes a byte that is not UTF-8.
    bytes[bytes == as.raw(0)] <- as.raw(0xff)
  }
  bytes <- c(bytes, charToRaw("\n"))
  text <- `Encoding<-`(rawToChar(bytes), "bytes")
  starts <- gregexpr(CELL, text, perl = TRUE, useBytes = TRUE)[[1]]
  if (starts[1] < 0) open_quote(0, 1)
  ends <- starts + attr(starts, "match.length") - 1
  is_last <- bytes[ends] != charToRaw(",")
  cells <- substring(text, starts, ends - 1)
  is_quoted <- bytes[starts] == charToRaw("\"")
  inside <- sub("(?s)^\"((?:[^\"]++|\"\")*+)\".*", "\\1", cells[is_quoted], perl = TRUE, useBytes = TRUE)
  after <- sub("(?s)^\"(?:[^\"]++|\"\")*+\"([^\r]*).*", "\\1", cells[is_quoted], perl = TRUE, useBytes = TRUE)
  inside <- as_utf8(gsub("\"\"", "\"", inside, fixed = TRUE, useBytes = TRUE))
  cells <- as_utf8(cells)
  cells[is_quoted] <- paste0(gsub("\r\n|\r|\n", " ", inside, perl = TRUE), as_utf8(after))
  cells <- gsub(paste0("^", SPACES, "+|", SPACES, "+$"), "", cells, perl = TRUE)

  is_first <- c(TRUE, is_last[-length(is_last)])
  is_kept <- !(is_first & is_last & cells == "")
  row <- cumsum(is_first & is_kept) - 1
  column <- seq_along(cells) - which(is_first)[cumsum(is_first)] + 1
  widths <- column[is_last & is_kept]
  # Two stray quotes would take in at least a row's worth of commas.
  hidden <- which(is_quoted)[grepl("[\r\n]", inside) & nchar(gsub("[^,]", "", inside)) >= widths[1] - 1]
  if (length(widths) && length(hidden)) open_quote(row[hidden[1]], column[hidden[1]])
  if (max(ends) < length(bytes)) open_quote(length(widths), if (is_last[length(cells)]) 1 else column[length(cells)] + 1)
  if (!length(widths)) invalid(path, " is empty; it needs a header, then one row for each measurement")
  for (ragged in utils::head(which(widths != widths[1]), 1)) {
    invalid("row ", ragged - 1L, " has ", widths[ragged], " columns but the header has ", widths[1],
            "; fill in what is missing, or put quotes round text that contains a comma")
  }
  # Without a locale, R takes all other text for bytes, and no word in a formula would equal one that is marked.
  if (Sys.getlocale("LC_CTYPE") %in% c("C", "POSIX")) Encoding(cells) <- "unknown"
  matrix(cells[is_kept], ncol = widths[1], byrow = TRUE)
}

open_quote <- function(row, column) {
  invalid(sprintf("row %d, column %d: a quote runs past the end of the line and would swallow the rows below; ", row, column),
          "close the quote, or remove the line break")
}

# A byte that is not UTF-8 becomes the replacement character, which does harm only in a column that is used.
as_utf8 <- function(text) {
  Encoding(text) <- "UTF-8"
  is_valid <- validUTF8(text)
  text[!is_valid] <- gsub("[\\x80-\\xff]", rawToChar(charToRaw("\ufffd")), text[!is_valid], perl = TRUE, useBytes = TRUE)
  `Encoding<-`(text, "UTF-8")
}

# R reads a compressed file that was cut short as if it had ended. So a copy gets a further part, which must come out.
read_bytes <- function(path) {
  start <- readBin(path, "raw", 6)
  begins <- function(...) identical(start[seq_along(c(...))], as.raw(c(...)))
  packed <- if (begins(0x1f, 0x8b)) gzfile else if (begins(0x42, 0x5a, 0x68)) bzfile else if (begins(0xfd, 0x37, 0x7a)) xzfile
  if (is.null(packed)) return(readBin(path, "raw", file.size(path)))
  files <- c(tempfile(), tempfile())
  on.exit(unlink(files))
  last <- charToRaw("the whole file has been read")
  connection <- packed(files[2], "wb")
  writeBin(last, connection)
  close(connection)
  file.append(files[1], c(path, files[2]))
  connection <- packed(files[1], "rb")
  on.exit(close(connection), add = TRUE, after = FALSE)
  damaged <- function(...) invalid(path, " is damaged or cut short; compress or copy the file again")
  parts <- list()
  repeat {
    part <- tryCatch(readBin(connection, "raw", 2^24), warning = identity, error = identity)
    if (!is.raw(part)) damaged()
    if (!length(part)) break
    parts <- c(parts, list(part))
  }
  bytes <- unlist(parts)
  if (!identical(utils::tail(bytes, length(last)), last)) damaged()
  `length<-`(bytes, length(bytes) - length(last))
}
