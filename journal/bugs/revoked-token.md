# A revoked token went on acting

**How it showed.** An operator held back the last byte of `POST /v1/tokens`, was revoked, sent the byte, and had a new operator's token. A revoked
analyst's long poll returned a result that was submitted after the revocation. Found by the audit of 04f2766.

**Cause.** The token was looked up once, when the request's head arrived. From then on only its owner's name travelled.

**Fix.** A request's handle on the ledger carries the token's hash. An order goes into the log with it (`Command::Bearer`), and the state machine refuses it if the token is not in
force at that place in the log. A read is checked under the same lock as it is answered, in each slice of a long poll and for each page of a listing. Neither takes a further round trip.
What a request does outside the ledger after a wait (a download, a backup, a trace, a centre, an upload's copies) asks again first.
A long answer now also ends if its node cannot ask: a node that is cut off would never hear of the revocation.

**Tests.** `tests/bugs/security/revoked_token_still_acts.py`, `tests/test_revocation.py`.

Cost: format (a new kind of command in the log; old logs replay as before) and protocol. One more read of the ledger for an upload or a download. Availability: with an issued token, a download does
not outlast a loss of the quorum that is longer than a call's timeout.
