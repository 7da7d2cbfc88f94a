"""A restored engine that owns its memory gets again what the room read or drew."""
import ctypes

import pytest

from harness import BIN
from workshop import Workshop, edited, engine

FILES = """#include <cstdio>
    #include <cstdlib>
    int byte_at(const char* path, long offset = 0) {
      FILE* file = fopen(path, "r");
      if (file == nullptr) return -1;
      fseek(file, offset, SEEK_SET);
      const int byte = getc(file);
      return fclose(file), byte;
    }
    void put(const char* path, char byte) {
      FILE* file = fopen(path, "w");
      putc(byte, file), fclose(file);
    }
"""
# What a step does in order to fill the cache, and what load() does.
CACHES = {
    "second_level_of_a_pack": ('if (n == 1 || n == 9) cache = byte_at("pack", n * 50000);',
                               'byte_at("pack", 450000)'),
    "edited_file": ("""if (n == 5) put("rules", 'b');
                       if (n == 1 || n == 9) cache = byte_at("rules");""", 'byte_at("rules")'),
    "own_file": ("""if (n == 1) put("own", 'c'), cache = byte_at("own");""", 'byte_at("own")'),
    "variable": ('if (n == 1) cache = *getenv("SPEED");', '*getenv("SPEED")')}
STATIC = 'static const int speed = byte_at("rules"); drops = {speed * int(n)};'


@pytest.fixture
def shop(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "pack").write_text("x" * 300_000 + "y" * 300_000)
    (tmp_path / "rules").write_text("a")
    return Workshop(tmp_path)


def build(shop, source):
    return shop.build(source, options=["--tickrec-own-memory"])


def play(shop, source):
    return shop.play(build(shop, source), 100, lead=50)


def cached(fill, refill, use="drops = {cache};"):
    return edited(engine("int cache = 0;", fill + use, FILES), "return loaded;",
                  f"if (!bytes.empty()) loaded->cache = {refill}; return loaded;")


def run_server(shop, file, game, *flags, steps=40):
    """Returns the new session's folder."""
    shop.tickrec("rerun", file, *flags, "--trust", "--", BIN / "duel-server", game, "",
                 folder := shop.new_folder(), steps)
    return folder


@pytest.mark.parametrize("cache", CACHES)
def test_load_reads_what_the_room_last_read(shop, cache):
    shop.env["SPEED"] = "4"
    file = play(shop, cached(*CACHES[cache]))
    del shop.env["SPEED"]
    shop.tickrec("inspect", file)


def test_a_static_keeps_what_it_read_before_the_file_changed(shop):
    step = STATIC + """if (n == 5) put("rules", 'b'); if (n == 9) byte_at("rules");"""
    shop.tickrec("inspect", play(shop, engine("", step, FILES)))


@pytest.mark.parametrize("fill", [
    CACHES["edited_file"][0],
    """if (n < 90) put("rules", n < 89 ? char(n) + 100 : 'b'), cache = byte_at("rules");"""],
    ids=["once", "too_often_to_keep"])
def test_a_patch_that_starts_to_use_an_edited_file_differs(shop, fill):
    """The file had 'a' at first, and has 'b' now."""
    source = cached('if (n == 1) byte_at("rules");' + fill, 'byte_at("rules")', "drops = {1};")
    file = shop.play(build(shop, source), 200, lead=50)
    for text, verdicts in (("b", ["differs"]), ("a", ["identical", "equivalent"])):
        patch = build(shop, edited(source, "{1}", f"{{1 + (n > 180 && cache == '{text}')}}"))
        assert shop.json("rerun", file, "--build", patch, code=None)["verdict"] in verdicts


@pytest.mark.parametrize("source", [
    cached('if (n == 1) cache = byte_at("rules");', 'byte_at("rules")'), engine("", STATIC, FILES)],
    ids=["load", "static"])
def test_an_engine_that_read_a_file_can_be_taken_over_and_served(shop, tmp_path, source):
    game = build(shop, source)
    file = shop.play(game, 100, lead=50)
    later, = run_server(shop, file, game, "--take-over").glob("*.tickrec")
    (tmp_path / "rules").unlink()
    assert shop.json("rerun", later)["verdict"] == "identical"
    run_server(shop, file, game, "--serve")
    patch = build(shop, edited(source, "drops = {", "if (n < 999) drops = {"))
    run_server(shop, file, game, "--serve", "--build", patch)


