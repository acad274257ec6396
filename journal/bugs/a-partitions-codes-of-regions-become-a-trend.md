# A partition's codes of regions become a trend

**Found** by independent testing of the fixes for clients.

**How it showed.** Text such as `01`, `06` and `36` is a factor in one Parquet file. In a folder that is partitioned by it, the shell, Python and R fit a trend, in silence.

**Cause.** The names of folders have no types, and the reader takes them as it does a CSV file's cells (`open_one` in `crates/table/src/formats/many.rs`).

**Fix.** A partition is text if pandas has noted that in the files. Without that note, a term with leading zeros is refused until it is declared a factor.

**Test.** `tests/bugs/clients/a_partitions_codes_of_regions_become_a_trend.py`.
