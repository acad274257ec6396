# A deleted dataset left its maps' variances on disk

**How it showed.** The independent review of the promises found P51 narrowed to allow it.

**Cause.** Kept variances are named by all but the values, so nothing tied them to a dataset.

**Fix.** Their file begins with the dataset's hash, and the sweep that erases the dataset's copies erases it too. The sweep also drops those that were unused for eight days, which only a later map did.

A dataset on loan is exempt. The shell's and the clients' maps delete theirs as soon as they end, so [the next hour's](../decisions/next-hour.md) could never use the variances otherwise.

**Test.** `security/a_deleted_dataset_leaves_its_variances`.

Cost: a program that deletes each hour's dataset itself, before it maps the next, now makes first maps.
