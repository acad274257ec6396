"""R cannot compute with the dates of a GeoPackage, as they are read as plain text."""

import numpy as np
import pandas as pd
from _maps_common import Findings, node, r, survey
from verdict import verdict

table, findings = survey(120), Findings(is_sound=True)
table["date"] = pd.Timestamp("2021-01-01") + pd.to_timedelta(31 * np.random.default_rng(1).integers(0, 20, 120), "D")
with node() as folder:
    table.to_csv(folder / "d.csv", index=False)
    r(folder, 'sf::st_write(sf::st_as_sf(transform(read.csv("d.csv"), date = as.Date(date)), coords = c("x", "y"), crs = 25832), "d.gpkg", quiet = TRUE); 1')
    for term in ["as.numeric(date)", "months(date)", 'format(date, "%m")']:
        found, right = (r(folder, f"logLik(cholla(value ~ {term}, {data}, fixed = p))") for data in ('"d.gpkg"', 'sf::st_read("d.gpkg", quiet = TRUE)'))
        findings.loglik(term, found, right[0])
    found = r(folder, '''s <- sf::st_read("d.gpkg", quiet = TRUE); s$date <- as.POSIXct(format(s$date), "UTC"); sf::st_write(s, "t.gpkg", quiet = TRUE)
        means <- function(data, new) predict(cholla(value ~ 1, data, replicate = ~ date, fixed = p), new)$mean
        c(means("d.csv", "d.csv"), means("t.gpkg", s), means(s, "t.gpkg"), means("d.csv", "t.gpkg"), means("t.gpkg", "d.csv"))''')
    findings.means("moments as replicates", None if found is None else found[120:], None if found is None else np.tile(found[:120], 4))
verdict(findings.is_bug, findings.seen)
