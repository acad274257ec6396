# Backup and restore mishandled their folders

**How it showed.** Found by a review of the code. A backup into a mount point or a link failed after all its work. A refused restore left the datasets behind. Any file that ended in `.part` was erased from `datasets/`, even in a backup.

**Cause.** The draft was renamed onto the folder. Datasets were written outside the draft. Drafts were known by their ending alone.

**Fix.** A folder that exists gets the draft's contents. A restore that fails erases what it added. A draft's name must begin with a hash.

**Test.** `backup_and_restore_mishandle_their_folders`, in `tests/bugs`.
