"""A grafted patch plays on the recorded world as it is, and a harmless one gets the live hashes."""
import shutil
import tarfile

import pytest

from grafts import Grafter, expect_grafted
from harness import BIN, BUILD, SOURCE, run
from workshop import edited, engine, world


@pytest.fixture
def grafter(tmp_path):
    return Grafter(tmp_path)


# The first is no game. The next two wait for a debugger, and for a second core. The last has a
# thread that writes its world, so two runs agree only by chance.
UNPLAYABLE = {"libmisfit_helper", "crew_waiting", "gang", "patient_second_thread"}
GAMES = sorted(path.relative_to(BUILD) for folder in ("games", "tests")
               for path in (BUILD / folder).rglob("*.so") if path.stem not in UNPLAYABLE)
PARTS = 12


@pytest.mark.parametrize("part", range(PARTS))
def test_every_game_that_is_grafted_onto_itself_gets_its_live_hashes(grafter, part):
    played = 0
    for game in GAMES[part::PARTS]:
        # These keep return addresses in their worlds, on purpose or on a fibre's stack.
        keeps_returns = game.name.startswith(("litterer", "borrower"))
        flags = [] if keeps_returns else ["--move-all"]
        report = grafter.graft(BUILD / game, BUILD / game, *flags, first=5, last=20)
        report["library"].unlink()
        if report.get("is_deterministic"):  # Some break the rules, or need a config.
            assert (report["obstacles"], report["first_difference"]) == ([], None), (game, report)
            assert not report["lost_marks"], game
            played += 1
        else:
            assert all(reason == "set_up" for reason, _ in report["obstacles"]), (game, report)
    assert played > len(GAMES) / PARTS / 2


# Its world keeps every kind of address that a graft must leave alone.
KEEPER = world("""
    struct Part { virtual ~Part() = default; virtual int weigh(int n) { return n; } };
    struct Wheel : Part { int weigh(int n) override { return n * 2 + MORE; } };
    std::unique_ptr<Part> part;
    std::function<int(int)> hook;
    std::map<std::string, int> counts;
    std::variant<int, float> either;
    const int* cursor = kFirst;
    const char* texts[3]{};
    const wchar_t* wide = nullptr;
    int (*compare)(const char*, const char*) = nullptr;
    int* total = nullptr;
    void* self = nullptr;
    uint64_t sum = 0, cycles = 0;
    int lanes[8]{};""", """
    part = n % 2 ? std::make_unique<Wheel>() : std::make_unique<Part>();
    hook = [n](int x) { return int(x + n) + MORE; };
    if (++cursor == std::end(kFirst)) cursor = kSecond;
    else if (cursor == std::end(kSecond)) cursor = kFirst;
    texts[0] = name_of(n), texts[1] = kNames[n % 3], texts[2] = n % 2 ? "with\\0zero" : "plain";
    wide = n % 2 ? L"odd" : L"even";
    compare = n % 2 ? strcmp : strcasecmp;
    total = &g_totals[n % 4];
    for (int& one : g_totals) one += *cursor;
    self = own_address(n);
    if (n % 3) either = 1.5f * n; else either = int(n);
    ++counts[texts[0]];
    try { refuse(n); } catch (const Refusal& refusal) { sum += refusal.code; }
    tickrec::parallel_for(8, [&](size_t job) { lanes[job] += ++t_calls + MORE; });
    cycles = __builtin_ia32_rdtsc() + g_totals[1];
    sum += part->weigh(n) + hook(1) + compare(texts[0], texts[1]) + ++t_calls + MORE;
    sum += std::visit([](auto value) { return int(value); }, either);
    /* unused */""", """
    #define MORE 0
    static const int kFirst[] = {1, 2, 3, 4, 5, 6, 7, 8};
    /* between */
    static const int kSecond[] = {9, 10, 11, 12, 13, 14, 15, 16};
    static const char* const kNames[] = {"ant", "giant", ""};
    static int g_totals[4];
    thread_local int t_calls = 3;
    struct Refusal { uint64_t code; };
    [[gnu::noinline]] static void refuse(uint64_t n) { if (n % 4 == MORE) throw Refusal{n}; }
    [[gnu::noinline]] static void* own_address(int n) { return n > MORE ? (void*)own_address : 0; }
    [[gnu::noinline]] static const char* name_of(uint64_t n) {
      switch (n % 6 + MORE) {
        case 0: return "zero"; case 1: return "one"; case 2: return "two";
        case 3: return "three"; case 4: return "four"; default: return "many";
      }
    }""", ["cstdio", "cstring", "functional", "map", "memory", "string", "variant",
           "tickrec/jobs.hpp"])
