"""A real S3 server, from conda-forge, in a network of its own that has only loopback."""
import fcntl
import os
import secrets
import shutil
import socket
import time
import urllib.request
from pathlib import Path

from forwarding import Forwarder
from harness import BUILD, run, wait_until
from lan import Machine

PACKAGE = "minio-server=2025.01.20.14.49.07"
ADDRESS = ("127.0.0.1", 9000)


def install_minio() -> Path | None:
    """None if it is missing, and there is no micromamba to install it."""
    prefix = BUILD / "minio"
    with open(BUILD / "minio.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (prefix / "bin/minio").exists():
            if not shutil.which("micromamba"):
                return None
            run("micromamba", "create", "-qy", "-p", prefix, "--override-channels", "-c",
                "conda-forge", PACKAGE, env=os.environ)
    return prefix / "bin/minio"


class Minio:
    """It has the bucket "marks". Recorders reach it through a port on the caller's loopback."""

    def __init__(self, program: Path, folder: Path):
        self.machine = Machine(folder, "minio", "unshare", "--user", "--map-root-user")
        self.data = self.machine.folder / "data"
        (self.data / "marks").mkdir(parents=True)
        self.key = f"tests:{secrets.token_hex(16)}"
        self.delay_s = 0.0  # For each request.
        self.requests = 0
        self.spare_sockets: list[socket.socket] = []
        self.machine.shell("ip link set lo up")
        self.server = self.machine.start(
            f"MINIO_ROOT_USER=tests MINIO_ROOT_PASSWORD={self.key.split(':')[1]} MINIO_UPDATE=off "
            f"MINIO_BROWSER=off GOMAXPROCS=4 {program} server --quiet "
            f"--address {ADDRESS[0]}:{ADDRESS[1]} data")
        listener = socket.create_server(("127.0.0.1", 0))
        self.endpoint = f"http://127.0.0.1:{listener.getsockname()[1]}"
        self.forwarder = Forwarder(listener, self.dial, self.watch)

    def dial(self) -> socket.socket:
        made = self.spare_sockets.pop() if self.spare_sockets else self.machine.socket()
        made.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        made.connect(ADDRESS)
        return made

    def watch(self, data: bytes) -> None:
        if data.startswith((b"GET /", b"PUT /", b"DELETE /")):
            self.requests += 1
            time.sleep(self.delay_s)

    def wait_ready(self) -> "Minio":
        def answers() -> bool:
            assert self.server.process.poll() is None, self.server.log.read_text()
            direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            try:
                return bool(direct.open(f"{self.endpoint}/minio/health/cluster").status == 200)
            except OSError:
                return False
        wait_until(answers, "MinIO answers")
        return self

    def url(self, folder: str = "old", bucket: str = "marks") -> str:
        return f"s3://{bucket}/{folder}?endpoint={self.endpoint}"

    def files(self, pattern: str = "**") -> list[Path]:
        """MinIO keeps a folder for each."""
        while True:
            try:
                return sorted(meta.parent for meta in self.data.glob(f"marks/{pattern}/xl.meta"))
            except FileNotFoundError:
                continue

    def close(self) -> None:
        self.forwarder.close()
        self.machine.close()
