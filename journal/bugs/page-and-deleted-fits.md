# The page went stale while its analyst predicted

**How it showed.** It said "there is no such fit" in 34 of 89 looks. Found by a tester of the clients.

**Cause.** A prediction's fit is deleted at once, often between the page's listing it and asking for it.

**Fix.** What has gone since it was listed is passed over.

**Tests.** `test_a_fit_that_is_deleted_once_it_is_listed_is_no_trouble` in `tests/test_page.py`.

Cost: none.
