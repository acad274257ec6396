"""An R fit keeps its call. That has the cluster itself if `do.call` or `Map` made it, so `saveRDS` writes the token.

That breaks ?cholla: a fit "holds no token unless its formula's environment does". A right fit has none, and `update` still uses its cluster.
"""

from _maps_common import node, r, survey
from verdict import verdict

with node() as folder:
    survey(50).to_csv(folder / "data.csv", index=False)
    found = r(folder, """
        cluster <- cholla_connect()
        fits <- list(
          cholla(value ~ 1, "data.csv", fixed = p, cluster = cluster),
          do.call(cholla, list(value ~ 1, "data.csv", fixed = p, cluster = cluster)),
          Map(cholla, list(value ~ 1), MoreArgs = list(data = "data.csv", fixed = p, cluster = cluster))[[1]],
          eval(bquote(cholla(value ~ 1, "data.csv", fixed = p, cluster = cholla_connect(token = .(cluster$token)))))
        )
        Sys.setenv(CHOLLA_TOKEN = "a wrong one")
        stopifnot(update(fits[[2]], . ~ x)$loglik > fits[[2]]$loglik)
        sapply(fits, function(fit) length(grepRaw(cluster$token, serialize(fit, NULL), fixed = TRUE)))""")
verdict(found.any(), f"tokens in fits by a plain call, do.call, Map and a call that spells it: {found}")
