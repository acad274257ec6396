# A repeated POST got 404 although it had taken effect

**How it showed.** A fit with `optimize`, or an evaluation with `predict_at`, was made, and the dataset that it named was deleted. The same request under the same key then gave `not_found`.
Found by a tester of the cluster.

**Cause.** The node checked and priced the request before the ledger looked at its key.

**Fix.** The node looks up the key first, and compares the request with the one that the key made. That is also how a request to an earlier release is recognized now.
Once the dataset is gone, a search without a `centre` counts as the same as one with it, since nothing tells whether the node had filled it in.

**Test.** `clients/a_repeated_post_is_not_found_after_its_dataset_is_deleted.py`.

Cost: one more read of the ledger for each such request that has a key.
