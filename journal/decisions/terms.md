# One kind of term, and its basis in the fit's record

## The problem

Twenty cases of independent testing had one cause. The mean's terms had guards, a learnt basis and a way to new sites. A scale, a slope and a mark each had a part of that, in each of three clients.
And all code for other rows assumed that a term's coefficient is estimated afresh, which holds only for the mean. The search below finds a fault in 23 of its first 90 seeds on 5f7bdd7f.

## The design

**The record.** `scale_bases` and `slope_bases` say what each variable took from the fit's rows: its levels, what it has learnt, a digest of its cells, its units and constants, and whether it reads the longitude.
`mark_bases` does the same for R's computed times and kinds. `api/src/bases.rs` is the one comparison. The fields travel in `optimize.data`, which the ledger does not read, so no format changes. An earlier node passes over them, so clients still send `scale_basis`.

**Other rows get the fit's basis where they can.**

| Client | One kind of term | Other rows |
|---|---|---|
| shell | one list of columns, added by one function | `Terms::fit` gives a factor its levels, and `longitude.rs` turns the cells |
| Python | `Columns` and `Formula`, which describe their `Variable`s | `Data.with_terms_of` begins formulaic's state from the record |
| R | `terms.R`, and guards that take all the formulas | the columns of a scale or a slope are read as the fit's new sites are |

## Options that lost

- **Refusing all other rows in Python.** It was the rule for a scale. But the next hour's map is what the option is for, and one silent sensor changes every knot.
- **Letting a likelihood take the fit's basis too.** An optimizer that starts at a fit's estimates would get its first point from one model, and the rest from another.
- **Learning from sorted rows,** so that any order gives the same bits. That changes the bits of every basis, and a fit that an earlier release submitted would no longer be of its own data.
- **Comparing what was learnt within a tolerance.** A centre of 1e-17 has no size to be relative to, and the client does not see the input of a nested call. A digest of the cells needs no tolerance. The scale's centre does have one, from its terms' deviations.
- **Recording the levels of every slope.** A term that is 1 for one level is the same whatever other levels there are, so that would refuse sound work. Only other codings record them.
- **Turning the shell's coordinate itself.** A site at 2 degrees beside data at 350 becomes 362, which no dataset may have. The term gets a column of its own.
- **Refusing every function that is not known to go row by row, on R's later rows.** That broke programs that were right. Such a variable passes if the fit's rows and the later ones give the same apart as together.
- **Refusing `at - as.Date(...)` at new sites in R.** Saved fits with it were right unless a new site changed the unit. The unit is kept instead.

## What is still not checked

- A plain column in another unit, and numbers that were rounded to 10 digits. Nothing tells those from sound input.
- Python's bare `Parameters` that a release without records pickled, and R's parameters that were taken from a saved fit before the package was loaded.
- The levels and longitudes of a fit that the shell of 5f7bdd7f saved, since its JSON has neither them nor its rows. Its scale is refused only if all the rows are over half a turn from its centre.
- R's `nugget_by` that depends on the other rows, in a likelihood of other rows. `predict(data =)` refuses it.

## The search

[`tests/terms`](../../tests/terms/README.md) holds each answer against dense algebra. On the mended clients, 3,000 fresh seeds found nothing, in a quarter of an hour on three cores.
