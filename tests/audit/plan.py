"""Who does what, and what fails when. Every machine works this out from the same few numbers."""
import random
from dataclasses import dataclass

RECORDERS, GATEWAYS = 6, 2
GATEWAY_PORT, RECORDER_PORT, WORKER_PORT = 7400, 7410, 7420
REPAIR_S = 60
OWNERS_FAULTS = ("power_loss", "partition", "destroy")  # No machine can do these to itself.


@dataclass(frozen=True)
class Size:
    seconds: int
    budget_mb: int
    rooms: int  # Synthetic rooms on each room machine.
    life_s: float  # The mean life of a room.
    ashfall: bool
    filler_mb: int  # The world of the rooms that fill the disks.
    filler_gap_s: float  # Between two of them, over all machines.
    least_reruns: int


SIZES = {"short": Size(24, 30, 3, 4, False, 6, 0.4, 50),
         "long": Size(240, 250, 3, 20, True, 16, 0.8, 10_000)}


@dataclass(frozen=True)
class Fault:
    at_s: float
    for_s: float
    kind: str
    machines: tuple


@dataclass(frozen=True)
class Plan:
    size_name: str
    machines: int
    seed: int

    @property
    def size(self):
        return SIZES[self.size_name]

    @property
    def recorders(self):
        return tuple(range(RECORDERS))

    @property
    def gateways(self):
        return tuple(range(RECORDERS, RECORDERS + GATEWAYS))

    @property
    def room_machines(self):
        return tuple(range(RECORDERS + GATEWAYS, self.machines))

    def faults(self):
        """Never more than the promises allow: until repair has had its time, only the two
        recorders that are to be destroyed lose or damage data."""
        doomed, also_doomed, a, b, c, d = random.Random(self.seed).sample(self.recorders, RECORDERS)
        in_parts = [
            (0.04, 0.02, "crash", (a,)),
            (0.08, 0.04, "pause", (b,)),
            (0.14, 0.01, "power_loss", (c,)),
            (0.16, 0.16, "old_disk", (doomed,)),
            (0.18, 0.02, "wipe", self.gateways[:1]),
            (0.22, 0.06, "partition", (a, d)),
            (0.34, 0.00, "corrupt", (also_doomed,)),
            (0.38, 0.01, "power_loss", self.recorders),
            (0.45, 0.04, "hoard", self.room_machines[:1]),
            (0.54, 0.02, "crash", self.gateways),
            (0.58, 0.01, "restart", (b,)),
            (0.63, 0.20, "destroy", (doomed, also_doomed)),
            (0.70, 0.06, "partition", self.room_machines[:1]),
            (0.80, 0.01, "power_loss", self.room_machines[-1:]),
        ]
        seconds = self.size.seconds
        if (0.92 - 0.63) * seconds > REPAIR_S:  # Shows whether the copies of repair are real.
            in_parts.append((0.92, 0.02, "wipe", (a, c)))
        return [Fault(round(at * seconds, 1), round(length * seconds, 1), kind, machines)
                for at, length, kind, machines in in_parts]

    def owners_faults(self):
        return [fault for fault in self.faults() if fault.kind in OWNERS_FAULTS]

    def own_faults(self, machine):
        return [fault for fault in self.faults()
                if machine in fault.machines and fault.kind not in OWNERS_FAULTS]
