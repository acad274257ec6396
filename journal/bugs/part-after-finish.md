# A part that was repeated after its upload had been finished was `not_found`

**How it showed.** A client that had missed the answer to a part sent it again under its key, after another thread had finished the upload. It was told that there was no such upload, and to open a new one.
So was one that repeated the opening. Found by independent testing.

**Cause.** A key led to the upload, and the record forgot an upload when it became a dataset.

**Fix.** From format 19 the record keeps each owner's last 1,024 finished uploads with their datasets, and answers from the dataset's parts. Other bytes are a `conflict`, as before the end.

**Test.** `test_the_requests_of_an_upload_are_answered_again_once_it_is_finished`.

Cost: up to 16 kB of the record for an owner.