# Every function changes, and constants, texts and imports come between the others.
HARMLESS = ("#define MORE 0", """
    static const int kZero = 0;
    #define MORE (*(const volatile int*)&kZero)""",
            "/* between */", "static const int kNew[] = {7, 7, 7, 1, 2, 3, 4, 5, 6, 7, 8, 9};",
            "/* unused */", """
    if (n > 1000) sum += kNew[n % 12] + strspn(texts[0], "a new text") + atoi(texts[1]);""")


@pytest.mark.parametrize("compiler", ["g++", "clang++-19"])
@pytest.mark.parametrize("options", [
    "-O0", "-O2", "-O3 -flto", "-Os -fno-plt -fcf-protection -fvisibility=hidden",
    "-O2 -gz -Wl,-z,pack-relative-relocs", "-O2 -mcmodel=medium -gdwarf-4"])
def test_a_patch_differs_only_where_it_acts(grafter, compiler, options):
    harmless = edited(KEEPER, *HARMLESS)
    acting = edited(harmless, "throw Refusal{n}", "throw Refusal{n + (n == 40)}")
    game, *patches = grafter.build_all(KEEPER, harmless, acting, compiler=compiler,
                                       options=options.split())
    expect_grafted(grafter.graft(game, patches[0]))
    report = grafter.graft(game, patches[1])
    expect_grafted(report, 40)
    assert not report["lost_marks"]


@pytest.mark.parametrize("compiler", ["g++", "clang++-19"])
def test_its_write_marks_miss_nothing(grafter, compiler):
    """A re-run hashes only what they have marked."""
    report = grafter.try_patch(KEEPER, *HARMLESS, compiler=compiler, options=["-O2"])
    assert (report["verdict"], report["method"]) == ("identical", "graft"), report


def test_a_grafted_build_can_be_grafted_onto(grafter):
    harmless = edited(KEEPER, *HARMLESS)
    game, patch, later = grafter.build_all(KEEPER, harmless, edited(harmless, "n > 1000", "n > 49"))
    expect_grafted(grafter.graft(grafter.graft(game, patch)["library"], later), 50)


def test_a_build_with_other_options_is_grafted(grafter):
    source = world("uint64_t sum = 0; const char* text = 0;",
                   'sum += g_last + g_next++; g_last = n; text = n % 2 ? "left" : "right";',
                   "int g_last; static long g_next = 5;")
    builds = [grafter.build(source, options=options) for options in (["-O0"], ["-O2", "-flto"])]
    expect_grafted(grafter.graft(*builds))
    expect_grafted(grafter.graft(*reversed(builds)))


def test_an_engine_that_owns_its_memory_is_grafted(grafter):
    source = engine("", "drops.push_back(kDrops[n % 2]);", "const std::vector<int> kDrops{4, 5};")
    report = grafter.graft_edit(source, "kDrops[n % 2]", "kDrops[n % 2] + (n > kLate.size())",
                                "const std", "const std::vector<int> kLate(29); const std",
                                options=["--tickrec-own-memory"])
    expect_grafted(report, 30)


