"""Loopback ports that no test beside this one will take."""

import contextlib
import random
import socket

# A name for each port that this process has chosen, since a port looks free while its node is down.
CLAIMS: list[contextlib.ExitStack] = []


def free_ports(count: int) -> range:
    """Consecutive ports below the default ones and those of outgoing connections, so still free at a restart."""
    while True:
        first = random.SystemRandom().randrange(2000, 5900)
        with contextlib.suppress(OSError), contextlib.ExitStack() as claims:
            # The claims come first: to try a port that another test has would keep its node from listening there.
            for port in range(first, first + count):
                claims.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0cholla-test-port-{port}")
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
            CLAIMS.append(claims.pop_all())
            return range(first, first + count)
