"""Makes tokens, and shows them to servers."""
from harness import wait_until
from wire import Caller


def issue(cluster, role, *flags, name="someone"):
    return cluster.json("token", name, "--role", role, "--dir", cluster.folder, *flags)


def connect(server, token, **options):
    def attempt():
        try:
            return Caller(server.listen, token, **options)
        except ConnectionRefusedError:
            return None
    return wait_until(attempt, f"{server.name} listens")
