"""Who does what, and what fails when. Every machine works this out from the same few numbers."""
import random
from dataclasses import dataclass

RECORDERS, GATEWAYS = 6, 2
GATEWAY_PORT, WEB_PORT, RECORDER_PORT, TWIN_PORT, WORKER_PORT = 7400, 7401, 7410, 7412, 7420
CLONE_PORT = 7418
COPIES, ZONES = 3, 3
REPAIR_S = 60
NO_ROOM = ("share_full", "shares_uneven")  # Why a press is refused.
NEWS_S = 4  # For news to reach a gateway, or for it to find that a recorder is silent.
TICK_LIMIT_US = 2000
RECOVERY_S = 30  # After an overload ends, commands must be as quick as before it.
TIMED_S = 20  # For how long they are timed, before and after.
FLEET_PORTS = (7410, 7412, 7414, 7416)  # 24 recorders: a fleet of 16 has no registrars.
DAY_S = 86400
# No machine can, or should, do these to itself.
OWNERS_FAULTS = ("power_loss", "partition", "destroy", "mute", "deaf", "slow_link", "fill_disk")
STORE_FAULTS = ("store_pause", "store_crash")  # Of the cold store, which is no machine's.
OUTSIDE_HOST, STORE_PORT, HOOK_PORT = "10.0.0.254", 9000, 9001
STORE_KEY, STORE_COPIES, COLD_AFTER_S = "audit:only-on-loopback", 2, 20


@dataclass(frozen=True)
class Size:
    seconds: int
    budget_mb: int
    rooms: int  # Synthetic rooms on each room machine.
    life_s: float  # The mean life of a room.
    ashfall: bool
    filler_mb: int  # The world of the rooms that fill the disks.
    filler_gap_s: float  # Between two of them, over all machines.
    review_gap_s: float  # Between two re-runs on a recorder's machine.
    least_reruns: int


