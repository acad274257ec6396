"""Half a year of hourly files is 4,400. Under a hard limit of 4,096 open files, which is the kernel's default, the
shell refuses the folder: "Too many open files". Python reads it under the same limit.

A right program opens each in its turn.
"""

import resource

import cholla
from _maps_common import FLAGS, PARAMETERS, Findings, agrees, node, shell, sites
from verdict import verdict

FILES = 4400
table, findings = (
    sites(FILES, 1).assign(value=lambda it: it.x % 7, day=lambda it: it.index // 24),
    Findings(is_sound=True),
)
header, *rows = table.to_csv(index=False).splitlines()
with node() as folder:
    (folder / "hours").mkdir()
    for hour, row in enumerate(rows):
        (folder / "hours" / f"{hour:04}.csv").write_text(f"{header}\n{row}\n")

    def in_shell():
        return (shell("loglik", folder / "hours", *FLAGS, "--intercept", "--replicate=day") or {}).get("loglik")

    right = in_shell()
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    assert agrees(cholla.Model(folder / "hours", replicate="day").loglik(PARAMETERS), right)
    findings.loglik(f"{FILES} files", in_shell(), right)
verdict(findings.is_bug, findings.seen)
