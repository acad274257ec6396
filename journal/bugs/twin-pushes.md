# Uploads of one file spoiled each other behind a closed port

**How it showed.** From a review of the code. Through a node that nobody could call, one file was uploaded four times at once, and 4 of 16 such uploads were refused as `unavailable`.

**Cause.** That node sends the file piece by piece. A holder keeps one draft for each sender and hash, and a second upload began it anew.

**Fix.** The uploads of one file take turns at each holder. The messages are unchanged.

**Test.** `twin_uploads_through_a_node_that_nobody_can_call_fail`, in `tests/bugs`.
