# Four faults of the reader's own process

Found by independent testing of [that change](../decisions/reader-process.md), before its release. The first three came with it.

| How it showed | Cause | Fix | Test in `tests/bugs` |
|---|---|---|---|
| Two workbooks of 600,000 rows, sent at once, never ended | Each held over a third of the memory for requests, so each gave way to the other after two seconds | A table that needs so much is a chore | `hangs/two_analysts_workbooks_displace_each_other_for_ever` |
| 18 of 24 small tables were `unavailable` on an idle node | Each held 3 MiB while it waited for 6 | A table gives back what it holds before it waits | `memory/small_tables_that_come_together_are_refused` |
| 583 kB of Parquet took a node of 512 MiB to 1,234 | zstd has a context for each column, from C's allocator | The child also goes by its resident size | `memory/zstd_columns_take_a_node_beyond_its_memory` |
| A footer with a field of the wrong kind overflowed the shell's stack | Our guard went by a field's kind, and the library by its number, so they saw different schemas | The guard demands the right kinds, and the library gets only the schema that was measured | `security/a_mistyped_parquet_footer_aborts_the_shell` |
