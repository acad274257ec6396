# Which files a folder or a glob stands for. docs/data.md states the walk, which the shell and Python make too.

# The files in and below a folder, or those that match a glob, in order.
files_named_by <- function(path) {
  walk <- list(skips_marks = dir.exists(path), seen = new.env())
  paths <- if (walk$skips_marks) {
    visit(walk, path, "**")
  } else {
    parts <- strsplit(path.expand(path), "/", fixed = TRUE)[[1]]
    visit(walk, if (identical(parts[1], "")) "/" else ".", parts[nzchar(parts)])
  }
  if (!length(paths)) invalid("there is no file ", path)
  without_hard_links(by_bytes(paths))
}

# R does not tell a file's inode, so the system is asked about files that are alike in all else.
without_hard_links <- function(paths) {
  if (.Platform$OS.type != "unix") return(paths)
  marks <- do.call(paste, lapply(file.info(paths, extra_cols = FALSE)[c("size", "mtime", "ctime")], as.double))
  alike <- marks %in% marks[duplicated(marks)]
  marks[alike] <- paste(marks[alike], tools::md5sum(paths[alike]))
  inode <- function(path) sub("^ *([0-9]+) .*", "\\1", system2("ls", c("-iLq --", shQuote(path)), stdout = TRUE))
  alike <- marks %in% marks[duplicated(marks)]
  marks[alike] <- paste(marks[alike], vapply(paths[alike], inode, ""))
  paths[!duplicated(marks)]
}

by_bytes <- function(paths) {
  bytes <- paths
  if (length(bytes)) Encoding(bytes) <- "bytes"
  paths[order(bytes, method = "radix")]
}

# The files that the `parts` of a glob lead to from a `path`.
visit <- function(walk, path, parts) {
  if (!file.exists(path)) invalid("cannot read ", path, ": it leads to no file")
  # By its real path, so that a link repeats no file, and makes no loop.
  key <- paste(length(parts), normalizePath(path))
  if (dir.exists(path) != (length(parts) > 0) || !is.null(walk$seen[[key]])) return(NULL)
  assign(key, TRUE, walk$seen)
  if (!length(parts)) return(path)
  is_deep <- parts[1] == "**"
  below <- function(entry) c(if (is_deep) visit(walk, entry, parts), visit(walk, entry, parts[-1]))
  entries <- matching_entries(path, parts[1], walk$skips_marks)
  c(if (is_deep) visit(walk, path, parts[-1]), unlist(lapply(entries, below)))
}

# R lists a folder that it may not read as empty, so the right to do so is checked first.
matching_entries <- function(folder, pattern, skips_marks) {
  is_wild <- grepl("[*?[]", pattern, useBytes = TRUE)
  rights <- if (is_wild) 5 else 1
  if (file.access(folder, rights) != 0) invalid("cannot read ", folder, ": permission denied")
  literal <- gsub("([][*?\\\\])", "\\\\\\1", sub("/+$", "", folder, useBytes = TRUE), useBytes = TRUE)
  Encoding(literal) <- "unknown"
  entries <- Sys.glob(paste0(literal, "/", pattern))
  if (is_wild) entries <- entries[!grepl("/[.][.]?$", entries, useBytes = TRUE)]
  by_bytes(entries[!(skips_marks & grepl("/_[^/]*$", entries, useBytes = TRUE))])
}
