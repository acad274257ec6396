# New sites over HTTP were checked less than data

**How it showed.** Found by independent testing of the promises. A covariate of -9999 or a weight of 99999 in the dataset of `predict_at` was used, though its upload had noted the code.
And four regions with numbers of 18 digits came back as one row.

**Cause.** Only the doubts of the fit's own dataset were looked at. Regions were compared as doubles.

**Fix.** We went through every column that a request reads from new sites.

| Column | Now |
|---|---|
| Coordinates | A code refuses the upload, as before |
| Covariates, `time`, weights | A code refuses the request |
| Replicates, effects | Text and numbers from 2^53 on are refused, as before |
| Regions | If one has a number from 2^53 on, the text is read again, and two that round to one double are refused. In `predict` the text is gone, so any such number is. A code is let through: a negative one is in no region, and another gets a row of its own |

`1.1` and `1.10` are still one region, since the API defines regions by their numbers.

**Tests.** `clients/a_code_for_a_gap_among_uploaded_new_sites_is_used` and `clients/regions_with_long_numbers_merge_over_http`, in `tests/bugs`.