def test_new_globals_get_side_memory(grafter):
    source = world("int sum = 0;", "sum += g_before++ + g_after++;", "int g_before, g_after;")
    report = grafter.graft_edit(source, "g_before,", "g_before, g_left = 10, g_room[1 << 20],",
                                "sum +=", "sum += (--g_left < 0) + g_room[n]++ +",
                                flags=["--afresh"])
    expect_grafted(report, 31)
    assert sorted(report["new_globals"]) == ["g_left", "g_room"]


def test_the_test_of_step_0_is_spared_if_set_up_cannot_reach_the_patch(grafter):
    source = world("int sum = first();", "sum += 3;", "[[gnu::noipa]] int first() { return 1; }")
    assert not grafter.graft_edit(source, "+= 3", "+= 4")["may_change_step_0"]
    assert grafter.graft_edit(source, "return 1", "return 2")["may_change_step_0"]


@pytest.mark.parametrize("release, game, compiler", [
    ("ff0cc037", "veteran", "g++"), ("ff0cc037", "clang", "clang++-19")])
def test_a_released_build_is_grafted_onto(grafter, release, game, compiler):
    with tarfile.open(SOURCE / f"tests/fixtures/{release}/games-and-marks.tar.xz") as archive:
        archive.extractall(grafter.folder)
    run(BIN / "tickrec-cc", compiler, "-std=c++20", "-O2", "-fvisibility=hidden", "veteran.cpp",
        "-o", "patch.so", env=grafter.env, cwd=grafter.folder)
    old, new = grafter.folder / f"{game}.so", grafter.folder / "patch.so"
    expect_grafted(grafter.graft(old, new))
    assert grafter.graft(new, old)["obstacles"] == [["build", ""]]
    report = grafter.json("rerun", grafter.folder / f"{game}.tickrec", "--build", new)
    assert (report["verdict"], report["method"]) == ("identical", "graft")


@pytest.mark.skipif(not shutil.which("gdb"), reason="needs gdb")
def test_a_debugger_finds_the_patchs_lines_and_globals(grafter):
    source = world("int sum = 0;", "sum += kept(n) + changed(n);", """int g_one, g_other;
        [[gnu::noipa]] int changed(int n) { return g_one += n; }
        [[gnu::noipa]] int kept(int n) { return g_other += n; }""")
    game, patch = grafter.build_all(source, edited(
        source, "g_one, g_other;", "g_other, g_one;\n\n", "g_one += n", "g_one += n * n"))

    def ask(library, *commands):
        return run("gdb", "-batch", "-nx", *(f"-ex={command}" for command in commands), library,
                   env=grafter.env).stdout

    grafted = grafter.graft(game, patch)["library"]
    places = "print &g_one", "print &g_other", "print &kept"
    assert ask(grafted, *places) == ask(game, *places) != ask(patch, *places)
    for function in "kept", "changed":
        line = ask(patch, f"info line *{function}").split(" starts")[0].split(" is at")[0]
        assert line.startswith("Line") and ask(grafted, f"info line *{function}").startswith(line)


def test_a_trap_is_no_verdict(grafter):
    """The world hides the address of a function that the patch replaces."""
    source = world("long hidden = 0; int sum = 0;", """
        if (n == 3) hidden = ~(long)idle;
        if (n == 70) sum = ((int (*)(int))~hidden)(n);""", "int idle(int n) { return n / 3; }")
    report = grafter.try_patch(source, "idle", "doze", "/ 3", "/ 7", flags=["--ignore", "hidden"])
    assert [obstacle["kind"] for obstacle in report["obstacles"]] == ["retired_symbol"]
    assert (report["verdict"], report["first_difference"]["step"]) == ("differs", 70)


def test_a_build_that_asks_for_the_linkers_map_gets_it_and_nothing_else(grafter):
    game = grafter.build(world("", ""), options=["-flto", "-Wl,-Map,game.map"])
    assert {path.name for path in game.parent.iterdir()} == {"game.cpp", "game.map", "game.so"}
    assert "tickrec_game_definition" in (game.parent / "game.map").read_text()
