# A series with a repeated index is scrambled

**Found** by the independent testing of the clients.

**How it showed.** After `pandas.concat` and a sort, a series of regions or groups went by position.

**Cause.** That was the fallback whenever an index repeated.

**Fix.** A series whose own index shows another order than the table's is refused.

**Cost.** None.

**Test.** `tests/bugs/clients/a_series_with_a_repeated_index_is_scrambled.py`.
