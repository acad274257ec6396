"""Monthly means are replicates, labelled `Jan 2015` or `01/2015`, in a file that is in the order of time. One sensor
is off for 20 months. A screening flags 67 sound rows beside those, and so cannot say when the fault began or ended.

The cause: labels that are no whole dates are ordered by their letters, so April 2015 is followed by April 2016.
5f7bdd7f took the order of the file, and was right. It breaks P112, and maps.md's "dates by time". A right program
takes months by time. Among labels that have no order it tests no stretches, whatever their letters, and says so. In
the control they are written `2015-01`.
"""

import warnings

import cholla
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, factor, node, r, shell, sites
from cluster import as_flags
from verdict import verdict

STATIONS, MONTHS, NO_ORDER = 14, 60, "do not give their order"
random, stations, parameters = np.random.default_rng(5), sites(STATIONS, 1), PARAMETERS | {"nugget": 0.1}
lower, months = factor(stations, parameters), pd.date_range("2015-01-01", periods=MONTHS, freq="MS")
table = pd.concat([stations.assign(month=it, value=3 + lower @ random.normal(size=STATIONS)) for it in months])
table["value"] += (is_faulty := (table.index == 7) & table["month"].between(months[20], months[39]).to_numpy())


def in_python(path):
    with warnings.catch_warnings(record=True) as given:
        warnings.simplefilter("always")
        flags = cholla.Model(path, replicate="month").validate(parameters, screen=True).rows["flagged"]
    return flags.to_numpy() > 0, any(NO_ORDER in str(it.message) for it in given)


def in_shell(path):
    found = shell("validate", path, *as_flags(parameters), "--replicate", "month", "--screen")
    return np.isin(np.arange(len(table)) + 1, found["flagged"]), NO_ORDER in str(found.get("warnings"))


def in_r(path):
    code = f"""fit <- cholla(value ~ 1, "{path}", replicate = ~ month, fixed = replace(p, "nugget", 0.1)); said <- ""
        note <- function(it) said <<- c(said, it$message)
        rows <- withCallingHandlers(cholla_validate(fit, screen = TRUE), warning = note)$rows
        c(rows$flagged, any(grepl("{NO_ORDER}", said)))"""
    *flags, has_warned = r(path.parent, code)
    return np.array(flags) > 0, bool(has_warned)


with node() as folder:

    def screened(client, labels):
        table.assign(month=np.repeat(labels, STATIONS)).to_csv(folder / "data.csv", index=False)
        return client(folder / "data.csv")

    right, _ = screened(in_python, months.strftime("%Y-%m"))
    assert (right != is_faulty).sum() <= 2, "the control"
    wrong, words = [], [chr(97 + it // 26) + chr(97 + it % 26) + "x" for it in range(MONTHS)]
    for client, spelling in (in_python, "%b %Y"), (in_shell, "%m/%Y"), (in_r, "%B %Y"):
        flags, has_warned = screened(client, months.strftime(spelling))
        wrong += [f"{client.__name__}, {spelling}: {flags.sum()} flags"] * bool(has_warned or (flags != right).any())
    by_words, _ = screened(in_python, words)
    for client in in_python, in_shell, in_r:
        flags, has_warned = screened(client, random.permutation(words))
        wrong += [f"{client.__name__}, words: {flags.sum()} flags"] * bool(not has_warned or (flags != by_words).any())
verdict(bool(wrong), f"{right.sum()} flags by months, and {by_words.sum()} by words; otherwise: {wrong}")
