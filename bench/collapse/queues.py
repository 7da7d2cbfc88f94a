"""Machines as addresses of one network namespace, each with one bounded queue for its packets."""
import collections
import re
import subprocess
from dataclasses import dataclass
from pathlib import Path

PACKET_BYTES = 65535  # The queues count every packet as this large.
QUEUE_S = 0.4  # Linux's usual 1,000 packets, at 2,500 a second. More are dropped.
UNLIMITED = 10**6
DESK = "10.99.255.1"  # It has no queue.


@dataclass
class Counted:
    packets: int
    dropped: int


def shell(command: str, text: str | None = None) -> str:
    return subprocess.run(command, shell=True, input=text, text=True, check=True,
                          stdout=subprocess.PIPE).stdout


def ip_of(machine: int) -> str:
    return f"10.99.{machine // 250}.{machine % 250 + 1}"


class Queues:
    """All that a machine sends or receives waits in its queue."""

    def __init__(self, machines: int, folder: Path) -> None:
        self.library = folder / "own_address.so"
        shell(f"cc -O2 -shared -fPIC '{Path(__file__).parent}/own_address.c' -o '{self.library}'")
        shell("ip link set lo up mtu 60000 && ip route add local 10.99.0.0/16 dev lo &&"
              "ip link add queues txqueuelen 30000 mtu 65535 up type ifb &&"
              "tc qdisc add dev queues root handle 1: htb && tc qdisc add dev lo clsact &&"
              "tc filter add dev lo egress u32 match u32 0 0"
              " action mirred egress redirect dev queues")
        self.limit([UNLIMITED] * machines)
        classes = ",".join(f"{ip_of(m)} : 1:{m + 1:x}" for m in range(machines))
        table = f"map line {{ type ipv4_addr : classid; elements = {{ {classes} }} }}"
        shell("nft -f -", f"""
            table ip sent {{ {table}
              chain c {{ type filter hook postrouting priority 0
                meta priority set ip saddr map @line; }}
            }}
            table netdev received {{ {table}
              chain c {{ type filter hook ingress device lo priority 0
                meta priority set ip daddr map @line fwd to "queues"; }}
            }}""")

    def environment(self, ip: str) -> dict[str, str]:
        """A program with this calls from that address."""
        return {"MACHINE_IP": ip, "LD_PRELOAD": str(self.library)}

    def limit(self, packets_per_s: list[int]) -> None:
        def commands(machine: int, per_s: int) -> str:
            name, burst = f"1:{machine + 1:x}", max(20, per_s // 250) * PACKET_BYTES
            return (f"class replace dev queues parent 1: classid {name} htb mpu {PACKET_BYTES}"
                    f" rate {per_s * PACKET_BYTES}bps quantum {PACKET_BYTES}"
                    f" burst {burst} cburst {burst}\n"
                    f"qdisc replace dev queues parent {name} handle {machine + 2:x}:"
                    f" pfifo limit {int(QUEUE_S * per_s)}\n")
        shell("tc -batch -", "".join(commands(*each) for each in enumerate(packets_per_s)))

    def counted(self) -> dict[int, Counted]:
        found = re.findall(r"class htb 1:(\w+).*?(\d+) pkt \(dropped (\d+)",
                           shell("tc -s class show dev queues"), re.S)
        return {int(name, 16) - 1: Counted(int(sent), int(lost)) for name, sent, lost in found}

    def connections(self) -> collections.Counter[str]:
        """By address."""
        return collections.Counter(
            re.findall(r"^\S+\s+\S+\s+([\d.]+):", shell("ss -Htn state established"), re.M))
