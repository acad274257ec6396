# One file meant three things

**How it showed.** R fitted half of a cut-off gzip file, and lost the rows between two inch marks. Trailing commas shifted every column in both clients. pandas split one label in two.
One `?` made a factor of a covariate. The labels `2021.1` and `2021.10` merged, as did long serial numbers and words in another encoding. Parquet's decimals became a factor, and its bytes were blank.
Found by the audit of 04f2766.

**Cause.** The clients left reading to `pandas.read_csv` and `read.csv`, which guess a column's type before anybody knows its use, and mend broken files in silence. The command line read labels as doubles if it could.

**Fix.** [One set of rules](../../docs/data.md). Each reader splits a file strictly and keeps every cell as text (`cli/data/lines.rs`, `files.py`, `files.R`). The model's use of a column then says what
its cells mean (`cli/data/columns.rs`, `cells.py`, `cells.R`). R reads a compressed file from a copy with one more part at its end, which comes out only if the file was whole.

The cluster must compare numbered labels by value, as a request's new sites are doubles. It now refuses a column in which that would merge two spellings, or that is not UTF-8.
The ledger records `checks_labels` with each new file, so a file that an earlier release stored is read as it was.

Having the program read for both clients lost: R must read CSV where there is only a remote cluster.

**Tests.** `tests/clients/test_files.py` puts each of its files to all three, against a dense solution. In `tests/bugs/clients/`: `r_loses_rows_of_a_csv_in_silence`, `trailing_commas_shift_the_columns`,
`a_large_csv_splits_a_label_in_two`, `numbers_become_a_factor`, `replicate_labels_are_merged_as_numbers`, `labels_in_another_encoding_are_merged` and `keep_blanks_a_column_of_uuids`.

Cost: the clients read CSV more slowly, and the command line makes one more pass over it. A covariate that Parquet stores as text is now a factor at the command line and in R, as it was in Python.
A column of labels with both `1` and `1.0` is refused. The ledger's records of a file have one more field.
