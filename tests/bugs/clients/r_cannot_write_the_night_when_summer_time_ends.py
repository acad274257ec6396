"""R refuses to write an hourly map over the end of summer time: "drop the repeated sites". Python writes it.

`layer_rows` (clients/r/R/sources.R:138) tells moments apart by their text, which has 02:00 twice (spatial.md: a map
keeps every layer).
"""

from _maps_common import accept_refusals, node, r, survey
from verdict import verdict


def bands(day):
    return r(
        folder,
        f'''time <- as.POSIXct("{day}", tz = "Europe/Berlin") + 3600 * 0:4
      fit <- cholla(value ~ 1, cbind(read.csv("sites.csv"), time),
        covariance = "spacetime", fixed = c(p, time_range = 1))
      map <- cholla_write(predict(fit, merge(cholla_grid(fit, 3), data.frame(time))), "map.tif"); terra::nlyr(map)''',
    )


accept_refusals("one value in each cell")
with node() as folder:
    survey(60).to_csv(folder / "sites.csv", index=False)
    assert bands("2024-10-26") == 10
    found = bands("2024-10-27")

verdict(found is None or found[0] != 10, f"five hours of a mean and a variance: {found or 'refused'}")
