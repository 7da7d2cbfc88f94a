"""`debug` runs a recorded game both ways under gdb, and `log` prints from any line of it."""
import json
import re
import signal
import subprocess
from pathlib import Path

import pytest

from harness import BIN, COULD_NOT_RUN, DIFFERS, run, wait_until
from workshop import Workshop, edited, engine, world

GAME = """#include <cstdlib>
#include <cstring>
#include <vector>
#include <tickrec/game.hpp>
#define APART __attribute__((noipa))
struct Enemy { int health = 1000; };
APART void hurt(Enemy& enemy, int slot, int damage) {
  enemy.health -= damage;  // HURT
}
APART void wipe(void* start, size_t size) {
  std::memset(start, 0, size);  // WIPE
}
struct World {
  World(uint64_t, std::string_view) {}
  void step(uint64_t number, tickrec::Actions) {
    now = number;
    for (int i = 0; i < 200000; ++i) noise = noise * 31 + i;
    for (int slot = 0; slot < 3; ++slot)
      hurt(enemies[slot], slot, slot + 1);  // CALL
    // BLANK
    if (number == 70) wipe(&percent, sizeof percent);  // STRAY
    percent = percent;  // SAME
    if (number == 120) std::abort();
  }
  std::vector<Enemy> enemies{3};
  volatile uint64_t now = 0;
  uint64_t noise = 0;
  int percent = 100;
};
TICKREC_GAME(World, "small", 30);
""".replace("percent = percent", "*(volatile int*)&percent = percent")
INEXACT = ("This code is optimised, so runs may be missing or false. "
           "Give --build an -O0 build for exact ones.")


def line(label):
    return "game.cpp:%d" % (GAME[:GAME.index("// " + label)].count("\n") + 1)


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


@pytest.fixture(scope="module")
def game(shop):
    return shop.build(GAME)


@pytest.fixture(scope="module")
def file(shop, game):
    """Its window is steps 50 to 100."""
    return shop.play(game, 100, lead=50)


@pytest.fixture(params=["0", "1"], ids=["as the machine is", "without debug registers"])
def any_machine(shop, request, monkeypatch):
    monkeypatch.setitem(shop.env, "TICKREC_NO_DEBUG_REGISTERS", request.param)


def debug(shop, file, *commands, flags=()):
    """All that gdb printed."""
    done = run(BIN / "tickrec", "debug", file, *flags, *[f"--ex={c}" for c in commands],
               env=shop.env, input="")
    assert "Python Exception" not in done.stderr
    return done.stdout + done.stderr


def values(printed):
    return re.findall(r"^\$\d+ = (.*)", printed, re.MULTILINE)


def test_it_stops_in_the_games_step_with_the_world_and_paths(shop, file):
    printed = debug(shop, file, "frame", "print number", "print world.now", "break hurt",
                    "continue", "continue", "print world.now", "print $world->percent",
                    "tickrec print enemies[0].health", "tickrec print enemies[1].health",
                    "tickrec print enemies[9]", "tickrec print enemys", "tickrec when",
                    flags=["--step", 60])
    assert re.search(r"#0 +World::step", printed), printed
    assert values(printed) == ["60", "59", "60", "100"], printed
    assert "enemies[0].health = 940\nenemies[1].health = 882\nenemies[9] = (absent)" in printed
    assert "enemys" in printed and "Step 60, of steps 51 to 100." in printed


def test_the_games_own_world_is_not_hidden(shop):
    source = world("int n = 0;", "this->n += twice(7);",
                   "__attribute__((noipa)) int twice(int world) { return 2 * world; }")
    printed = debug(shop, shop.play(shop.build(source), 10), "break twice", "continue",
                    "print world", "up", "print world.n")
    assert values(printed) == ["7", "126"], printed


def test_it_goes_to_any_step(shop, file):
    steps = [51, 100, 75, 75, 52]
    printed = debug(shop, file, "break hurt",
                    *[c for step in steps for c in (f"tickrec goto {step}", "print world.now")],
                    "tickrec goto 101", "tickrec goto $_step() + 1", "print number")
    assert values(printed) == [*(str(step - 1) for step in steps), "53"], printed
    assert "step 101 is not among steps 51 to 100" in printed


def test_going_back_meets_the_breakpoints_of_going_forwards(shop, file, any_machine):
    look = "print world.now * 10 + slot"
    printed = debug(shop, file, "break hurt", *["continue", look] * 8,
                    *["reverse-continue", look] * 9, flags=["--step", 60])
    forwards = ["600", "601", "602", "610", "611", "612", "620", "621"]
    assert values(printed) == [*forwards, *forwards[-2::-1], "592", "591"], printed


def test_going_back_heeds_a_condition(shop, file):
    printed = debug(shop, file, "break hurt if slot == 1 && $_step() == 98", "reverse-continue",
                    "print enemy.health")
    assert values(printed) == [str(1000 - 2 * 97)], printed


