# The journal

| Folder | One file for each | It has |
|---|---|---|
| [decisions](decisions) | design decision | the problem, the options with their numbers, and the wrong guesses |
| [bugs](bugs) | bug, or family of bugs | the cause, the fix and what it costs. It tells of the bug as it stood then; [`open.txt`](../tests/bugs/open.txt) has the cases that fail today |
| [runs](runs) | check, review or measurement | the commit, the seeds, and what was found |

[open-leads.md](open-leads.md) has what may be wrong, and has no case yet.

There is no index to keep. An entry begins with its title, and may have a one-line summary below that, after `> `. `scripts/journal` prints those:

    scripts/journal decisions
    scripts/journal | grep -i recovery

Figures are true of the commit at which they were taken. Most come from shared machines, so trust ratios within a table and little else.

*The brief* is the statement of what Cholla was to do; [its promises](../docs/promises.md) are what remains of it here. *The design*
is the plan that was written before any code, and *the study* the experiments behind that plan. They are not in this repository.

The whole tile factor was the only method until [multiscale](decisions/multiscale.md), which is now tried first from 6,000 sites.
