# An upload near the quota was acknowledged, and not stored

**How it showed.** All copies of a dataset were damaged, and its owner uploaded it again with little room left in the quota. The answer was 200, and no disk had the file.
A map or a list of new sites that its owner had already took the same path. Found by the audit of 04f2766.

**Cause.** A file that the quota has no room for is only hashed. If its owner had a dataset with that hash, that was taken for proof that it was stored.

**Fix.** Such a file now goes the way of any other: it is acknowledged once enough disks have just verified and synced it, and the ledger has recorded that.
If its owner has a dataset that lacks copies, the file is kept as it arrives, up to that dataset's length, and so repairs it. If the damage was not known yet,
the upload fails as `unavailable` and makes it known, and the client's next try repairs it.

**Tests.** `tests/bugs/lost-data/upload_near_the_quota_is_acknowledged_but_not_stored.py`, and `test_uploading_again_repairs_unnoticed_damage_although_the_quota_is_full`.

Cost: a repeated upload near the quota has the holders hash the file. While an analyst has a dataset that lacks copies, each upload may take that much disk beyond the quota until it ends.
