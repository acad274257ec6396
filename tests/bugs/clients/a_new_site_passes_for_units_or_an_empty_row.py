"""A line that may be a new site is refused, since the predictions below it would shift. Others are counted aloud."""

import contextlib
import io

import cholla
import cluster
from _maps_common import FLAGS, PARAMETERS, Dense, Findings, advised, node, r, sites, survey
from _read_by_all import assert_means, means, shell_refuses
from verdict import verdict

WORDS, NOTE = "may be a site without its coordinates", "Passed over 2 lines"
table, new, findings = survey(40), sites(3, 2), Findings()
named, bare = (it.to_csv(index=False).splitlines() for it in (new.assign(name="a"), new))
with node() as folder:
    data, at = folder / "data.csv", folder / "new.csv"
    table.to_csv(data, index=False)
    words, in_r = ("predict", data, *FLAGS, "--at", at), 'predict(cholla(value ~ 1, "data.csv", fixed = p), "new.csv")'

    def in_python():
        return cholla.Model(data).predict(PARAMETERS, at)

    at.write_text("\n".join([named[0], "m,m,", named[1], ",,", *named[2:], ",,"]))
    assert_means(means(folder, "data.csv", "new.csv"), Dense(table).predict(new)[0])
    with contextlib.redirect_stderr(io.StringIO()) as printed:
        in_python()
    told = {
        "shell": NOTE in cluster.cholla(*words).stderr,
        "Python": printed.getvalue().count(NOTE) == 1,
        "R": r(folder, f'sum(grepl("{NOTE}", capture.output(found <- {in_r}, type = "message")))')[0] == 1,
    }
    findings.note(not all(told.values()), f"counted aloud: {told}")
    for lines in [named[0], "tbd,tbd,Depot", *named[1:]], [*bare[:2], ",", *bare[2:]]:
        at.write_text("\n".join(lines))
        refused = {
            "shell": shell_refuses(WORDS, *words),
            "Python": advised(in_python, WORDS, lambda: None) is None,
            "R": r(folder, f'advised({in_r}$mean, "{WORDS}", NULL)') is None,
        }
        findings.note(not all(refused.values()), f"refused: {refused}")
verdict(findings.is_bug, findings.seen)
