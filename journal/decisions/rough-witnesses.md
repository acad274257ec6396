# Rough witnesses, and near pairs that were made twice

> A witness that agrees only to within a slack, which is charged once; kept rules for sums of entries.
