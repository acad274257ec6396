"""Under `spelling ignore`, Python took the blanks off a frame's labels before a formula cut them up, so the third
letter of "  1" was missed in silence (N59). And both clients worked a term out a few times for each label, which made
a map with thousands of new ones slow.

A right program gives what tidy labels do without the option, and works a term out about as often for 400 labels as
for 100. A label among so many whose spellings the term tells apart is still refused."""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Findings, accept_refusals, node, r, sites, survey, unless_refused
from cholla.terms import Expression
from verdict import verdict

IGNORE = {"spelling": "ignore"}
table = survey(180).assign(code=np.resize(["  1", " 22", "121"], 180), kind=np.resize(["site0", "road"], 180))
evaluations = []
Expression.on = lambda *given, on=Expression.on: evaluations.append(1) or on(*given)


def in_python(count):
    formula = 'value ~ I(kind.str.startswith("site"))'
    model = cholla.Model(table, formula, reading=IGNORE)
    cells = sites(2 * count, 2).assign(kind=[f"{word}{nth}" for word in ("Site", "site") for nth in range(count)])
    evaluations.clear()
    found = model.predict(PARAMETERS, cells).mean
    right = cholla.Model(table, formula).predict(PARAMETERS, cells.assign(kind="site0")).mean
    findings.means(f"{count} labels in Python", found, right)
    return len(evaluations)


def in_r(count):
    code = f"""calls <- 0; shares <- setNames(1:{count}, paste0("site", 1:{count}))
        share <- function(kind) {{ calls <<- calls + 1; shares[kind] }}
        fit <- function(label, ...) {{
          d <- transform(read.csv("data.csv")[rep_len(1:180, {count}), ], kind = paste0(label, 1:{count}))
          cholla(value ~ share(kind), d, fixed = p, ...)$loglik
        }}
        c(fit("Site", reading = list(spelling = "ignore")) - fit("site"), calls)"""
    gap, calls = r(folder, code)
    findings.means(f"{count} labels in R", gap, 0)
    return calls


accept_refusals("tells them apart")
findings = Findings()
with node() as folder:
    table.to_csv(folder / "data.csv", index=False)
    found, right = (cholla.Model(table, 'value ~ I(code.str[2] == "1") + x', **it) for it in ({"reading": IGNORE}, {}))
    findings.loglik("blanks in Python", unless_refused(lambda: found.loglik(PARAMETERS)), right.loglik(PARAMETERS))
    code = """d <- transform(read.csv("data.csv"), code = c("  1", " 22", "121"))
        fit <- function(...) cholla(value ~ I(substr(code, 3, 3) == "1"), d, fixed = p, ...)$loglik
        fit(reading = list(spelling = "ignore")) - fit()"""
    findings.means("blanks in R", r(folder, code), 0)
    for client in in_python, in_r:
        few, many = client(100), client(400)
        findings.note(many > 1.5 * few, f"{client.__name__}: {few} evaluations for 100 labels, and {many} for 400")

    many = table.assign(kind=[*(f"site{nth}" for nth in range(179)), "Site178"])
    many.to_csv(folder / "data.csv", index=False)
    apart = 'value ~ I((kind == "site178") + 2 * (kind == "Site178"))'
    findings.refusal(apart, unless_refused(lambda: cholla.Model(many, apart.replace("((", "(1 * ("), reading=IGNORE)))
    findings.refusal(
        apart, r(folder, f'cholla({apart}, "data.csv", fixed = p, reading = list(spelling = "ignore"))$df')
    )
verdict(findings.is_bug, findings.seen)
