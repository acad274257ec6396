# A client holds a whole folder of daily files

**Found** independently, by testing the clients and files.

**How it showed.** A thousand files of 300 kB took 300 MB more than one file of the same rows.

**Cause.** To find the header, the start of every file was held at once.

**Fix.** The starts are read as they are sent.

**Test.** `tests/bugs/memory/a_client_holds_a_whole_folder_of_daily_files.py`.
