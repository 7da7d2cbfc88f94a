"""A studio that upgrades while all is stopped. Each answer of the released version is noted beside
today's, for its cluster, exports and recordings, and for the programs in its manual."""
import contextlib
import json
import re
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from machine import PATIENCE_S, Machine
from record import Event
from upkeep_rooms import patiently

ROOMS = ("--steps 600 --mark 50,400",
         "--steps 600 --mark 400 --world-mb 40 --dirty-pattern scattered --dirty-kb-per-step 19",
         "--steps 4200 --mark 400,4000 --world-mb 12 --round-s 7 --maps 3",
         "--steps 600 --mark 50,400 --lose-log-at 100",
         "--steps 600 --mark 400 --lose-hash-at 390",
         "--steps 600 --mark 400 --crash-at 450")
OF_A_MARK = ("id", "session", "step", "first_step", "last_step", "note", "tags", "origin", "tester",
             "room", "game", "build", "made_unix_ms")
# The changelog says that Lua now has fixed seeds. This game's messages follow a table's order.
RESEEDED, RESEEDED_DOUBT = "scripted", "depends on where its code lies"
TAKEN_OVER = {"verdict": "identical", "from_step_0": None}
FOLLOW_UP_S = 3  # For an ended room's last holds.
# What the manual's example of a log leaves to its reader.
LOGGER = """#include <cstdio>
#include <tickrec/game.hpp>
struct Enemy {{ uint64_t age = 0; }};
std::string describe(const Enemy& enemy) {{ return "an enemy of " + std::to_string(enemy.age); }}
{}
struct World {{
  static uint64_t heap_bytes(std::string_view) {{ return 1 << 20; }}
  World(uint64_t, std::string_view) {{}}
  void step(uint64_t number, tickrec::Actions) {{ enemy.age = number; log(enemy); }}
  Enemy enemy;
}};
TICKREC_DESCRIBE(Enemy, age);
TICKREC_DESCRIBE(World, enemy);
TICKREC_GAME(World, "logger", 30);
"""


