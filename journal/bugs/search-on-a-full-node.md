# A fit waited on a full node, beside idle ones

**How it showed.** While one analyst's evaluation filled one node of three, another's fit had no evaluation, and that node did not answer `POST /v1/fits`.
Found by the audit of 04f2766.

**Cause.** A fit goes to the member that drives fewest, and its search waited there for memory for as long as the run lasted. So did the check of its options.

**Fix.** A node's heartbeat names the smallest search that waits for memory, and the leader gives that fit to the member with most free, if that is enough. It is judged when the search waits,
and not when the fit is opened, so it also covers a run that comes later and a driver that takes over. One leader moves a fit at most four times, since each move begins the search again.

A request waits two seconds for that memory. Then the fit is opened unchecked, since its driver makes the same check. A refusal would have failed sound work whenever all nodes are busy.
A centre is [found without that memory](centre-on-a-full-node.md).

**Test.** `tests/bugs/memory/one_analysts_run_keeps_anothers_fit_from_starting.py`.

Cost: on a full node, unsuitable options show as a failed fit, and not as status 400.
