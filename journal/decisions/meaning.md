# What a fit's parameters mean

## The problem

A fit's parameters are numbers in the units of its data, and they were applied to other data with little of that. Five cases showed it:

| Case | What went wrong |
|---|---|
| `the_shell_applies_a_fit_of_python_to_other_columns` | metres became km, and logarithms values; standard errors were off 17 and 13 times |
| `python_maps_new_values_at_another_centre_than_the_fits` | means moved by 1.5 standard errors |
| `a_start_from_another_region_turns_the_angle` | an angle of 91 for 0 |
| `r_forgets_a_predictions_scale_after_transform` | a region's mean of 2.9 for 28 |
| `a_map_from_an_unconverged_fit_has_no_warning` | nothing said so |

Each client had grown its own checks, one bug at a time: three functions in the shell, units and owners in Python, owners in R. Each lacked what another had.

## The design

A client declares its columns in `optimize.data.meaning`. The cluster completes that to the fit's `meaning`. `Meaning::transfer` (`crates/api/src/meaning.rs`) is the one check.
The shell calls it, and Python, R and HTTP users reach it by `POST /v1/transfers`. A model whose record equals the fit's asks nothing.

- **The check is for each parameter, by its role.** Comparing whole records would refuse a range from a plain fit in a model of logarithms, which is sound and common.
- **The declaration is in `data`,** and not in a field of its own. Earlier nodes refuse a search with a field that they do not know, so a new field could not be used amid an upgrade.
- **It is a route of its own,** and not a field of each evaluation. An optimizer would send the record with every point, and the ledger would store it each time.
- **Estimates are still known by their digits.** The plan was to delete that, as a guess. But an array, JSON and R's `c()` cannot hold a record, and an old case demands that those are checked.
  So the table of digits now holds whole records, in place of the pollutants' names. Subclasses of `float` for every estimate were not tried: `yaml.safe_dump` refuses those.
- **Only a map or a validation moves to the fit's centre.** A likelihood function refuses. If it moved, an optimizer that starts at a fit's estimates would get its first point from one model and the rest from another.
- **Names may differ.** The next hour's values are often another column. So a plain column in another unit still passes, unless a coordinate system tells its unit.

A wrong guess: that only the shell's own fits were given to `--fit`, so that any fit without a declaration could be refused. Two old tests use bare requests, which are in their dataset's own terms.
A search now saves its dataset's axes, and the cluster declares those. Earlier Python and R also declared nothing, but they named their fits, and so a named fit without a declaration is refused.

R's predictions could have had their scale in a column, which `merge()` keeps. But that changes every prediction's columns, and is lost when columns are chosen.
So it is an attribute that is always set, five methods carry it, and a prediction without it is refused. One that an earlier release saved is known by its `error_bound`, which went wherever its mark did.

## Scores

Rows that a huge noise sets aside counted in a validation: an RMSE of 1.04 for 0.12. The scores had three copies, so a fix had to be made three times.
`optimizer::scores::Tally` is now the only one, and `POST /v1/scores` feeds it rows as they arrive. JSON would not do, since a body may have only 475,000 numbers.
It keeps sums for each binary exponent of the noise, as only all the rows tell where the cut is. Scores by group need a tally for each.

The cut is the first gap of 100 times in the noise, beyond the variance of the values below it. That alone would score rows whose huge noises rise in small steps, so 10,000 times that variance is a cut too. `covariance::trust` was the first choice, but by its rule it compares every row with the least noisy twentieth.
Under noise that grows with the value, it would leave the highest sound rows unscored. The search for a shift keeps its own rule, since a change to that would change fits.
That first rule [dropped sound rows](../runs/review-of-meaning.md) where the most precise ones were nearly constant. So the variance is now also that of their predictions, constant rows make no cut, and rows that are really noisy need a gap of 10,000.

Folds are still dealt by each client, as each follows its own seed. Python and R now need the cluster for scores; a Python validation keeps those that it has.

## Smooth terms

R withholds the p-value of a term that the data are worth fewer than 200 independent observations of. The fit now names such terms in `notes`, which all three clients print.
It takes the rows to be equally noisy, where R's tests weigh them, so the two can differ near that limit. A note is no warning: nearly every intercept gets one.