def test_going_back_stops_on_the_line_that_changed_a_value(shop, file, any_machine):
    printed = debug(shop, file, "tickrec watch enemies[1].health",
                    *["reverse-continue", "print enemy.health"] * 2, "backtrace 1", "continue",
                    "print $_step()", "tickrec print enemies[1].health")
    assert values(printed) == ["804", "806", "98"], printed
    assert re.search(rf"#0 .*hurt .*{line('HURT')}\n", printed) and "health = 804" in printed


def test_going_back_finds_a_stray_write_and_passes_idle_ones(shop, file, any_machine):
    printed = debug(shop, file, "watch -l world.percent", "reverse-continue", "print $_step()",
                    "print world.percent", "backtrace", "reverse-continue", "print $_step()")
    assert values(printed) == ["70", "100", "51"], printed
    assert line("WIPE") in printed and line("STRAY") in printed
    assert "This is the start of step 51." in printed


def test_it_steps_back_by_instructions_and_out_of_a_call(shop, file, any_machine):
    printed = debug(shop, file, "break hurt", "continue", "continue", "delete",
                    *["print/x $pc", "stepi"] * 5, *["reverse-stepi", "print/x $pc"] * 5,
                    "reverse-finish", "print slot", "backtrace 1")
    seen = values(printed)
    assert seen == [*seen[:5], *seen[4::-1], "1"] and len(set(seen)) == 6, printed
    assert re.search(rf"#0 .*World::step .*{line('CALL')}\n", printed, re.DOTALL)


def test_the_end_returns_to_gdb_and_can_be_left_backwards(shop, file):
    printed = debug(shop, file, "continue", "continue", "print $world->now", "break hurt",
                    "reverse-continue", "print world.now * 10 + slot", flags=["--step", 95])
    assert printed.count("Step 100 was the last.") == 2
    assert values(printed) == ["100", "1002"], printed


def test_it_goes_back_from_a_crash(shop, game):
    crash = shop.play(game, 130, lead=50, crashes=True)
    printed = debug(shop, crash, "tickrec goto 119", "continue", "backtrace", "continue",
                    "break hurt", "reverse-continue", "print world.now * 10 + slot")
    assert "SIGABRT" in printed and re.search(r"#\d+ .*World::step", printed), printed
    assert "the game crashed in step 120" in printed and values(printed) == ["1202"], printed
    logged = shop.json("log", crash, line("HURT"), "slot", "--from", 120, code=DIFFERS)
    assert len(logged["hits"]) == 3 and "crashed in step 120" in logged["stopped"]


def test_a_changed_value_ends_the_rerun_and_going_back_undoes_it(shop, file):
    printed = debug(shop, file, "set var world.percent = 5", "continue", "tickrec goto 62",
                    "print world.percent", "continue", flags=["--step", 60])
    assert "reached another state in step 60" in printed and "Step 100 was the last" in printed
    assert values(printed) == ["100"], printed


def test_a_call_from_gdb_does_not_lose_the_way_back(shop, file):
    printed = debug(shop, file, "break hurt", "continue", "continue", "call wipe($world, 0)",
                    *["reverse-continue", "print world.now * 10 + slot"] * 2)
    assert values(printed) == ["1000", "992"], printed


@pytest.mark.parametrize("edits, options, damage", [
    (("slot + 1", "slot + 5"), [], 5), ((), ["-O0"], 1)], ids=["patch", "unoptimised"])
def test_another_build_is_debugged_and_logged(shop, file, edits, options, damage):
    flags = ["--build", shop.build(edited(GAME, *edits) if edits else GAME, options=options)]
    printed = debug(shop, file, "print number", "break hurt if slot == 0", "reverse-continue",
                    "print damage", "print enemy.health", flags=[*flags, "--step", 60])
    assert values(printed) == ["60", str(damage), str(950 - 8 * damage)], printed
    logged = shop.json("log", file, line("HURT"), "damage", "--step", 60, *flags)
    assert logged["hits"][0] == {"step": 60, "values": [str(damage)]}


def test_a_game_that_owns_its_memory_goes_back(shop):
    source = engine("", "drops.push_back(twice(n));",
                    "__attribute__((noipa)) int twice(int x) { return 2 * x; }")
    game = shop.build(source, options=["--tickrec-own-memory"])
    printed = debug(shop, shop.play(game, 30), "break twice",
                    *["reverse-continue", "print x"] * 2)
    assert values(printed) == ["29", "28"], printed


def test_gdb_can_still_attach_itself(shop, file):
    printed = debug(shop, file, "break hurt", "continue", "print enemy.health", "kill",
                    flags=["--attach", "--step", 60])
    assert values(printed) == ["941"], printed


