# Clients given `https://` sent their token in the clear

**How it showed.** Only one node had a certificate. When it failed, Python and R went on to the others over plain HTTP, with the token and the data. Found by the audit of 04f2766.

**Cause.** They learn of further nodes from the status, and took any scheme. Only the command line filtered.

**Fix.** If every server that the user named is `https://`, they learn only of such nodes.

**Test.** `tests/bugs/security/clients_given_https_send_their_token_in_the_clear.py`.

Cost: availability. Such a client has fewer nodes to fail over to.
