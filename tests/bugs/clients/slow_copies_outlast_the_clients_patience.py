"""Python and R give up on an upload whose copies take over 16 minutes, though its node is ready. Here the clock and the node are stand-ins:
100 MB take 25 minutes. A right client waits for that, and still gives up on a request that is never answered."""

import math
from types import SimpleNamespace

import cholla
from _maps_common import node, r
from verdict import verdict

clock = [0.0]


def is_answered(connection, needed):
    def exchange(server, method, path, headers, body, seconds):
        if path != "/v1/ready" and seconds < needed:
            clock[0] += seconds + 1
            raise cholla.Unavailable("no answer")
        return {"id": "1"}

    connection._exchange = exchange
    try:
        return bool(connection.upload(bytes(100_000_000)))
    except cholla.Unavailable:
        return False


with node() as folder:
    in_r = r(folder, """sapply(c(1500, Inf), function(needed) {
      clock <- Sys.time()
      stubs <- list(Sys.time = function() clock, is_ready = function(...) TRUE, exchange = function(cluster, method, path, headers, body, seconds) {
        if (seconds >= needed) return(list(json = TRUE))
        clock <<- clock + seconds + 1
        list(refusal = list(code = "unavailable", message = "no answer", retryable = TRUE))
      })
      request <- `environment<-`(cholla:::request, list2env(stubs, parent = asNamespace("cholla")))
      tryCatch(request(list(urls = "one", current = 1, patience = 60), "POST", "/v1/datasets", raw(1e8)), cholla_unavailable = function(error) FALSE)
    })""").tolist()
    connection = cholla.Cluster()
    cholla.cluster.time = SimpleNamespace(monotonic=lambda: clock[0], sleep=lambda seconds: None)
    in_python = [is_answered(connection, needed) for needed in (1500, math.inf)]
verdict(in_python != [True, False] or in_r != [1, 0], f"answered after 25 minutes, and never: Python {in_python}, R {in_r}")
