# A receipt vouched for a lagging log once a local pair had grown

**How it showed.** Found by independent testing of [the receipt](local-pair-lost-a-folder.md), before its release. A third node led and saved a result. After two disks were lost, the cluster denied it where it should have waited.

**Cause.** A restart of `cholla up` made a new receipt, which the third node did not keep up.

**Fix.** A leader removes the receipt unless the voters are just the two local nodes.

**Test.** `lost-data/a_receipt_vouches_for_a_lagging_log_once_a_pair_has_grown.py`.
