"""Machines on one computer that have a network and a disk of their own. It needs root."""
import contextlib
import fcntl
import os
import signal
import struct
import subprocess
import sys
from pathlib import Path

from local import LocalMachine
from plan import OUTSIDE_HOST

FS_IOC_SHUTDOWN, WITHOUT_FLUSHING_THE_JOURNAL = 0x8004587D, 2
DISK_BYTES = 2 << 30
NETWORK = "10.0.0"
ONE_WAY = {"mute": ("output", "oif"), "deaf": ("input", "iif")}
# Uplinks note their folders there, so one machine's sender would open another's unsent sessions.
WITH_OWN_VAR_TMP = ["unshare", "--mount", "--propagation", "slave", "sh", "-c",
                    'mkdir -p "$0/var-tmp" && mount --bind "$0/var-tmp" /var/tmp && exec "$@"']


def shell(*lines: str | list[str | Path]) -> None:
    for line in lines:
        subprocess.run(line.split() if isinstance(line, str) else line, check=True)


def enter_own_namespaces() -> None:
    """Starts this program again in new network and mount namespaces, unless it is in them."""
    if os.environ.get("AUDIT_IN_NAMESPACES") != str(os.getpid()):
        os.environ["AUDIT_IN_NAMESPACES"] = str(os.getpid())
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.orig_argv[1:]])


class IsolatedMachine(LocalMachine):
    """A partition silently drops packets, and a power loss drops what was not synced."""

    def __init__(self, command: list[object], index: int, data: Path) -> None:
        self.name, self.image = f"machine{index}", data.with_suffix(".ext4")
        name = self.name
        shell(f"ip netns add {name}", f"ip link add {name} up type veth peer eth0 netns {name}",
              f"ip -n {name} address add {NETWORK}.{index + 1}/24 dev eth0",
              f"ip -n {name} link set eth0 up", f"ip -n {name} link set lo up")
        data.mkdir(parents=True)
        self.make_disk()
        super().__init__(["nsenter", f"--net=/run/netns/{name}", *WITH_OWN_VAR_TMP, data, *command],
                         index, data)

    @staticmethod
    def make_network() -> str:
        """A machine is plugged into one of two switches, or into none."""
        os.makedirs("/run/netns", exist_ok=True)
        shell("mount --make-rshared /",  # So that a disk is unmounted for every machine.
              "mount -t tmpfs none /run/netns", "mount -t tmpfs none /dev/shm",
              "ip link add name main up type bridge", "ip link add name apart up type bridge",
              f"ip address add {OUTSIDE_HOST}/24 dev main")
        return NETWORK

    def make_disk(self) -> None:
        self.image.unlink(missing_ok=True)
        self.image.touch()
        os.truncate(self.image, DISK_BYTES)
        shell(["mkfs.ext4", "-q", "-b", "4096", self.image])

    def plug_into(self, switch: str | None) -> None:
        shell(f"ip link set {self.name} " + (f"master {switch}" if switch else "nomaster"))

    def nft(self, script: str) -> None:
        shell(["nsenter", f"--net=/run/netns/{self.name}", "nft", script])

    def fill_disk(self) -> None:
        """Takes every free block, in ever smaller pieces."""
        with open(self.data / "ballast", "wb") as file:
            for piece in (64 << 20, 1 << 20, 4096):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, piece)

    def start(self) -> None:
        shell(["mount", "-o", "loop,discard", self.image, self.data])
        self.plug_into("main")
        super().start()

    def shut_down(self) -> None:
        super().shut_down()
        subprocess.run(["umount", "--lazy", "--quiet", self.data], check=False)

    def begin(self, fault: str) -> None:
        if fault == "partition":
            return self.plug_into("apart")
        if fault in ONE_WAY:
            hook, side = ONE_WAY[fault]
            return self.nft(f"table ip cut {{ chain one {{ type filter hook {hook} priority 0; "
                            f"{side} eth0 drop; }}; }}")
        if fault == "slow_link":
            return shell(f"tc -n {self.name} qdisc add dev eth0 root tbf rate 20mbit burst 64kb "
                         "latency 50ms")
        if fault == "fill_disk":
            return self.fill_disk()
        self.signal(signal.SIGSTOP)
        folder = os.open(self.data, os.O_RDONLY)
        fcntl.ioctl(folder, FS_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING_THE_JOURNAL))
        os.close(folder)
        self.plug_into(None)

    def undo(self, fault: str) -> None:
        if fault == "partition":
            return self.plug_into("main")
        if fault in ONE_WAY:
            return self.nft("delete table ip cut")
        if fault == "slow_link":
            return shell(f"tc -n {self.name} qdisc delete dev eth0 root")
        if fault == "fill_disk":
            return (self.data / "ballast").unlink()
        super().shut_down()
        shell(["umount", self.data])
        if fault == "destroy":
            self.make_disk()
        self.start()
