# Dropping rows to predict them

> Dropping rows to predict them, where leaving out fails.

**Problem.** Leaving out goes by the factor of all the data, and takes a row or a site off it by subtraction. That [fails](../bugs/huge-variance-left-out.md) where the row holds nearly all that is known of a coefficient,
or where [its values are huge](../bugs/far-sites-left-out.md). And it takes one row at a time, so [faults vouch for each other](../bugs/faults-vouch-for-each-other.md).

| Option | |
|---|---|
| A further solve after the check | Not built. It needs new tasks in each of four methods, and a new lemma. |
| A huge known noise on those rows | Not built. Their variances would again be differences, and large panels take no noise. |
| **A further attempt, on the other rows, that predicts at listed sites** | Chosen. It has the bounds and the retries of any prediction, under every model. |

**Design.** The attempt that wants a hold-out travels inside it through the ledger, and goes on with what it finds, or without if it is refused or too large.
The held rows become new sites by their numbers, so labels of text and pollutants need no columns. A result is too long for the ledger, so leaving out is done once more at the end, and then has those rows replaced.
Up to 5,000 sites a hold-out is in all double, since the errors of regressions grow with the values.

**Limits.** One request has hold-outs of two million rows in all, but at least 4 and at most 200. It gives up after eight refusals, which is what a factor with a level for each site causes.

**Cost.** Nothing, unless such a row exists. Then an evaluation for each, and the leaving out twice. So it is too for a site, or from 80,000 sites for a row, that truly determines a coefficient alone.
A hold-out has all the rows on every node.

**Not done.** Between about 3e4 and 1e6 times the others' covariate, a row's variance is finite but loose: its bound was up to 29% at 1e5. It has the usual warning, and is not held out. Nor is any row's `inf` in a screening.
