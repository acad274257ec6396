# A saved fit lost the order of numbered classes

**Found** by the independent testing of the clients. With `pd.cut(h, bins, labels=[1, 2, 3])` and `I(band > 1)`, a fit was saved, but `cholla.load` refused it.

**Cause.** Parquet keeps only text as categories, so such a factor is rebuilt from a list of its levels, which did not say that they have an order.

**Fix** (`saving.py`). The file lists its ordered factors. In an earlier file all numbered factors count as ordered, since that only allows more. The replicates do not, since a screening would go by that order.

**Cost.** None. **Test.** `clients/a_saved_fit_loses_the_order_of_numbered_classes`.