@pytest.mark.parametrize("draw", [
    "rand()", "arc4random()", "std::chrono::steady_clock::now().time_since_epoch().count()",
    "+".join(f'(byte_at("/dev/urandom") << {shift})' for shift in (0, 8, 16, 22))],
    ids=["rand", "arc4random", "clock", "device"])
def test_a_take_over_keeps_the_random_numbers_and_times_of_statics(shop, draw):
    game = build(shop, engine("", f"""static const int salt = {draw};
        if (drops.empty()) drops = {{salt}};
        if (drops[0] != salt) tickrec_fail("another salt");""", "#include <chrono>\n" + FILES))
    file = shop.play(game, 100, lead=50)
    for _ in range(2):
        file, = run_server(shop, file, game, "--take-over").glob("*.tickrec")
        assert shop.json("rerun", file)["verdict"] == "identical"


def test_an_engine_whose_static_read_a_file_can_be_rebased(shop, tmp_path):
    source = engine("", STATIC, FILES)
    later = build(shop, edited(source, "drops = {", "if (n < 999) drops = {"))
    shop.tickrec("rebase", play(shop, source), "--build", later, "-o", tmp_path / "new.tickrec")
    assert shop.json("rerun", tmp_path / "new.tickrec")["verdict"] == "identical"


@pytest.mark.parametrize("scope, draws", [("tickrec::OutsideWorld outside;", 0), ("", 1)],
                         ids=["outside", "inside"])
def test_a_thread_is_outside_the_world_if_it_started_in_a_scope(shop, scope, draws):
    """It draws while the step waits in no scope."""
    play(shop, engine("", f"""
        std::atomic<bool> may_draw = false;
        std::thread thread;
        srand(1), rand();
        const int second = rand();
        srand(1);
        {{ {scope} thread = std::thread([&] {{ may_draw.wait(false), rand(); }}); }}
        may_draw = true, may_draw.notify_one(), thread.join();
        if ((rand() == second) != {draws}) tickrec_fail("it is on the wrong side");""",
                      "#include <atomic>\n#include <cstdlib>\n#include <thread>\n"))


GLOBALS = {
    "variable": 'getenv("SPEED") != nullptr', "file": 'byte_at("rules")', "random": "arc4random()",
    "stream": '[] { std::ifstream in("rules"); return in.get(); }()',
    "listing": 'std::distance(std::filesystem::directory_iterator("."), {})',
    "own_file": """[] { int old = byte_at("own");
                         return put("own", 'c'), byte_at("own") - old; }()""",
    "mapped": '*(char*)mmap(0, 1, PROT_READ, MAP_PRIVATE, open("rules", O_RDONLY), 0)',
    "device": 'byte_at("/dev/urandom") << 8 | byte_at("/dev/urandom")',
    "status": 'std::filesystem::exists("rules")',
    "clock": "std::chrono::steady_clock::now().time_since_epoch().count() + time(nullptr)"}
HEADERS = "".join(f"#include <{name}>\n"
                  for name in ("chrono", "fcntl.h", "filesystem", "fstream", "sys/mman.h"))


@pytest.mark.parametrize("value", GLOBALS)
def test_a_global_may_be_made_from_what_its_constructor_reads(shop, tmp_path, value):
    source = engine("", "drops = {speed};", f"{HEADERS}{FILES} int speed = {GLOBALS[value]};")
    game = build(shop, source)
    shop.env["SPEED"] = "4"
    file = shop.play(game, 100, lead=50)
    later, = run_server(shop, file, game, "--take-over").glob("*.tickrec")
    del shop.env["SPEED"]
    (tmp_path / "rules").unlink()
    patch = build(shop, edited(source, "drops = {", "if (n < 999) drops = {"))
    for target in ([file], [file, "--from", 0], [later], [file, "--build", patch]):
        shop.tickrec("rerun", *target)


def test_a_constructor_may_read_more_than_one_answer_of_the_player_holds(shop, tmp_path):
    with open(tmp_path / "pack", "wb") as pack:
        pack.truncate(70 << 20)
    file = play(shop, engine("", "drops = {parts};", FILES + """int parts = [] {
        static char part[1 << 20];
        int count = 0;
        for (FILE* pack = fopen("pack", "r"); fread(part, 1, sizeof part, pack) > 0;) ++count;
        return count; }();"""))
    shop.tickrec("inspect", file)