def test_ctrl_c_stops_a_step_that_hangs(shop, file, tmp_path):
    hangs = 'if (number == 100) { puts("hanging"); while (now) {} }'
    patch = shop.build("#include <cstdio>\n" + edited(GAME, "// BLANK", hangs))
    commands = ["python import os; print('gdb is', os.getpid(), flush=True)", "continue",
                "print $_step()", "break hurt", "reverse-continue", "print $_step()"]
    output = tmp_path / "output"
    with output.open("w") as sink:
        process = subprocess.Popen(
            [BIN / "tickrec", "debug", file, "--build", patch, *[f"--ex={c}" for c in commands]],
            env=shop.env, stdin=subprocess.DEVNULL, stdout=sink, stderr=sink)
    try:
        wait_until(lambda: "\nhanging\n" in output.read_text(), "the step hangs")
        run("kill", "-INT", re.search(r"gdb is (\d+)", output.read_text())[1], env=shop.env)
        assert process.wait(120) == 0
    finally:
        process.kill()
    assert values(output.read_text()) == ["100", "100"], output.read_text()


def test_the_server_serves_an_ide_as_its_launch_json_says(shop, file):
    server = subprocess.Popen([BIN / "tickrec", "debug", file, "--server", "--json"], env=shop.env,
                              stdout=subprocess.PIPE)
    try:
        launch, = json.loads(server.stdout.readline())["launch"]["configurations"]
        folder = Path(launch["miDebuggerServerAddress"]).parent
        assert folder.stat().st_mode & 0o077 == 0
        commands = [*(command["text"] for command in launch["setupCommands"]),
                    "-file-exec-and-symbols " + launch["program"],
                    "-target-select remote " + launch["miDebuggerServerAddress"],
                    "-break-insert hurt", "-exec-continue --reverse",
                    '-data-evaluate-expression "$world->now * 10 + slot"', "-gdb-exit", ""]
        for _ in range(2):
            done = run("gdb", "-nx", "--interpreter=mi", env=shop.env, input="\n".join(commands))
            assert '^done,value="992"' in done.stdout and "^error" not in done.stdout, done.stdout
        server.send_signal(signal.SIGINT)
        assert server.wait(120) == 0 and not folder.exists()
    finally:
        server.kill()


def test_log_prints_each_time_that_a_line_runs(shop, file):
    logged = shop.json("log", file, line("HURT"), "slot", "enemy.health", "enemies[0].health",
                       "world.now")
    assert logged["hits"] == [
        {"step": step, "values": [str(slot), str(1000 - (slot + 1) * (step - 1)),
                                  str(1000 - step + (slot == 0)), str(step)]}
        for step in range(50, 101) for slot in range(3)]
    assert not logged["reached_limit"] and logged["stopped"] is None


def test_log_sees_the_variables_of_an_inlined_function(shop):
    source = world("volatile long sum = 0;", "sum = 1;\nadd(sum, n);",
                   "static void add(volatile long& to, long more) { to = to + more; }")
    file = shop.play(shop.build(source, options=["-O2"]), 10)
    assert shop.tickrec("log", file, "game.cpp:2", "more", "--step", 7).stdout == \
        f"step 7: more = 7\n{INEXACT}\n"


def test_log_has_a_condition_and_a_limit(shop, file):
    done = shop.tickrec("log", file, line("HURT"), "slot", "enemy", "--limit", 2,
                        "--if", "slot == 1 && world.percent == 0")
    assert done.stdout.splitlines() == [
        "step 71: slot = 1, enemy = {health = 860}", "step 72: slot = 1, enemy = {health = 858}",
        INEXACT, "There is more, from step 73; raise --limit to see it."]
    assert done.stderr == ""


def test_log_says_when_a_line_has_no_code_or_does_not_run(shop, file):
    assert "has no code" in shop.tickrec("log", file, line("BLANK"), "--step", 60).stdout
    asked = ["log", file, line("WIPE"), "size", "--from", 80]
    assert "was not seen to run in steps 80 to 100" in shop.tickrec(*asked).stdout
    asked[1] = shop.play(shop.build(GAME, options=["-O0"]), 100, lead=50)
    assert shop.tickrec(*asked).stdout == "The line did not run in steps 80 to 100.\n"


@pytest.mark.parametrize("arguments, message", [
    (["game.cpp"], "FILE:LINE"), (["game.cpp:x"], "FILE:LINE"), (["other.cpp:3"], "other.cpp"),
    (["game.cpp:9999"], "9999"), (["rules.lua:3"], "script"), ([line("HURT"), "slott"], "slott"),
    ([line("HURT"), "--if", "slott"], "slott"), ([line("HURT"), "slot +"], "syntax"),
    ([line("HURT"), "enemy.health = 1"], "not allowed"), ([line("HURT"), "wipe(0, 0)"], "call")])
def test_log_names_what_is_wrong(shop, file, arguments, message):
    done = shop.tickrec("log", file, *arguments, code=COULD_NOT_RUN)
    assert message in done.stderr and done.stdout == "" and "Traceback" not in done.stderr
