# A series of labels was matched with the wrong rows

**How it showed.** `regions(labels)` was off by four standard errors, and `validate(groups=labels)` split every group, if the series had the table's index in another order. Found by a tester of the clients.

**Cause.** Rows went by position whenever either index ran from 0, as pandas' default does.

**Fix.** A model and a prediction know whether their index came with a table of pandas. If so, the series is aligned with it. If one of the two indexes may merely count, and the two readings
differ, the call is refused, and says how to choose.

**Tests.** `tests/bugs/clients/a_series_of_labels_is_scrambled.py`.

**Found by a tester of the fix.** One dropped row hid the doubt, as the lengths then differed. The two readings are now compared with the dropped rows allowed for. Test: `tests/bugs/clients/a_dropped_row_scrambles_a_series.py`.

**Found by a tester of that fix.** It raised a `ValueError` beside a sorted `MultiIndex`, which it compared with row numbers. Such an index never merely counts. Test: `tests/bugs/clients/labels_beside_a_multiindex_raise.py`.

Cost: a fresh series beside a shuffled table, or a shuffled series beside an array, went by position and now needs `.to_numpy()`.
