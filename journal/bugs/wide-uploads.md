# Bad uploads of 10 kB get another analyst's evaluation refused

**How it showed.** Found by independent testing of analysts' input. Beside five such uploads at a time, six of six evaluations that nearly filled the node ended as `too_large`.

**Cause.** An upload reserves 3 MiB. But the CSV library kept eight bytes for each comma of a row before the row was refused, and a header of 1 MiB in another encoding took three times that, in several copies.

**Fix.** Cells beyond the 1,024th are counted and not kept. A new upload's header may have 128 KiB, as a table's may. Stored files with longer ones are still read.

**Test.** `memory/wide_uploads_get_anothers_evaluation_refused`.
