# A review of the scale

> Two faults of `local(KM)` were found and mended. Lemma 70 now has all its terms, and a test that needs them.

## Found

- **An answer could depend on what a node had been asked before.** A node keeps a `local` term by its mean and its known noise. But the mean's first fit also went by `nugget_by`, if one kind's values varied far more than another's.
  The scales then differed by 3e-5, and the members of one gang could hold different terms. The term now takes no notice of the kinds.
- **A `local` term that spans the map read each row's own error back.** Such a term differs between rows only by the error that each leaves out, so a negative parameter fits them all. `local(15)` on a unit square gained 29 in log-likelihood on 400 rows.
  It warned only of a bound. The parameter is no longer sought below 0.
- **Lemma 70** dropped the product of the solution's error and the mean's. It is now in the bound. We found no case that needs it, so no test does.
  The whole term could be taken out unnoticed, because Lemma 22's first term hides it while the values suit the model. With values a hundred times too large, the error is 9 and 300 times the bound without it.

## Held

On 500 rows, against dense algebra, by both methods and in all double: a constant column, columns of 1e-30 and 1e90, one row whose scale is e^60 or e^-60, a centre 150 deviations away, replicates, repeated rows with effects, and no nugget.
In the shell, gaps, factors, unknown levels and new sites without the column were each handled or clearly refused. The shell and Python gave the same fit for a factor.
`local` costs no more on 10 stations of 4,000 rows than on 40,000 sites. The deepest stack of a node held 1.3 of its 8 MiB after a fit with a scale.

## Left

- The default centre is the mean as a double. For a column of 1e15 plus up to 1,000, that moves the log-likelihood by 9e-5 from that about the exact mean. About the rounded one it is within its bound, and the manual now says which is meant.
- A saved fit with a factor in its scale is refused on rows that lack one of the levels. `nugget_by` keeps its levels.
- With known noise and one row's scale at e^-60, the gradient's bound is 1e16, though its error is below 1e-4.
- No forecast of memory counts the `local` term's tree. We did not try it on tight nodes, nor did we try R.