class Version:
    """The programs of one build, at a desk that knows nothing of the audit's cluster."""

    def __init__(self, build: Path, home: Path) -> None:
        self.build, self.home = build, home
        self.options = {"cwd": home, "text": True, "errors": "replace",
                        "env": {"HOME": str(home), "PATH": f"{build / 'bin'}:/usr/bin:/bin"}}
        cache = (build / "CMakeCache.txt").read_text()
        self.source = Path(re.search(r"CMAKE_HOME_DIRECTORY:INTERNAL=(.*)", cache)[1])

    def run(self, *words: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run(list(map(str, words)), capture_output=True, timeout=3 * PATIENCE_S,
                              stdin=subprocess.DEVNULL, **self.options)

    def tickrec(self, *words: object) -> Event:
        done = self.run("tickrec", *words, "--json")
        return {**json.loads(done.stdout or "{}"), "code": done.returncode}

    @contextlib.contextmanager
    def running(self, *words: object, **options: Any) -> Iterator[subprocess.Popen[str]]:
        process = subprocess.Popen(list(map(str, words)), stderr=subprocess.DEVNULL,
                                   **{"stdout": subprocess.DEVNULL, **self.options, **options})
        try:
            yield process
        finally:
            process.terminate()
            process.wait()

    @contextlib.contextmanager
    def cluster(self) -> Iterator[None]:
        with self.running("tickrec", "up"):
            patiently(lambda: self.tickrec("marks").get("silent_recorders") == 0)
            yield

    def marks_in(self, file: Path) -> list[str]:
        """In the order of their steps. A refused `--mark` lists them."""
        listed = self.run("tickrec", "rerun", file, "--mark", "none").stderr.partition("[")[2]
        return sorted(re.findall(r"\w+", listed), key=lambda mark: self.tickrec(
            "rerun", file, "--mark", mark)["last_step"])

    def rerun(self, *target: object) -> Event:
        report = self.tickrec("rerun", *target, "--hashes", "--full-hash")
        hashes = enumerate(report.get("hashes") or [], report.get("first_step", 0))
        return {**only(report, "code", "verdict", "full_hash"),
                "hashes": {str(step): value for step, value in hashes}}

    def describe(self, mark: str) -> Event:
        shown = self.tickrec("show", mark)
        return {**only(shown, "code", *OF_A_MARK),
                **only(shown.get("facts", {}), "owner", "ticket"),
                "holds": {f"{hold['purpose']} {hold['steps']}": True
                          for hold in shown.get("holds", [])}}

    def flags(self, command: str) -> dict[str, bool]:
        text = self.run("tickrec", *command.split(), "--help").stdout
        return dict.fromkeys(re.findall(r"^ +(?:-\w,)?(--[\w-]+)", text, re.MULTILINE), True)


def only(answer: Event, *keys: str) -> Event:
    return {key: answer.get(key) for key in keys}


def fields_of(answer: Any, path: str = "") -> dict[str, bool]:
    if path.endswith("counters."):  # It names only what has been counted.
        return {}
    if isinstance(answer, list):
        return fields_of(answer[0], path) if answer else {}
    fields = {}
    for key, value in answer.items() if isinstance(answer, dict) else ():
        fields |= {f"{path}{key}": True, **fields_of(value, f"{path}{key}.")}
    return fields


def record_the_tutorials_bug(old: Version) -> str:
    log = old.home / "ashfall.jsonl"
    with open(log, "w") as output, old.running(
            *"ashfall-server --json --room canyon --port 0 --fast --first-storm-s 9999".split(),
            stdout=output):
        port = patiently(lambda: re.search(r'"port":(\d+)\D', log.read_text()))[1]
        bots = old.run(*f"ashfall-bots --port {port} --players 16 --stay-s 30 --complain limpets "
                       "--until-marked".split())
    mark = re.search(r"saved as (\w+)", bots.stdout)[1]
    old.tickrec("mark", mark, "--before", "10min")
    return mark


def tutorials_questions(old: Version, mark: str) -> dict[str, Callable[[Version], Event]]:
    check = old.source / "games/ashfall/checks/limpets_are_shown.lua"
    bug, fix = (old.build / f"games/ashfall/ashfall{name}.so" for name in ("", "_limpet_fix"))
    (old.home / "regressions").mkdir()
    shutil.copy(check, old.home / "regressions/limpet.lua")
    old.tickrec("export", mark, "-o", "regressions/limpet.tickrec")
    commands = {"clients": ([mark], "step"),
                "inspect": ([mark, "limpets", "--limit", 1000], "step value"),
                "history": ([mark, "limpets[1].armed", "--from", 0], "changes"),
                "find": ([mark, "--check", check], "verdict step"),
                "prove": ([mark, "--from", 0, "--build", fix, "--check", check], "verdict"),
                "batch": (["regressions", "--build", bug], "passed failed")}

    def question(name: str, words: list[object], keys: str) -> Callable[[Version], Event]:
        def ask(version: Version) -> Event:
            answer = version.tickrec(name, *words)
            return {**only(answer, "code", *keys.split()), "fields": fields_of(answer)}
        return ask
    return {name: question(name, *rest) for name, rest in commands.items()}


def open_what_it_stored(machine: Machine, old: Version, new: Version) -> None:
    with old.cluster():
        for seed, flags in enumerate(ROOMS):
            for place in ([], ["--folder", "recordings"]):
                old.run("synthetic-room-hooks", "--players", 4, "--unpaced", "--seed", seed,
                        "--room", f"room-{seed}", "--note", "Ünï 敵", *flags.split(), *place)
        reported = record_the_tutorials_bug(old)
        time.sleep(FOLLOW_UP_S)
        *marks, gone = [mark["id"] for mark in old.tickrec("marks", "--limit", 0)["marks"]]
        old.tickrec("edit", marks[0], "--ticket", "T-1", "--owner", "ada")
        old.tickrec("release", gone)
        session = old.tickrec("show", reported)["session"]
        stored = {
            "a release": lambda version: only(version.tickrec("rerun", gone), "code"),
            "screenshots": lambda version: only(version.tickrec("clients", session, "--list"),
                                                "code", "screenshots"),
            "kept steps": lambda version: {each["id"]: each["kept"] for each in version.tickrec(
                "sessions", "--limit", 0).get("sessions", [])}}
        for mark in marks:
            old.tickrec("export", mark, "-o", f"{mark}.tickrec")
            stored[f"the facts of {mark}"] = lambda version, mark=mark: version.describe(mark)
        for target in (*marks, *old.home.glob("*.tickrec")):
            stored[f"a re-run of {target}"] = lambda version, target=target: version.rerun(target)
        recordings = {file: old.marks_in(file) for file in old.home.glob("recordings/*")}
        for file, held in recordings.items():
            for mark in held:
                stored[f"a re-run of {mark} in {file}"] = (
                    lambda version, file=file, mark=mark: version.rerun(file, "--mark", mark))
        manual = tutorials_questions(old, reported)
        for words in (["marks"], ["sessions"], ["status"], ["show", reported], ["show", session],
                      ["rerun", reported]):
            manual[" ".join(words)] = lambda version, words=words: {
                "fields": fields_of(version.tickrec(*words))}
        questions = {"heirloom": stored, "old_use": manual}
        answers = {name: ask(old) for group in questions.values() for name, ask in group.items()}
    with new.cluster():
        for kind, group in questions.items():
            for name, ask in group.items():
                machine.note(kind, what=name, then=answers[name], now=ask(new))
        # Its manual promises the last mark, but the release may open an earlier one.
        for file, held in recordings.items():
            machine.note("heirloom", what=f"a re-run of {file}", now=new.rerun(file),
                         then=answers[f"a re-run of {held[-1]} in {file}"])
        for mark in marks:
            imported = new.tickrec("import", f"{mark}.tickrec").get("mark")
            machine.note("heirloom", what=f"an import of {mark}", now=new.rerun(imported),
                         then=answers[f"a re-run of {mark}"])


def build_its_programs(machine: Machine, old: Version, new: Version) -> Path:
    """With today's SDK: the examples, and the project that integration.md has its reader type."""
    guide = (old.source / "docs/integration.md").read_text()
    blocks = re.findall(r"(<!-- orchard -->\n)?```\w+\n(.*?)```", guide, re.DOTALL)
    typed, built = old.home / "typed", old.home / "built"
    typed.mkdir()
    shutil.copy(old.source / "examples/server.cpp", typed)
    (typed / "orchard.cpp").write_text("".join(code for is_orchard, code in blocks if is_orchard))
    project = next(code for _, code in blocks if "find_package" in code)
    for logging in (code for _, code in blocks if "OutsideWorld" in code):
        (typed / "logger.cpp").write_text(LOGGER.format(logging))
        project += "tickrec_add_game(logger SOURCES logger.cpp)\n"
    (typed / "CMakeLists.txt").write_text(project)
    commands = [["--install", new.build, "--prefix", old.home / "sdk"]]
    for source in (old.source / "examples", typed):
        commands += [["-S", source, "-B", built / source.name,
                      f"-DCMAKE_PREFIX_PATH={old.home / 'sdk'}"], ["--build", built / source.name]]
    for words in commands:
        done = new.run("cmake", *words)
        machine.note("old_use", what=f"cmake {words[0]}", then={"code": 0},
                     now={"code": done.returncode, "error": done.stderr[-400:]})
    return built


def in_any_order(played: Event) -> Event:
    return {**played, "messages": [sorted(message.split(", ")) for message in played["messages"]]}


def run_its_programs(machine: Machine, old: Version, new: Version) -> None:
    def play(version: Version, server: Path, library: Path, folder: str) -> Event:
        done = version.run(server, library, folder)
        files = list((old.home / folder).glob("*.tickrec"))
        return {"code": done.returncode, "messages": re.findall("to client.*", done.stdout),
                "rerun": version.run("tickrec", "rerun", *files).stdout}
    built, old_server = build_its_programs(machine, old, new), old.build / "bin/example-server"
    for library in sorted(built.glob("*/*.so")):
        name = f"{library.parent.name}-{library.stem}"
        machine.note("old_use", what=f"the doctor on {name}", then={"code": 0},
                     now=only(new.tickrec("doctor", library), "code", "findings"))
        old_library = old.build / "tests/games/examples" / library.name
        server = next(library.parent.glob("*server"))
        ways = {"rebuilt": (server, library)}
        if old_library.exists():
            ways |= {"relinked": (server, old_library), "untouched": (old_server, old_library)}
            then = play(old, old_server, old_library, name)
            report = new.tickrec("rerun", *(old.home / name).iterdir(), "--build", library)
            if report.get("verdict") == "equivalent":  # The release called that identical too.
                report["verdict"] = "identical"
            may_doubt = library.stem == RESEEDED and RESEEDED_DOUBT in (report.get("reason") or "")
            machine.note("old_use", what=f"{name} rebuilt, as a patch of its old recording",
                         then={"verdict": "inconclusive"} if may_doubt else TAKEN_OVER,
                         now=only(report, *TAKEN_OVER, "reason", "first_difference"))
        else:
            then = {"code": 0, "rerun": re.search(
                "Identical: .*\n", (old.source / "docs/integration.md").read_text())[0]}
        for way, programs in ways.items():
            both = {"then": then, "now": play(new, *programs, f"{name}-{way}")}
            if (library.stem, way) == (RESEEDED, "rebuilt"):
                both = {when: in_any_order(played) for when, played in both.items()}
            machine.note("old_use", what=f"{name}, {way}", **both)


def upgrade_a_studio(machine: Machine) -> None:
    home = machine.scratch / "studio"
    home.mkdir()
    old, new = Version(machine.released, home), Version(machine.todays, home)
    news = (new.source / "CHANGELOG.md").read_text().split("\n## ")[1]
    news += (new.source / "docs/upgrading.md").read_text()
    machine.note("changelog", words=re.findall(r"`([\w-]+)`", news))
    manual = "".join(page.read_text() for page in (old.source / "docs").glob("*.md"))
    for command in ["", *sorted(set(re.findall(r"[`$] ?tickrec ([a-z]+)", manual)))]:
        machine.note("old_use", what=f"the options of tickrec {command}",
                     then={"fields": old.flags(command)}, now={"fields": new.flags(command)})
    programs = machine.thread(run_its_programs, machine, old, new)
    open_what_it_stored(machine, old, new)
    programs.join()
    machine.note("upgraded_a_studio")
    shutil.rmtree(home)
