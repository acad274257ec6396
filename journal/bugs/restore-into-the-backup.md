# A restore wrote into its own backup

**How it showed.** The independent testing of storage saw it again: `cholla restore b --dir b` added a token, ports and a node's folder to the backup.

**Cause and fix.** Nothing compared the two folders. A target within the backup is now refused, also through a link.

**Test.** `lost-data/a_restore_writes_into_its_backup`.
