# Small tables abort a node, or take its memory

**How it showed.** Found by independent testing of the service under stress, through `POST /v1/tables`.

| File | What happened | Test in `tests/bugs` |
|---|---|---|
| Parquet, nested 5,000 deep | each node that a client tried was aborted | `security/one_small_parquet_file_aborts_the_nodes` |
| Parquet with a long name, or long cells | a node of 512 MiB took 1,500 | `memory/a_parquet_footer_*`, `memory/a_parquet_file_of_long_cells_*` |
| Three workbooks, and labels that grow | it took 800 to 1,300 | `memory/a_small_workbook_*`, `memory/labels_that_grow_*` |
| A long row, and then much bzip2 | it held all memory for work, even after its token was revoked | `memory/one_analysts_table_keeps_all_others_from_memory` |
| Two Parquet files of 25,000 columns | a core was busy long after the client had gone | `hangs/reading_wide_parquet_files_outlives_its_request` |

**Cause.** Libraries parsed an analyst's bytes in the node's process. Their memory was guessed beforehand, and they could be stopped only at checkpoints. The headers of several files were compared in pairs.

**Fix.** [A child process](../decisions/reader-process.md) reads each table, under limits on memory and time, and gives way to evaluations as a search does. A Parquet schema is measured before the library builds it.
`hangs/a_tables_reader_ends_with_its_request_and_its_node` tests each way in which the child ends.
