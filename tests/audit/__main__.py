"""Holds a running tickrec against its promises while it fails. See README.md."""
import argparse
import os
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterable
from pathlib import Path

import bank_rooms
import engine_rooms
import feature_rooms
import heavy_rooms
import isolation
import local
import outage_rooms
import outside
import rooms
import servers
import triage
import upkeep_rooms
from desk import Desk
from forge import faults_of_the_checks
from forgeries import FORGERIES
from judge import judge
from machine import PATIENCE_S, Machine
from plan import GATEWAYS, RECORDERS, SIZES, Plan
from record import read_folders
from reviewer import Reviewer

OWNER_DOES = {"power_loss": "cut the power of {}; start them again after {} s",
              "partition": "cut {} off from the others; heal after {} s",
              "destroy": "destroy {}; start empty replacements after {} s or later",
              "mute": "drop all that {} send; heal after {} s",
              "deaf": "drop all that is sent to {}; heal after {} s",
              "slow_link": "let {} send only 20 Mbit/s; undo that after {} s",
              "fill_disk": "fill the disk under the --data of {}; free it after {} s"}


def released(options: argparse.Namespace) -> Path:
    """Without a release, an upgrade is only a restart."""
    return (options.released or options.programs).resolve()


def be_a_machine(options: argparse.Namespace) -> int | None:
    hosts = options.hosts.split(",")
    plan = Plan(options.size, len(hosts), options.seed)
    machine = Machine(plan, hosts, options.index, options.start, options.credentials.resolve(),
                      options.programs.resolve(), released(options), options.data.resolve(),
                      options.records)
    desk = (engine_rooms.YardDesk if plan.is_engines else Desk)(machine)
    if machine.index in plan.room_machines:
        machine.sleep_until(0)
        threads = [machine.thread(desk.work), machine.thread(desk.reopen_released_marks),
                   *rooms.start_rooms(machine, desk)]
        if plan.is_upkeep:
            threads += upkeep_rooms.start(machine, desk)
        if plan.is_changes:
            threads += triage.start(machine, desk)
        if plan.is_outage:
            threads += outage_rooms.start(machine, desk)
        if plan.is_engines:
            threads += engine_rooms.start(machine, desk)
        if plan.is_servers:
            threads.append(bank_rooms.start(machine))
        if plan.is_features:
            threads += feature_rooms.start(machine, desk)
        if plan.has_many_workers and machine.index == plan.room_machines[0]:
            threads.append(machine.thread(heavy_rooms.keep_rerunning_slow_windows, machine, desk))
        if machine.index in plan.heavy_machines:
            threads.append(machine.thread(heavy_rooms.keep_running, machine, desk))
        if machine.index in plan.marked_heavy_machines:
            threads.append(machine.thread(heavy_rooms.keep_marking, machine, desk))
        if machine.index in plan.early_kill_machines:
            threads.append(machine.thread(heavy_rooms.keep_killing_new_uplinks, machine, desk))
        for thread in threads:
            thread.join()
        machine.thread(desk.sweep).join()
        if plan.is_features:
            machine.thread(feature_rooms.await_the_hook, machine).join()
        return 0
    if os.getpgrp() != os.getpid():
        os.setpgrp()
    if machine.index in plan.recorders:
        servers.start_recorder(machine)
        machine.thread(Reviewer(desk).work)
        if plan.is_features:
            machine.thread(feature_rooms.rerun_from_memory, machine, desk)
    else:
        servers.start_gateway(machine, desk)
        machine.thread(desk.rerun_others_marks)
    machine.sleep_until(plan.size.seconds + 4 * PATIENCE_S)
    os.killpg(os.getpid(), signal.SIGKILL)


def print_schedule(options: argparse.Namespace) -> int:
    plan = Plan(options.size, options.machines, options.seed)
    print(f"Recorders {plan.recorders}, gateways {plan.gateways}, rooms {plan.room_machines}")
    for fault in plan.owners_faults():
        print(f"{fault.at_s:6} s:", OWNER_DOES[fault.kind].format(fault.machines, fault.for_s))
    print(f"{plan.size.seconds:6} s: the load ends; collect the records once the rooms' machines "
          "have exited")
    return 0


def judge_records(folders: Iterable[Path], timing: bool) -> int:
    verdict = judge(read_folders(folders), timing)
    print(verdict.text())
    return 0 if verdict.passed() else 1


