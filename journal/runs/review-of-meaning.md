# An independent review of a fit's meaning, and of the scores

Of e138cb31 to ffa6bde1, and 81fdf608, on real nodes. [The decision](../decisions/meaning.md) has the design.

## What broke, and is mended

| Input | Was | Is |
|---|---|---|
| Rain on 300 sites, with a noise of `(value / 5)^2 + 1e-6` | all 149 wet rows counted as set aside: an RMSE of 2e-5 for a map that is zero everywhere | 3.19 |
| Counts, with a noise of `count + 0.001` | 189 rows left out: an RMSE of 0.0017 | 2.01 |
| 30 precise rows of background beside 270 with a noise of 1 | 270 left out: 0.58 | 1.05 |
| Two kinds of sensors, with true noises of 0.01 and 100 | the cheap ones left out | all scored |
| A printed validation in Python | did not tell of rows that it left out | does |
| R's `~ I(east / k)`, after `k` has changed | the fit's range was applied in the other unit | refused |
| A prediction that R saved at 2bd36ceb | refused by `cholla_regions()`, though it had lost no mark | works |
| `--fit` with `zinc ~ lon + lat` from Python or R | "no column is named `(lon)`" | works |
| `--fit` with a factor from Python or R | "no column is named `kind[T.b]`" | says why, and what to do |
| 16 KiB of expressions to `/v1/transfers` | 0.1 s on a thread that serves other requests | on a blocking thread |

The first four were new: 2bd36ceb scored all those rows.

## What held

- Ten kinds of `fit.json` from the shell of 2bd36ceb give the same log-likelihood and scores, within 1e-12.
- Seven kinds of fit that R saved at 2bd36ceb, and five that Python saved and pickled, predict and validate as before. So do a pickled estimator and pickled validations.
- Of 26 fits that Python made, the shell gave each one's log-likelihood or refused it. None was wrong.
- Other kinds of times, responses, labels and centres are refused, also in the scikit-learn estimator and in a screening.
- Scores of 800,000 rows take 0.55 s in Python, against 2.0 s, in the same 48 MiB.
- NaN, infinities, negative variances, 25 MB of random bytes and extreme levels get scores or a clear error. `tests/test_siege.py` passes.
- The search among combinations, seed 157055414: none of 41 cases was wrong. Sixteen of its cases of folds passed after the changes above.

## What earlier programs lose

| Change | Verdict |
|---|---|
| `--fit` refuses fits of earlier Python or R, and some bare requests' | Kept. The manual promised only what `cholla fit --json` prints, and these gave wrong maps |
| Python and R need a cluster for scores | Kept. A saved validation holds its scores. For another level, or for an earlier pickle, Python uses its default cluster |
| An optimizer may not start exactly at a mismatched fit's estimates | Kept, since that call cannot be told from any other. The message and the changelog say to round them |
| `cholla_regions()` refuses what has lost its mark, as sf's `transform()` makes it | Kept. It cannot be told from logarithms, and the message says what to add |

## Changed tests

`tests/combinations/questions/folds.py` still holds the scores of the scored rows to 1e-8. It takes the number of rows left out from the answer, and allows any cut from 50 to 1e8 times the values' variance.
That is sound, but its noises never depend on the values, so it could not find the first rows above. `test_sound_rows_are_scored_although_others_are_far_more_precise` does.

The unit test of graded noises now expects 46 rows and not 50, since its predictions' variance of 1 counts in place of its values' of a half.
