"""Ports for `tickrec up`, which listens only on 127.0.0.1."""
import socket

CLAIMS = []


def free_ports():
    """The first of 100 ports of 127.0.0.1 that nothing uses. They lie below those that the kernel
    hands out, and a name that only one process can have keeps other tests away from them."""
    for first in range(24000, 32000, 100):
        claim = socket.socket(socket.AF_UNIX)
        try:
            claim.bind(f"\0tickrec-test-ports-{first}")
            for port in range(first, first + 100):
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            claim.close()
            continue
        CLAIMS.append(claim)
        return first
    raise AssertionError("no ports are free")
