# A full disk refused a backup that fitted in a quarter of the memory

**How it showed.** Found by the independent testing of operations. On a full disk, a ledger of 38 MiB was "too large to copy in memory" under `--memory 256MiB`.

**Cause and fix.** The limit was a quarter of the memory for evaluations. It is now a quarter of `--memory`, as the manual says. The copy is not reserved, as before.

**Test.** `hangs/a_full_disk_refuses_a_backup_that_fits_in_a_quarter_of_the_memory`.
