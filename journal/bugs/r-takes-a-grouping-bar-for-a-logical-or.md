# R takes a grouping bar for a logical or

**Found** by the independent review of other packages' public bug reports.

**How it showed.** `effects = ~ 1 | station` put all rows in one group, and so did `nugget_by` and `replicate`. `effects = ~ a + b` meant their combinations.

**Cause.** The bar was worked out as R's "or", and a sum was joined for effects as it is for replicates.

**Fix.** `1 | g` names the groups `g`. Any other bare bar is refused unless both its sides are truth values. Effects that read as crossed or nested are refused. See [the design](../decisions/terms.md).

**Cost.** `effects = ~ a + b` must be written `~ a:b`.

**Test.** `tests/bugs/clients/r_takes_a_grouping_bar_for_a_logical_or.py`.