SIZES = {"short": Size(24, 30, 3, 4, False, 6, 0.4, 0.5, 50),
         "long": Size(240, 250, 3, 20, True, 16, 0.8, 0.04, 10_000),
         "upkeep": Size(240, 400, 2, 20, True, 16, 0.8, 0.2, 5_000),
         "outage": Size(180, 300, 2, 20, False, 16, 0.5, 0.4, 5_000),
         "engines": Size(120, 250, 1, 20, False, 16, 0.8, 0.4, 2_000),
         "changes": Size(240, 250, 1, 20, False, 16, 1.6, 1, 1_000),
         "servers": Size(120, 250, 1, 20, False, 16, 0.8, 0.4, 1_000),
         "features": Size(300, 400, 1, 20, False, 16, 1.2, 1, 3_000)}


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
    def size(self) -> Size:
        return SIZES[self.size_name]

    @property
    def recorders(self) -> tuple[int, ...]:
        return tuple(range(RECORDERS))

    @property
    def gateways(self) -> tuple[int, ...]:
        return tuple(range(RECORDERS, RECORDERS + GATEWAYS))

    @property
    def room_machines(self) -> tuple[int, ...]:
        return tuple(range(RECORDERS + GATEWAYS, self.machines))

    @property
    def heavy_machines(self) -> tuple[int, ...]:
        return self.room_machines[1:2] if self.size_name == "long" else ()

    @property
    def marked_heavy_machines(self) -> tuple[int, ...]:
        return self.room_machines[-2:-1] if self.size_name == "long" else ()

    @property
    def early_kill_machines(self) -> tuple[int, ...]:
        return self.room_machines[:1] if self.size_name == "long" else ()

    @property
    def is_upkeep(self) -> bool:
        return self.size_name == "upkeep"

    @property
    def is_outage(self) -> bool:
        return self.size_name == "outage"

    @property
    def is_engines(self) -> bool:
        return self.size_name == "engines"

    @property
    def is_changes(self) -> bool:
        return self.size_name == "changes"

    @property
    def is_servers(self) -> bool:
        return self.size_name == "servers"

    @property
    def is_features(self) -> bool:
        return self.size_name == "features"

    @property
    def has_many_workers(self) -> bool:
        return self.is_servers or self.is_features

    @property
    def victims(self) -> list[int]:
        return random.Random(self.seed).sample(self.recorders, RECORDERS)

    def zone(self, machine: int) -> str | None:
        return f"zone-{machine % ZONES}" if self.is_upkeep else None

    def has_two_recorders(self, machine: int) -> bool:
        return self.is_upkeep and machine == self.victims[0]

    def recorder_ports(self, machine: int) -> tuple[int, ...]:
        if self.is_outage:
            return FLEET_PORTS
        return (RECORDER_PORT, TWIN_PORT) if self.has_two_recorders(machine) else (RECORDER_PORT,)

    def clock_error_s(self, machine: int) -> int:
        """Of the machine's recorders or gateway. The audit's own clock stays right."""
        wrong = {self.victims[1]: -3 * DAY_S, self.victims[3]: 40 * DAY_S,
                 self.gateways[0]: -DAY_S // 2}
        return wrong.get(machine, 0) if self.is_upkeep else 0

    def upgraded_s(self, machine: int) -> float:
        """Until then, the machine has the released programs."""
        upgrades = [fault.at_s for fault in self.own_faults(machine) if fault.kind == "upgrade"]
        return upgrades[0] if upgrades else float("-inf")

    def all_upgraded_s(self) -> float:
        return max((fault.at_s + NEWS_S for fault in self.faults() if fault.kind == "upgrade"),
                   default=0)

    def faults(self) -> list[Fault]:
        schedules = {"upkeep": self.upkeep, "outage": self.outages, "changes": self.disagreements,
                     "features": self.troubles}
        return schedules.get(self.size_name, self.disasters)()

    def fault(self, kind: str) -> Fault:
        """The first of this kind."""
        return next(fault for fault in self.faults() if fault.kind == kind)

    def timed_spans_s(self) -> tuple[tuple[float, float], tuple[float, float]]:
        """The calm before the storm, and the time at which all must be as it was then."""
        storm = self.fault("storm")
        recovered_s = storm.at_s + storm.for_s + RECOVERY_S
        return (storm.at_s - TIMED_S, storm.at_s), (recovered_s, recovered_s + TIMED_S)

    def outages(self) -> list[Fault]:
        """An overload, and then a long time with no gateway and ever fewer recorders."""
        a, b, c, d, e, f = self.victims
        in_seconds = [
            (1, 10, "crash", (d, e, f)),  # So the first marks are on the three that go last.
            (38, 12, "storm", self.room_machines),
            (38, 12, "stutter", (a, d)),
            (38, 6, "stutter", self.gateways),
            (44, 0, "crash", self.gateways),
            (44.5, 5, "stutter", self.gateways),
            (101, 71, "wipe", (a, b)),
            (102, 14, "partition", self.room_machines[:1]),
            (130, 16, "pause", self.gateways),
            (131, 15, "crash", (c,)),
            (146, 26, "wipe", self.gateways),
            (157, 1, "crash", (c, d, e, f)),  # Which empties every registrar.
        ]
        return [Fault(*fault) for fault in in_seconds]

    def upkeep(self) -> list[Fault]:
        """A rolling upgrade, a drain, and then the faults that leave a machine half alive."""
        a, b, c, d, e, f = self.victims
        first, *others = self.room_machines
        upgrades = {first: 10, a: 30, b: 36, self.gateways[0]: 42, c: 48, d: 84, e: 90,
                    self.gateways[1]: 96, f: 102,
                    **{machine: (54, 108, 160)[at % 3] for at, machine in enumerate(others)}}
        in_seconds = [
            *((at, 0, "upgrade", (machine,)) for machine, at in upgrades.items()),
            (56, 5, "crash", (d,)),
            (64, 2, "wipe", (b,)),
            (104, 2, "retire", (e,)),
            (130, 7, "fail_syncs", (c,)),
            (139, 6, "stutter", (d,)),
            (147, 7, "fill_disk", (b,)),
            (156, 5, "mute", (f,)),
            (163, 4, "deaf", self.gateways[:1]),
            (169, 12, "wipe", self.gateways),
            (184, 12, "slow_link", (first,)),
            (187, 6, "crash", (c,)),
            # One recorder misses releases, and is then all that two empty gateways can hear.
            (198, 13, "crash", (b,)),
            (207, 13, "crash", (a, c, d, e, f)),
            (207, 1, "wipe", self.gateways),
            (234, 3, "wipe", (a, d)),
        ]
        return [Fault(*fault) for fault in sorted(in_seconds)]

    def disagreements(self) -> list[Fault]:
        """A rolling upgrade, a calm, and then the faults that bear on the ledger."""
        a, b, c, d, e, f = self.victims
        east, west = self.gateways
        first, *others = self.room_machines
        upgrades = [(first,), (a,), (east,), (b,), (c,), (d,), (e,), (f,), (west,), tuple(others)]
        in_seconds = [
            *((10 + 4 * turn, 0, "upgrade", machines) for turn, machines in enumerate(upgrades)),
            # One of each round strikes the leader.
            *((76 + 4 * turn, 3, "pause", (each,)) for turn, each in enumerate(self.victims)),
            *((101 + 4 * turn, 1, "crash", (each,)) for turn, each in enumerate(self.victims)),
            (126, 12, "old_disk", (e, f)),
            (128, 6, "partition", (c, east)),
            (137, 5, "crash", (a,)),  # So the old disks are half of all that answer.
            (137, 1, "crash", self.gateways),
            (146, 24, "clone", (a, b, c)),
            (148, 8, "pause", (west,)),
            (160, 14, "mute", (d,)),  # For long enough to lose its seat.
            (176, 8, "fast_clock", (a, b, c, d, west)),
            (188, 2, "power_loss", self.recorders),
            (198, 8, "partition", (a, b, c, west)),
            (210, 5, "deaf", (east,)),
            (220, 4, "destroy", (e, f)),
        ]
        return [Fault(*fault) for fault in in_seconds]

    def troubles(self) -> list[Fault]:
        """The faults that bear on leases, quotas, paged sessions and the cold store. Disks are
        harmed a minute apart, and only while the store counts."""
        a, b, c, d, e, f = self.victims
        first, second = self.room_machines[0], self.room_machines[-1]
        in_seconds = [
            (6, 24, "team_hoard", (second,)),  # While people's marks are still few.
            (24, 6, "crash", self.gateways),
            (40, 5, "pause", (a,)),
            (45, 45, "old_disk", (f,)),
            (52, 10, "partition", (b, first)),  # Its engineer then reaches one holder, and no more.
            (68, 4, "pause", (c,)),
            (76, 8, "partition", (e,)),
            (96, 0, "corrupt", (f,)),
            (104, 2, "power_loss", self.recorders),
            (120, 42, "store_pause", ()),  # For long enough to count as no copy.
            (140, 2, "power_loss", (second,)),
            (156, 3, "crash", (d,)),
            (172, 3, "store_crash", ()),
            (180, 8, "partition", (c, d, e, self.gateways[0])),
            (191, 3, "wipe", self.gateways),
            (198, 12, "mute", (e,)),
            (225, 15, "destroy", (a, b)),
            (290, 3, "wipe", (c, d)),
        ]
        return [Fault(*fault) for fault in in_seconds]

    def disasters(self) -> list[Fault]:
        """Never more than the promises allow: until repair has had its time, only the two
        recorders that are to be destroyed lose or damage data."""
        doomed, also_doomed, a, b, c, d = self.victims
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

    def recorders_struck(self, fault: Fault) -> int:
        """How many recorders' machines it strikes."""
        return len(set(self.recorders) & set(fault.machines))

    def may_not_have_heard(self, gateway: int, revoked_s: float, now_s: float) -> bool:
        """As guarantees.md allows: it has heard nothing since, or only recorders that were down."""
        def is_deaf(fault: Fault) -> bool:
            return fault.kind == "deaf" and gateway in fault.machines
        faults = [each for each in self.faults() if self.recorders_struck(each) or is_deaf(each)]
        for cut in faults:
            is_cut = self.recorders_struck(cut) >= COPIES or is_deaf(cut)
            if is_cut and cut.at_s <= now_s < cut.at_s + cut.for_s + NEWS_S:
                if any(fault.at_s - NEWS_S < revoked_s for fault in faults
                       if fault.at_s <= cut.at_s < fault.at_s + fault.for_s):
                    return True
        return False

    def times_with_too_few_recorders(self) -> list[Fault]:
        """Those that last long enough for a gateway to start, catch up and be asked."""
        return [fault for fault in self.faults()
                if RECORDERS - self.recorders_struck(fault) < COPIES and fault.for_s >= 3 * NEWS_S]

    def owners_faults(self) -> list[Fault]:
        return [fault for fault in self.faults() if fault.kind in OWNERS_FAULTS]

    def store_faults(self) -> list[Fault]:
        return [fault for fault in self.faults() if fault.kind in STORE_FAULTS]

    def own_faults(self, machine: int) -> list[Fault]:
        return [fault for fault in self.faults()
                if machine in fault.machines and fault.kind not in OWNERS_FAULTS]
