# `cholla up` never formed without its `ports.json`

**How it showed.** A lead from independent testing. After `ports.json` was removed, a cluster of three did not form.

**Cause.** The command took the folder for a new one, and drew new ports. The ledger knows its voters by address, so all of them had moved.

**Fix.** Each ledger remembers its node's address. Without the file, the command works out the ports and the number of nodes from those (`cli/local/up.rs`). A cluster of one still gets new ports, since it works at any address.

**Test.** `hangs/cholla_up_without_its_file_of_ports_never_forms`.

Cost: none while the file is there.
