# Clients counted total time, and not silence

**How it showed.** A map of over 3 MB could not be fetched below 2 Mbit/s. A fit of 10 million sites could not be opened. Ctrl-Z for a minute
destroyed a local fit. A backup stood still for ten minutes when its node went silent, and then failed. Found by the audit of 04f2766.

**Cause.** A try had 15 s in all, whatever arrived meanwhile, and a backup's downloads had 600 s to make up for that. Patience was a deadline on the
clock, so the time for which the client was stopped used it up.

**Fix.** One rule in the shell, Python and R. A try ends after 15 s of silence. If its node still answers `/v1/ready`, it was at work on the request,
and later tries get four times as long, up to 16 minutes. No try uses up more patience than its own limit.

**Tests.** In `tests/bugs/hangs`: `a_slow_link_can_never_fetch_a_map`, `a_fit_of_many_sites_can_never_be_opened`, `a_suspended_fit_is_lost_when_it_is_resumed` and
`one_silent_node_hangs_and_then_fails_a_backup`. For Python and R, `test_a_node_that_is_at_work_on_a_request_is_waited_for`.

Cost: a request that takes a node over 15 s is sent twice or more. A second silent node in a row costs 20 s, where it cost 15. R notices silence
after a POST up to 6 s later than the others, because curl averages its speed.
