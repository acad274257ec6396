# TLS

> The wire.

Tokens crossed the network in the clear, and so did datasets and tiles. Sites differ: some expose the API to a campus
and keep the nodes on a private fabric, and others trust no wire. So there were two switches, both off by default. The one between nodes
is now [always on](../bugs/borrowed-proof.md), and the commands below that choose it are as they were then.

## The API

rustls, with the operator's certificate. Its `ring` provider was tried first, because it builds faster; this version
of rustls deprecates it for having no post-quantum key exchange, so we use `aws-lc-rs`. The client trusts the system's
store or `SSL_CERT_FILE`, as curl and Python do. A client that was given `https://` ignores the `http://` nodes that it
learns of, so that failing over cannot leak its token.

## Between nodes

Nodes share a secret already, and an operator should not need a certificate authority for a thousand of them.

| Option | |
|---|---|
| Certificates from the operator | a second set of credentials to issue and renew, for no more than the secret proves |
| One key pair derived from the secret, pinned by all | any stranger who connects gets the public key, and can test guesses of the secret against it. The handshake was built to give nothing away |
| **A random key for each process, and the existing proof of the secret inside the session, covering its exported keying material** | chosen. Nothing to configure |

Only the last was built. A test puts a relay that decrypts between two nodes; both ends refuse it.

## What it costs

A 32-core Xeon with AMX, shared with other work (load 20 to 45), so the figures are noisy. All runs are listed.

`cargo run --release -p cholla-transport --example stream [-- --tls]`, both ends on one thread, two runs:

| Parcel | Plain | TLS |
|---|---|---|
| empty, one at a time | 6.0, 4.8 µs | 6.4, 7.8 µs |
| 128 KiB | 1,992, 3,395 MB/s | 869, 1,307 MB/s |
| 12 MiB | 923, 925 MB/s | 418, 447 MB/s |

One evaluation of 24,000 sites (medium case) forced across four one-thread nodes on loopback, which moves 1.39 GB. A
plain and an encrypted cluster took turns. CPU time is the four processes', from `/proc`.

| | Plain | TLS |
|---|---|---|
| wall, s | 4.72, 3.06, 2.39, 3.29, 3.36, 3.31 | 5.20, 2.54, 2.87, 2.99, 3.31, 3.16 |
| CPU, s | 16.8, 11.5, 10.2, 13.3, 13.8, 13.4 | 19.0, 12.4, 12.6, 13.7, 15.8, 15.0 |
| of that, outside tasks | 2.1, 1.5, 2.1, 2.7, 3.5, 3.1 | 3.0, 4.0, 3.3, 3.7, 4.7, 4.2 |

That is about one core-second for each gigabyte, or 12% more CPU here. Wall time hides it, because the sockets had
other cores to run on; a one-core node would pay it in full. It was not measured on separate machines. The factor's
checksum was the same in all twelve runs.

## Under faults

`python -m checker --nodes 7 -- --tls-between-nodes` (seed 1): 59 faults, 37,463 saved evaluations, 16 of 16 promises
kept. An earlier run on five nodes has no verdict: a time limit that we had put round it stopped its nodes half way.
