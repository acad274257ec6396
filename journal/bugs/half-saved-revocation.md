# A cluster of one acknowledged a revocation whose file had failed

**How it showed.** Found by review. If `revoked/` could not be written, the node only logged that. An older ledger then accepted the token again.

**Fix.** The request gets an error, which says that the token is refused for now and must be revoked again. The folder is made at the start, so that on a full disk the empty file still finds room.

**Test.** `security/a_revocation_whose_file_failed_is_acknowledged`.
