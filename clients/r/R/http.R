CONNECT_SECONDS <- 3
# Longer than a node takes to say that it has no quorum.
ANSWER_SECONDS <- 15
# A first try gets less if there is another node to ask, since this one may have gone silent.
FIRST_ANSWER_SECONDS <- 5
# A node that is ready, but has not answered, is at work on the request. Later tries then get this many times as long.
STRETCH <- 4
LONGEST_ANSWER_SECONDS <- 960
# A node is silent while it copies an upload to others, so the tries go on growing until they allow for this pace.
COPIED_BYTES_A_SECOND <- 5e4
# A node checks an upload before it answers, so a body earns a second of silence for each this many bytes.
CHECKED_BYTES_A_SECOND <- 1e6
PAUSE_SECONDS <- 0.2
PIECE_BYTES <- 4 * 2^20
CUT_SHORT <- list(refusal = list(code = "unavailable", retryable = TRUE, message = "the answer was cut short on its way from the cluster; try again"))

refuse <- function(code, message) {
  stop(errorCondition(message, code = code, class = c(paste0("cholla_", code), "cholla_error")))
}

invalid <- function(...) refuse("invalid_input", paste0(...))

stop_if_failed <- function(json) {
  if (!is.null(json[["error"]])) refuse(json$error$code, json$error$message)
  json
}

# Repeats a request from node to node under one idempotency key. A raw body is CSV, `streamed()` ones go as they are, and any other becomes JSON.
# The answer is given to `decode`, which returns NULL if that was cut short.
request <- function(cluster, method, path, body = NULL, decode = identity, key = new_key()) {
  headers <- c(
    "Content-Type" = if (is.raw(body) || is.environment(body)) "text/csv" else "application/json",
    "Idempotency-Key" = key
  )
  if (is.list(body)) body <- charToRaw(to_json(body))
  limit <- ANSWER_SECONDS
  longest <- max(LONGEST_ANSWER_SECONDS, size_of(body) / COPIED_BYTES_A_SECOND)
  spent <- 0
  seconds <- if (length(cluster$urls) > 1) FIRST_ANSWER_SECONDS else ANSWER_SECONDS
  repeat {
    if (has_stopped(cluster)) refuse("unavailable", "the cluster has been stopped; start or connect to another")
    for (server in seq_along(cluster$urls)) {
      start <- Sys.time()
      answer <- exchange(cluster, method, path, headers, body, seconds)
      if (is.null(answer$refusal)) {
        if (!is.null(decoded <- decode(answer$json))) return(decoded)
        answer <- CUT_SHORT
      }
      if (!answer$refusal$retryable) refuse(answer$refusal$code, answer$refusal$message)
      # No try counts for more than its limit: this process may have been suspended meanwhile.
      took <- min(as.numeric(Sys.time() - start, units = "secs"), limit)
      spent <- spent + took
      if (took == limit && limit < longest && is_ready(cluster)) {
        limit <- limit * STRETCH
        spent <- 0
      }
      seconds <- limit
      cluster$current <- cluster$current %% length(cluster$urls) + 1
    }
    if (spent > cluster$patience) refuse(answer$refusal$code, answer$refusal$message)
    Sys.sleep(PAUSE_SECONDS)
    spent <- spent + PAUSE_SECONDS
  }
}

# A body of raw vectors, of functions that give such, and of the files at some paths, one after another, which is read as it is sent.
streamed <- function(pieces) {
  nth <- 1
  connection <- NULL
  turn_to <- function(piece) {
    if (!is.null(connection)) close(connection)
    connection <<- NULL
    nth <<- piece
  }
  read <- function(most) {
    while (nth <= length(pieces)) {
      piece <- pieces[[nth]]
      if (is.null(connection)) connection <<- if (is.character(piece)) file(piece, "rb") else rawConnection(if (is.raw(piece)) piece else piece())
      if (length(bytes <- readBin(connection, "raw", most))) return(bytes)
      turn_to(nth + 1)
    }
    raw()
  }
  list2env(list(size = sum(vapply(pieces, size_of, 0)), read = read, rewind = function() turn_to(1)))
}

size_of <- function(body) if (is.environment(body)) body$size else if (is.character(body)) file.size(body) else length(if (is.function(body)) body() else body)

is_ready <- function(cluster) {
  is.null(exchange(cluster, "GET", "/v1/ready", NULL, NULL, FIRST_ANSWER_SECONDS)$refusal)
}

# A dataset's file. It comes in pieces, so a node that fails costs only one of them.
download <- function(cluster, dataset) {
  # In HTTP/1.0, which a proxy may speak, an answer that is cut short looks whole. So its length is compared.
  listed <- request(cluster, "GET", paste0("/v1/datasets?limit=1&from=", dataset))$datasets
  if (!length(listed) || listed[[1]]$id != dataset) refuse("not_found", paste("there is no dataset", dataset))
  size <- listed[[1]]$bytes
  do.call(c, lapply(seq(0, size - 1, PIECE_BYTES), function(from) {
    whole <- function(piece) if (length(piece) == min(PIECE_BYTES, size - from)) piece
    request(cluster, "GET", sprintf("/v1/datasets/%s/content?from=%.0f&bytes=%.0f", dataset, from, PIECE_BYTES), decode = whole)
  }))
}

