# A proxy's passing faults ended a client's work

**Found** independently, by a review of the code, and by running one set of faults against all three clients.

**How it showed.** A 408 or a 429, or JSON that was cut short, was called a wrong URL. R did not check the length of a table, and Python let a bare `ValueError` out for one cut in its first line. Parts that never arrived were sent without end.

**Cause.** Only statuses from 500 were retried, and lengths were checked after the loop of tries, if at all.

**Fix.** An answer is decoded within that loop, and these faults are retried. Python and R give up an upload after ten rounds without progress.

**Test.** `tests/clients/test_proxies.py`.
