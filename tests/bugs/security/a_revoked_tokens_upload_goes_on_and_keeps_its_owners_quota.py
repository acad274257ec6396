"""A token is revoked while an upload of its is arriving. The node goes on taking the body, and writing it to its disk,
for as long as the sender likes. All that time the upload holds its whole `Content-Length` of the name's storage, so
the analyst's new token is refused as `over_quota`. No list shows that upload, and no operator's command ends it. At
the slowest pace that is allowed, 32 kB/s, one body of 4 GiB lasts 37 hours, and three hold all of the default quota.
A `POST /v1/scores` that was begun before the revocation is even answered with 200.

It breaks P62 ("A request that has begun is `unauthorized` from the moment that its token is revoked") and P67 (a
quota is not used up by what is gone), in the very case that `cholla token issue NAME --inherit` is for: a token that
has leaked.

Cause: the token is looked at again only after the last byte, in crates/node/src/http/datasets.rs:102 (`take_in`),
and never in http/scores.rs:74-96. The charge goes by the caller's name, with no token
(record/src/state/arrivals.rs:38). Only answers are supervised (http/pacing.rs:74), and a table's reading
(http/tables.rs:52).

A right program ends a body within seconds of the revocation, as it ends a download, and gives its charge back. In
the control the sender hangs up by itself.
"""

import socket
import struct
import threading
import time

from _operator_nodes import Site
from _security import answer_on
from cluster import Refused
from samples import sites
from verdict import verdict

QUOTA, PATIENCE = 64 << 20, 30
ROWS = sites(400).split(b"\n", 1)[1]


def begin(site, token, path, length, first):
    host, port = site.urls[0].removeprefix("http://").split(":")
    connection = socket.create_connection((host, int(port)), timeout=30)
    connection.sendall(
        f"POST {path} HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {token}\r\nContent-Length: "
        f"{length}\r\n\r\n".encode()
        + first
    )
    return connection


def used(site, name):
    return next((it["used"]["storage"] for it in site.call("GET", "/v1/quotas")["accounts"] if it["name"] == name), 0)


def after_a_leak(site, name, hangs_up):
    """The bytes that were taken after the revocation, and the refusal that the new token still gets after a while."""
    leaked, leaked_id = site.issue(name)
    connection, sent, stop = begin(site, leaked, "/v1/datasets", QUOTA - 1000, b"x,y,value\n"), [0], threading.Event()

    def trickle():
        with connection:
            try:
                while not stop.wait(0.2):
                    connection.sendall(ROWS)
                    sent[0] += len(ROWS)
            except OSError:
                pass

    threading.Thread(target=trickle, daemon=True).start()
    while used(site, name) < QUOTA // 2:
        time.sleep(0.1)
    assert site.run("token", "revoke", leaked_id).returncode == 0
    before, fresh = sent[0], site.run("token", "issue", name, "--inherit").stdout.strip()
    if hangs_up:
        stop.set()
    deadline = time.monotonic() + PATIENCE
    while True:
        try:
            site.call("POST", "/v1/datasets", sites(100), node=1, token=fresh)
            refusal = None
        except Refused as refused:
            refusal = refused
        if not refusal or time.monotonic() > deadline:
            stop.set()
            return sent[0] - before, refusal
        time.sleep(1)


def scores_after_a_revocation(site):
    (token, token_id), rows = site.issue("cy"), struct.pack("<4d", 1, 1.1, 1, 0) * 10
    connection = begin(site, token, "/v1/scores", len(rows), rows[:-1])
    time.sleep(1)
    site.call("DELETE", f"/v1/tokens/{token_id}")
    time.sleep(3)
    try:
        connection.sendall(rows[-1:])
    except OSError:
        pass
    return answer_on(connection)[0]


with Site(3) as site:
    site.found(0, 1, 2)
    assert site.run("quota", "set", "--storage", QUOTA).returncode == 0
    _, control = after_a_leak(site, "bob", hangs_up=True)
    assert control is None, control
    taken, refusal = after_a_leak(site, "ann", hangs_up=False)
    status = scores_after_a_revocation(site)
verdict(
    refusal is not None or status == 200,
    f"after its revocation a token sent {taken >> 10} kB more of an upload, and {PATIENCE} s on its owner's new "
    "token got "
    f"{refusal or 'its upload through'}; a scoring that was begun before a revocation got {status}, where 401 is right",
)
