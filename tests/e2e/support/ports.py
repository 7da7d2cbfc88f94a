"""Addresses and ports that no other test uses, even in another run."""
import functools
import random
import socket

CLAIMS = []


def try_to_claim(name):
    """A socket that keeps everyone else from that name until it is closed, or None."""
    claim = socket.socket(socket.AF_UNIX)
    try:
        claim.bind(f"\0tickrec-test-{name}")
    except OSError:
        claim.close()
        return None
    return claim


def claim_loopback_ip():
    """The address and its claim. It is random, since an uplink may still call an earlier one."""
    for _ in range(100):
        ip = "127.{}.{}.{}".format(*random.SystemRandom().choices(range(2, 250), k=3))
        if claim := try_to_claim(ip):
            return ip, claim
    raise AssertionError("no address is free")


@functools.cache
def free_ports():
    """The first of this process's 100 ports of 127.0.0.1, which its tests use in turn. They lie
    below those that the kernel hands out."""
    for first in range(24000, 32000, 100):
        if not (claim := try_to_claim(f"ports-{first}")):
            continue
        try:
            for port in range(first, first + 100):
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            claim.close()
            continue
        CLAIMS.append(claim)
        return first
    raise AssertionError("no ports are free")