def run_locally(options: argparse.Namespace) -> int:
    if options.isolate:
        isolation.enter_own_namespaces()
    elif options.size not in ("short", "long"):
        sys.exit(f"The faults of --size {options.size} need --isolate")
    if options.size in ("upkeep", "changes") and not servers.FAKETIME.exists():
        sys.exit(f"The wrong clocks of --size {options.size} need Debian's libfaketime")
    if options.size == "features" and not (options.programs / outside.MINIO).exists():
        sys.exit(f"--size features needs {options.programs / outside.MINIO}; see README.md")
    folder = options.folder or Path(tempfile.mkdtemp(prefix="tickrec-audit-"))
    print(f"The records go in {folder / 'records'}", flush=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    machine_class = isolation.IsolatedMachine if options.isolate else local.LocalMachine
    local.run(Plan(options.size, options.machines, options.seed), options.programs.resolve(),
              released(options), folder.resolve(), machine_class)
    return judge_records([folder / "records"], not options.no_timing)


def run_everything(options: argparse.Namespace) -> int:
    """The long run has the computer to itself, since it judges the 2 ms."""
    folder = options.folder or Path(tempfile.mkdtemp(prefix="tickrec-audit-"))
    codes = {"forge": forge(options)}
    for sizes in (["long"], ["upkeep", "outage"], ["engines", "changes"], ["servers", "features"]):
        runs = {size: subprocess.Popen(
            [sys.executable, "-B", Path(__file__).parent, "local", "--isolate", "--size", size,
             "--seed", str(options.seed), "--programs", options.programs, "--folder", folder / size,
             "--released", released(options), *["--no-timing"] * options.no_timing],
            stdout=subprocess.PIPE, text=True) for size in sizes}
        for size, run in runs.items():
            print(f"\nThe {size} run\n{run.communicate()[0]}", flush=True)
            codes[size] = run.returncode
    print(", ".join(f"{name} {'FAILED' if code else 'passed'}" for name, code in codes.items()))
    return 1 if any(codes.values()) else 0


def forge(_: argparse.Namespace) -> int:
    faults = list(faults_of_the_checks())
    print("\n".join(faults) or f"All {len(FORGERIES)} forged records were caught")
    return 1 if faults else 0


def machine_count(text: str) -> int:
    if int(text) <= RECORDERS + GATEWAYS:
        raise argparse.ArgumentTypeError(f"at least {RECORDERS + GATEWAYS + 1} are needed")
    return int(text)


def parse() -> argparse.Namespace:
    flags = {
        "--size": dict(choices=SIZES, default="long"),
        "--seed": dict(type=int, default=1, help="picks the victims and the load"),
        "--machines": dict(type=machine_count, default=12),
        "--programs": dict(type=Path, default=Path(__file__).resolve().parents[2] / "build",
                           help="a folder with bin/ and games/"),
        "--released": dict(type=Path, help="the same of an earlier version, to upgrade from"),
        "--folder": dict(type=Path, help="a new folder for the run"),
        "--no-timing": dict(action="store_true", help="only report the promises about time"),
        "--isolate": dict(action="store_true", help="real partitions and power loss; needs root"),
        "--hosts": dict(required=True, help="every machine's name, joined by commas"),
        "--index": dict(type=int, required=True, help="this machine's place in --hosts"),
        "--start": dict(type=float, required=True, help="when the load starts, in Unix seconds"),
        "--credentials": dict(type=Path, required=True, help="a folder from 'tickrec init'"),
        "--data": dict(type=Path, required=True, help="a folder on the disk under test"),
        "--records": dict(type=Path, required=True, help="a folder that survives a power loss"),
        "folders": dict(nargs="+", help="searched for records"),
    }
    commands = [
        ("all", run_everything, "forge, and every size but the short one; needs root",
         "--seed --programs --released --folder --no-timing"),
        ("local", run_locally, "make one run on this computer, and judge it",
         "--size --seed --machines --programs --released --folder --isolate --no-timing"),
        ("schedule", print_schedule, "print the faults that the machines' owner must cause",
         "--size --seed --machines"),
        ("machine", be_a_machine, "be one of several machines",
         "--size --seed --hosts --index --start --credentials --programs --released --data "
         "--records"),
        ("judge", lambda options: judge_records(options.folders, not options.no_timing),
         "hold collected records against the promises", "folders --no-timing"),
        ("forge", forge, "show that each check can fail", ""),
    ]
    parser = argparse.ArgumentParser(prog="python3 tests/audit", description=__doc__)
    subparsers = parser.add_subparsers(required=True)
    for name, action, summary, names in commands:
        subparser = subparsers.add_parser(name, help=summary)
        subparser.set_defaults(action=action)
        for flag in names.split():
            subparser.add_argument(flag, **flags[flag])
    return parser.parse_args()


if __name__ == "__main__":
    arguments = parse()
    sys.exit(arguments.action(arguments))