def test_a_patch_that_starts_to_use_such_a_global_differs(shop):
    source = engine("", "if (n == 1) drops = {speed}; else drops = {0};",
                    FILES + 'int speed = getenv("SPEED") != nullptr;')
    shop.env["SPEED"] = "4"
    file = play(shop, source)
    del shop.env["SPEED"]
    patch = build(shop, edited(source, "{0}", "{n > 80 ? speed : 0}"))
    assert shop.json("rerun", file, "--build", patch, code=None)["verdict"] == "differs"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_a_patch_whose_constructor_reads_something_new_is_not_passed(shop):
    source = engine("", "drops = {n > 80 ? speed : 0};", FILES + "int speed = 0;")
    shop.env["SPEED"] = "4"
    file = play(shop, source)
    del shop.env["SPEED"]
    patch = build(shop, edited(source, "speed = 0", 'speed = getenv("SPEED") != nullptr'))
    assert shop.json("rerun", file, "--build", patch, code=None)["verdict"] == "inconclusive"


def test_a_constructor_still_acts_on_its_process(shop, tmp_path):
    """It opens a log for a thread, and maps a file."""
    before = FILES + """#include <fcntl.h>
        #include <sys/mman.h>
        #include <thread>
        FILE* const journal = fopen("journal", "w");
        void* const mapped = mmap(0, 1, PROT_READ, MAP_SHARED, open("rules", O_RDONLY), 0);"""
    file = play(shop, engine("", """if (tickrec::OutsideWorld outside; n == 1 && journal)
        std::thread([] { if (mapped != MAP_FAILED) putc(*(char*)mapped, journal); fflush(journal); }
                    ).join();""", before))
    assert (tmp_path / "journal").read_text() == "a"
    assert shop.json("rerun", file)["verdict"] == "identical"


def test_a_constructor_finds_the_rooms_processor(shop):
    """The first step makes the world that of a processor with no SSE3."""
    source = engine("", """for (auto* word = (unsigned*)0x2a5e80000000; n == 1; ++word) {
          if (memcmp(word, libgccs_model, 16) == 0) { word[3] &= ~(1 << 5); break; }
        }
        drops = {1};""", """#include <cstring>
        extern unsigned libgccs_model[4] asm("__cpu_model");
        bool has_sse3 = __builtin_cpu_supports("sse3");""")
    shop.tickrec("inspect", play(shop, edited(
        source, "return loaded;",
        'if (!bytes.empty() && has_sse3) tickrec_fail("another processor"); return loaded;')))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_a_global_may_be_made_from_an_instructions_result(shop):
    source = engine("", "drops = {speed};", "int speed = __builtin_ia32_rdtsc();")
    shop.tickrec("rerun", play(shop, source))


@pytest.mark.parametrize("work", [
    'fs::create_directories("logs/new"); if (!std::ofstream("logs/new/a")) abort();',
    'if (fs::exists("logs/a")) fs::rename("logs/a", "logs/b");',
    'if (fs::exists("logs/a")) fs::remove("logs/a");',
    """if (!fs::exists("new")) fs::create_directory("new");
       if (!fs::exists("new")) abort();""",
    'if (fs::exists("logs")) for (auto& one : fs::directory_iterator("logs")) fs::remove(one);',
    'if (fs::exists("logs/a")) fs::copy_file("logs/a", "logs/b");',
    'if (fs::exists("logs")) fs::current_path("logs");',
    'if (fs::exists("logs/a")) fs::resize_file("logs/a", 0), fs::permissions("logs/a", {});'],
    ids=["make", "rotate", "remove", "look_again", "list", "copy", "enter", "change"])
def test_a_constructor_may_act_on_what_it_has_found(shop, tmp_path, work):
    (tmp_path / "logs").mkdir()
    (tmp_path / "logs/a").write_text("old")
    file = play(shop, engine("", "drops = {1};", f"""{HEADERS} namespace fs = std::filesystem;
        int done = [] {{ {work} return 1; }}();"""))
    for flags in ([], ["--from", 0]):
        assert shop.json("rerun", file, *flags)["verdict"] == "identical"


