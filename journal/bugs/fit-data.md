# `optimize.data` broke listings and filled a node

**How it showed.** With lists nested 125 deep, or with a key that `serde_json` reserves, one fit made `cholla status`, `fits` and `backup` fail for every operator.
And 256 fits with 16 kB of nested objects each took a node of 512 MiB to 650, again after every restart. Found by the audit of 04f2766.

**Cause.** The field was parsed into a tree wherever a fit's options were read. A tree takes over a hundred times its text, and the parser that accepted it alone refused it inside a listing.

**Fix.** It is kept and shown as text (`api/json.rs`), which also opens the deep records that earlier releases saved. A new one is refused if it is over 32 deep or has a reserved key. It is parsed once, on arrival, and
saved in the same spelling as before, so other people's parsers meet no number or escape that they cannot read. A fit whose record cannot be read, as one with a reserved key never could, is listed with that error. So is such an evaluation.

**Tests.** `tests/bugs/security/one_fit_breaks_the_operators_listings_and_backups.py`, `tests/bugs/memory/fit_options_fill_a_nodes_memory.py`, `tests/test_hostile_requests.py` (the deepest
data that is still taken), and those in `api/json.rs`, `http/fits.rs` and `http/evaluations.rs` (old records).

Cost: `data` that is over 32 deep is refused.
