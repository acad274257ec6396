# The shell opens all files of a folder at once

**Found** independently, by testing the clients and files.

**How it showed.** 4,400 files were too many under a limit of 4,096.

**Cause.** All were opened before any was read.

**Fix.** Each is open only during a read.

**Test.** `tests/bugs/clients/the_shell_opens_all_files_of_a_folder_at_once.py`.
