# With the manual's certificate, clients cannot fail over

**How it showed.** Found by independent testing of the operator's tools. A backup through a node that does not vote failed, and Python ended with the one node that it was given. The same page of the manual promised a flag that is gone.

**Cause.** A node announced its resolved address, and the manual's certificate has only names.

**Fix.** Under TLS a node announces the host that it was given. Without TLS it keeps the address, which a client need not resolve. The flag has left the manual.

**Tests.** `clients/the_manuals_certificate_stops_failover_and_backups` and `clients/the_manual_names_a_flag_that_stops_a_node`.
