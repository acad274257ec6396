# Acknowledged parts were shown as missing after a restart

**How it showed.** Found by independent testing against a record of requests. For a second or two after all nodes had restarted, an open upload listed all its parts as `missing`. Nothing was lost.

**Cause.** The listing used the test for finishing an upload, which counts only copies that have been checked since their holders returned.

**Fix.** A part is missing only if the cluster cannot mend it: no member has it and no holder went within the last 30 s, or its one copy cannot be copied. Finishing still waits for checked copies. The cost is that a part whose holders are all gone for good is asked for 30 s later, and finishing is `unavailable` meanwhile.

**Test.** `an_upload_shows_acknowledged_parts_as_missing_after_a_restart` in `tests/bugs`, and `a_part_that_has_lost_its_disks_is_missing_again`.
