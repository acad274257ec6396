# A restore revives a token that was revoked after the backup

**How it shows.** Take a backup, revoke a token, and restore the backup. The token works again. Found by [an attack on the fixes](../runs/attack-on-access.md).

**Cause.** The revocation is part of the history that the restore gives up.

**Why there was no fix at first.** The backup is the same whether or not a token is revoked later, and the old cluster may be gone. Revoking every token at a restore would close the gap, but issued tokens are promised to stay
valid. `cholla restore` and the manual tell the operator to go through the tokens.

**Fix.** A restore now revokes every token after all.

**Test.** `tests/bugs/security/a_restore_revives_a_token.py`.

Cost: each analyst needs a new token after a restore.
