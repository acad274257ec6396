"""Both clients trust an https server only if a certificate vouches for it."""

import contextlib

import cholla
import pytest
from cluster import wait_until
from lone_node import KEYS, lone_node


def test_a_certificate_is_needed_and_is_enough(certificate, run, r_library, tmp_path):
    cert, key = certificate
    token = KEYS["CHOLLA_TOKEN"]
    with lone_node(tmp_path, "--tls-cert", cert, "--tls-key", key, "--threads", "1") as node:

        def connected():
            with contextlib.suppress(cholla.Unavailable):
                return cholla.Cluster(node["url"], token, ca_file=str(cert))

        connection = wait_until(connected, "the node")
        # A node answers a moment before it has joined its own cluster.
        wait_until(lambda: connection.status()["nodes"], "the node to be listed")
        with pytest.raises(cholla.Unavailable, match="certificate"):
            cholla.Cluster(node["url"], token, patience=0)
        session = """
            invisible(cholla::cholla_connect())
            tryCatch(cholla::cholla_connect(ca_file = "", patience = 0), cholla_unavailable = conditionMessage)
        """
        variables = {"CHOLLA_SERVER": node["url"], "CHOLLA_TOKEN": token, "R_LIBS": r_library}
        trusting = f"Sys.setenv(SSL_CERT_FILE = '{cert}')"
        assert "certificate" in run("Rscript", "-e", trusting + session, **variables)