# Asks once, because the user who has just pressed Ctrl-C should not wait out an outage.
cancel <- function(cluster, path) {
  exchange(cluster, "POST", paste0(path, "/cancel"), NULL, raw(), seconds = 1)
}

# What is uploaded or opened under a loan is deleted when that ends, unless something else wants it too.
on_loan <- function(path, loan) paste(c(path, loan), collapse = if (grepl("?", path, fixed = TRUE)) "&loan=" else "?loan=")

new_loan <- function() gsub("[^A-Za-z0-9]", "-", new_key())

end_loan <- function(cluster, loan, has_succeeded) {
  exchange(cluster, "DELETE", paste0("/v1/loans/", loan), NULL, NULL, if (has_succeeded) FIRST_ANSWER_SECONDS else 1)
}

# One try. It ends after so many `seconds` of silence, however long the whole of it takes.
exchange <- function(cluster, method, path, headers, body, seconds) {
  server <- cluster$urls[cluster$current]
  refusal <- function(code, ...) {
    list(refusal = list(code = code, message = paste0(...), retryable = code == "unavailable"))
  }
  # No connection is kept: the workers of mclapply() would inherit it, and read each other's answers.
  handle <- curl::new_handle(
    fresh_connect = TRUE, forbid_reuse = TRUE,
    customrequest = method, noproxy = "*", followlocation = FALSE, connecttimeout = CONNECT_SECONDS,
    low_speed_limit = 1, low_speed_time = seconds + min(size_of(body) %/% CHECKED_BYTES_A_SECOND, LONGEST_ANSWER_SECONDS)
  )
  curl::handle_setheaders(handle, .list = as.list(c(headers, Authorization = paste("Bearer", cluster$token))))
  if (is.raw(body)) curl::handle_setopt(handle, postfieldsize = length(body), postfields = body)
  if (is.environment(body)) {
    on.exit(body$rewind())
    curl::handle_setopt(handle, upload = TRUE, infilesize_large = body$size, readfunction = body$read, upload_buffersize = 2^20)
  }
  if (nzchar(cluster$ca_file)) curl::handle_setopt(handle, cainfo = cluster$ca_file)
  response <- tryCatch(curl::curl_fetch_memory(paste0(server, path), handle), error = identity)
  if (inherits(response, "error")) {
    # The curl package swallows an interrupt, and reports it in these words.
    if (grepl("aborted", conditionMessage(response), ignore.case = TRUE)) refuse("cancelled", "interrupted")
    cause <- conditionMessage(response)
    return(refusal("unavailable", "no answer from ", server, " (", cause, "); check that the cluster is up"))
  }
  # A proxy may drop the type.
  is_binary <- path == "/v1/tables" || grepl("/content", path, fixed = TRUE) || identical(response$type, "application/octet-stream")
  if (response$status_code == 200 && is_binary) return(list(json = response$content))
  json <- tryCatch(from_json(rawToChar(response$content)), error = function(error) NULL)
  if (is.list(json) && response$status_code < 300) return(list(json = json))
  if (is.list(json) && is.list(json[["error"]]) && is.logical(json$error$retryable)) {
    return(list(refusal = json$error))
  }
  if (response$status_code < 300 && all(utils::head(response$content, 1) == charToRaw("{"))) return(CUT_SHORT)
  code <- if (response$status_code >= 500 || response$status_code %in% c(408, 429)) "unavailable" else "invalid_input"
  refusal(code, "the answer of ", server, " (status ", response$status_code, ") is not Cholla's; check the URL")
}

# R's generator will not do: after set.seed(), two sessions would send the same keys and get each other's answers.
new_key <- function() {
  session$keys <- sum(session$keys, 1)
  clock <- sprintf("%.6f", as.numeric(Sys.time()))
  paste(basename(tempdir()), basename(tempfile("")), Sys.getpid(), clock, session$keys, sep = "-")
}

exact <- function(numbers) sprintf("%.17g", as.double(numbers))

# jsonlite may keep only 15 digits, so numbers are written here. I() marks an array, whatever its length.
to_json <- function(body) {
  write <- function(x) {
    if (is.list(x)) return(lapply(Filter(Negate(is.null), x), write))
    if (!is.numeric(x)) return(x)
    text <- paste(exact(x), collapse = ",")
    structure(if (inherits(x, "AsIs")) paste0("[", text, "]") else text, class = "json")
  }
  enc2utf8(jsonlite::toJSON(write(body), auto_unbox = TRUE, json_verbatim = TRUE))
}

# A file of numbers that the cluster has written.
from_csv <- function(bytes) {
  connection <- rawConnection(bytes)
  on.exit(close(connection))
  columns <- sapply(strsplit(readLines(connection, 1), ",", fixed = TRUE)[[1]], function(name) 0, simplify = FALSE)
  list2DF(scan(connection, columns, sep = ",", quote = "", multi.line = FALSE, quiet = TRUE))
}

from_json <- function(text) {
  Encoding(text) <- "UTF-8"
  jsonlite::parse_json(text, simplifyVector = TRUE, simplifyDataFrame = FALSE)
}
