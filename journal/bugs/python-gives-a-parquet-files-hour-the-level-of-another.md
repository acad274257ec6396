# Python gives a Parquet file's hour the level of another

**Found** by the independent testing of the clients.

**How it showed.** Where the data's hours were labels with offsets, zoned new sites in Parquet got the hour before.

**Cause.** Their moments lost their zone, and were then read on the labels' clock.

**Fix.** Beside labels, a moment keeps its offset.

**Cost.** None.

**Test.** `tests/bugs/clients/python_gives_a_parquet_files_hour_the_level_of_another.py`.
