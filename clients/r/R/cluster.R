KNOWN_SERVERS <- 5

session <- new.env(parent = emptyenv())
session$clusters <- list()
session$loans <- new.env(parent = emptyenv())

#' Choose where to compute
#'
#' `cholla_connect()` uses a cluster that is up. `cholla_local()` starts one on this machine, which ends with
#' `close()` or with R, and leaves no files. It needs the `cholla` program, in `CHOLLA_BIN`, on the `PATH`, or
#' where pip or cargo has put it.
#' Functions that are given no cluster use `CHOLLA_SERVER` if it is set, and otherwise share one local cluster.
#'
#' A request that a node does not answer is repeated on the others, and takes effect once. Errors have the classes
#' `cholla_error` and `cholla_<code>`, such as `cholla_not_positive_definite` or `cholla_unavailable`.
#'
#' @param server The URLs of any of the cluster's nodes.
#' @param token Your token.
#' @param ca_file The certificate that vouches for https servers, if the system's do not.
#' @param patience For how many seconds to retry a request.
#' @param nodes How many node processes to start.
#' @param threads,memory For each node, as in `4` and `"8GiB"`. By default they share the whole machine.
#' @param con,x A cluster.
#' @param ... Not used; a warning says so.
#' @return A cluster, for the `cluster` argument of [cholla()] and [cholla_likelihood()].
#' @examplesIf nzchar(Sys.which(Sys.getenv("CHOLLA_BIN", "cholla")))
#' cluster <- cholla_local(threads = 2)
#' cluster
#' close(cluster)
#' @export
cholla_connect <- function(server = Sys.getenv("CHOLLA_SERVER"), token = Sys.getenv("CHOLLA_TOKEN"),
                           ca_file = Sys.getenv("SSL_CERT_FILE"), patience = 60) {
  urls <- sub("/+$", "", trimws(unlist(strsplit(server, ",", fixed = TRUE))))
  if (!length(urls)) invalid("name a server, set CHOLLA_SERVER, or use cholla_local()")
  if (!nzchar(token)) refuse("unauthorized", "pass your token or set CHOLLA_TOKEN")
  cluster <- structure(new.env(parent = emptyenv()), class = "cholla_cluster")
  cluster$urls <- ifelse(grepl("://", urls, fixed = TRUE), urls, paste0("http://", urls))
  cluster$token <- trimws(token)
  cluster$ca_file <- ca_file
  cluster$current <- 1
  # Servers that have never answered are more likely a mistyped address than an outage.
  cluster$patience <- min(patience, 3)
  learn_nodes(cluster)
  cluster$patience <- patience
  cluster
}

# Knowing a few more nodes lets a session outlive the only one that it named.
learn_nodes <- function(cluster) {
  members <- request(cluster, "GET", "/v1/status?usage=false")$nodes
  known <- union(cluster$urls, vapply(members, `[[`, "", "url"))
  # A token that was meant to travel under TLS must not go to a node without it.
  is_encrypted <- function(urls) startsWith(tolower(urls), "https://")
  if (all(is_encrypted(cluster$urls))) known <- known[is_encrypted(known)]
  cluster$urls <- utils::head(known, max(KNOWN_SERVERS, length(cluster$urls)))
}

#' @rdname cholla_connect
#' @export
cholla_local <- function(nodes = 1, threads = NULL, memory = NULL) {
  program <- find_program()
  flags <- c(nodes = nodes, threads = threads, memory = memory)
  arguments <- c("embed", "--json", paste0("--", names(flags), "=", flags))
  process <- processx::process$new(program, arguments, stdin = "|", stdout = "|")
  on.exit(process$kill())
  line <- character()
  while (!length(line) && process$is_incomplete_output()) {
    process$poll_io(200)
    line <- process$read_output_lines(1)
  }
  if (!length(line)) refuse("internal", paste(program, "ended without a word; try `cholla embed` in a shell"))
  access <- stop_if_failed(from_json(line))
  cluster <- cholla_connect(access$urls, access$token)
  cluster$process <- process
  cluster$pid <- process$get_pid()
  on.exit()
  cluster
}

#' @rdname cholla_connect
#' @export
close.cholla_cluster <- function(con, ...) {
  chkDots(...)
  if (!is.null(con$process)) con$process$kill()
  con$closed <- TRUE
  invisible(con)
}

#' @rdname cholla_connect
#' @export
print.cholla_cluster <- function(x, ...) {
  chkDots(...)
  cat("Cholla cluster at", toString(x$urls), if (has_stopped(x)) "(stopped)", "\n")
  invisible(x)
}

has_stopped <- function(cluster) {
  if (isTRUE(cluster$closed)) return(TRUE)
  # A worker, or a copy from a file, cannot wait for the process, so this only asks whether it exists.
  !is.null(cluster$pid) && !tools::pskill(cluster$pid, 0)
}

default_cluster <- function() {
  settings <- Sys.getenv(c("CHOLLA_SERVER", "CHOLLA_TOKEN", "SSL_CERT_FILE"))
  if (nzchar(settings[1])) {
    # It is kept, as it knows nodes to turn to if the ones that were named are lost.
    if (!identical(session[["named"]]$settings, settings)) session$named <- list(settings = settings, cluster = cholla_connect())
    # The cluster may have grown since.
    if (length(session$named$cluster$urls) < KNOWN_SERVERS) learn_nodes(session$named$cluster)
    return(session$named$cluster)
  }
  if (is.null(session$cluster) || has_stopped(session$cluster)) session$cluster <- cholla_local()
  session$cluster
}