def test_rand_goes_on_from_where_the_constructors_left_it(shop):
    libc = ctypes.CDLL(None)
    libc.srand(55), libc.rand()
    shop.env["SEED"] = "55"
    file = play(shop, engine("", f"if (n == 1 && rand() == {libc.rand()}) put(\"right\", 'y');" +
                             "drops = {rand()};", FILES + """
        struct Dice { Dice() { srand(atoi(getenv("SEED"))), rand(); } } dice;"""))
    assert (shop.folder / "right").exists()
    del shop.env["SEED"]
    for start in 0, 60:
        assert shop.json("rerun", file, "--from", start)["verdict"] == "identical"


HARD = 'setenv("HARD", "1", 1)'


@pytest.mark.parametrize("original, patched, verdicts", [
    ("0", HARD, ["inconclusive"]), (HARD, "0", ["inconclusive"]),
    (HARD, 'setenv("HARD", "2", 1)', ["inconclusive"]),
    (HARD, f'{HARD} + unsetenv("HARD")', ["inconclusive"]),
    (HARD, 'putenv((char*)"HARD=1")', ["identical", "equivalent"])],
    ids=["new", "gone", "other value", "unset", "the same"])
def test_a_patch_passes_only_if_its_constructors_set_the_rooms_variables(shop, original, patched,
                                                                         verdicts):
    source = engine("", 'drops = {getenv("HARD") ? *getenv("HARD") : 3};', FILES + "int done = X;")
    patch = build(shop, edited(source, "done = X", f"done = {patched}"))
    file = play(shop, edited(source, "done = X", f"done = {original}"))
    for flags in [], ["--from", 0]:
        report = shop.json("rerun", file, "--build", patch, *flags, code=None)
        assert report["verdict"] in verdicts


def test_nor_does_it_pass_once_the_start_is_gone(shop):
    source = engine("", 'drops = {getenv("HARD") ? 4 : 3};',
                    FILES + 'struct SetUp { SetUp() { setenv("EASY", "1", 1); } } set_up;')
    file = shop.play_without_start(build(shop, source), 2200, lead=50)
    report = shop.json("rerun", file, "--build", build(shop, edited(source, "EASY", "HARD")),
                       code=None)
    assert report["verdict"] == "inconclusive"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_a_thread_local_static_keeps_its_random_number(shop):
    step = "static thread_local const int salt = rand(); drops = {salt};"
    game = build(shop, engine("", step, FILES))
    shop.tickrec("rerun", shop.play_without_start(game, 2200, lead=50))


ADDRESS = "long(&::printf) >> 12 ^ long(malloc(1)) >> 12"


@pytest.mark.parametrize("seed, patched, codes", [
    ("7", "8", [1, 5]), (ADDRESS, None, [0, 5]),
    pytest.param(ADDRESS, None, [0], marks=pytest.mark.xfail(strict=True, raises=AssertionError,
                                                             reason="a known issue"))],
    ids=["patched", "address", "address with a verdict"])
def test_a_rerun_takes_the_seed_that_the_rooms_constructors_gave(shop, seed, patched, codes):
    source = engine("", "drops = {rand()};", FILES + f"int seeded = (srand({seed}), 0);")
    patch = edited(source, "drops = {rand()};", "if (n == 9999) puts(\"\"); drops = {rand()};",
                   f"srand({seed})", f"srand({patched or seed})")
    assert shop.tickrec("rerun", play(shop, source), "--from", 0, "--build", build(shop, patch),
                        code=None).returncode in codes


@pytest.mark.parametrize("seed, code", [(42, 0), (43, 5)])
def test_a_rebase_needs_the_seed_that_the_rooms_constructors_gave(shop, seed, code):
    source = engine("", "drops = {rand()};", FILES + "int seeded = (srand(42), 0);")
    later = edited(source, "drops = {rand()};", "if (n == 9999) puts(\"\"); drops = {rand()};",
                   "srand(42)", f"srand({seed})")
    report = shop.json("rebase", shop.play(build(shop, source), 20, lead=100), "--build",
                       build(shop, later), "-o", shop.folder / "moved.tickrec", code=code)
    assert ("another seed" in report["reason"]) == (code == 5)
