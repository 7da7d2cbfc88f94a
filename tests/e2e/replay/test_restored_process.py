"""A restored process has not done what the live one did, and must play the same all the same."""
import pytest

from harness import BIN, OK, run
from workshop import INPUT, Workshop, edited, engine, world

OWN_MEMORY = ["--tickrec-own-memory"]
NOW = "std::chrono::steady_clock::now().time_since_epoch().count()"
HEADERS = ["chrono", "cstdio", "cstdlib", "fcntl.h", "sys/random.h", "thread", "unistd.h"]
INCLUDES = "".join(f"#include <{name}>\n" for name in HEADERS)
SAVES_TOO_LITTLE = pytest.mark.xfail(strict=True, reason="journal/first-answers.md")


@pytest.fixture
def shop(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return Workshop(tmp_path)


def expect_exact_rerun(shop, file, *flags):
    assert shop.json("rerun", file, *flags)["verdict"] == "identical"


def take_over(shop, game, file, steps, code=OK):
    return shop.tickrec("rerun", file, "--take-over", "--trust", "--", BIN / "duel-server", game,
                        "", shop.new_folder(), steps, code=code)


@pytest.mark.parametrize("call", [
    NOW, "rand()", "srand(5)", "if (int salt; getrandom(&salt, 4, 0) != 4) abort()"],
    ids=["clock", "rand", "srand", "entropy"])
def test_an_engines_load_may_use_the_clock_and_rand(shop, call):
    source = edited(engine("", f"drops = {{rand(), {NOW} > 0}};", INCLUDES),
                    "return loaded;", f"{call}; return loaded;")
    expect_exact_rerun(shop, shop.play(shop.build(source, options=OWN_MEMORY), 300, lead=50))


def test_an_engines_load_may_enter_its_folder_again(shop):
    (shop.folder / "data").mkdir()
    (shop.folder / "data/rules").touch()
    enter = 'if (chdir("data") != 0) abort();'
    source = edited(engine("", f"""if (n == 1) {enter}
        if (access("rules", F_OK) != 0) abort();""", INCLUDES),
                    "return loaded;", f"{enter} return loaded;")
    game = shop.build(source, options=OWN_MEMORY)
    file = shop.play(game, 300, lead=50)
    expect_exact_rerun(shop, file)
    take_over(shop, game, file, 305)


@pytest.mark.parametrize("edit, verdict", [("rand();", "differs"), ("drand48();", "differs"),
                                           ("drops.reserve(9);", "identical")])
def test_an_engines_patch_that_draws_one_more_number_differs(shop, edit, verdict):
    source = engine("", "if (n == 1) drops = {rand(), drand48() > 0}; /*edit*/", INCLUDES)
    report = shop.try_patch(source, "/*edit*/", f"if (n == 70) {edit}", options=OWN_MEMORY)
    assert report["verdict"] == verdict
    assert verdict == "identical" or report["first_difference"]["step"] == 70


@pytest.mark.parametrize("question", [
    'atoi(getenv("LEVEL"))', 'getenv("UNSET") == nullptr', "std::thread::hardware_concurrency()",
    "getpid()", f"{NOW} > 0", 'access("rules", F_OK)', "arc4random()"],
    ids=["variable", "unset", "cores", "id", "clock", "file", "random"])
def test_an_engines_static_may_ask_the_machine(shop, question):
    source = engine("", f"static const int answer = {question}; drops = {{answer}};", INCLUDES)
    shop.env["LEVEL"] = "3"
    file = shop.play(shop.build(source, options=OWN_MEMORY), 300, lead=50)
    shop.env["LEVEL"] = "4"
    expect_exact_rerun(shop, file)


LAZY = engine("", 'static const int answer = access("rules", F_OK); drops = {answer};', INCLUDES)


def test_such_an_engine_can_be_patched(shop):
    report = shop.try_patch(LAZY, "{answer}", "{answer + (n >= 70)}", options=OWN_MEMORY)
    assert (report["verdict"], report["first_difference"]["step"]) == ("differs", 70)


def test_and_inspected(shop):
    shop.tickrec("inspect", shop.play(shop.build(LAZY, options=OWN_MEMORY), 300, lead=50))


ASKERS = INCLUDES + """#include <string>
    int sum_of(FILE* file, bool closes) {
      int sum = 0;
      for (int byte; (byte = getc(file)) != EOF;) sum += byte;
      if (closes) fclose(file);
      return sum;
    }
    int variables() {
      int unset = 0;
      for (int i = 0; i < 900; ++i) unset += !getenv(("SWITCH" + std::to_string(i)).c_str());
      return unset;
    }"""


@pytest.mark.parametrize("question", [
    'sum_of(fopen("rules", "r"), true)', 'sum_of(fopen("level", "r"), false)', "variables()",
    "arc4random()", "(srand(7), rand() + lrand48() % 2)",
    'sum_of(fopen("world", "r"), true)',
    pytest.param("1; }(); static int salt; if (!salt) salt = [] { return rand()",
                 marks=SAVES_TOO_LITTLE)],
    ids=["closed_file", "open_file", "many_variables", "entropy", "rand", "huge_file", "no_guard"])
def test_a_mark_with_no_start_has_what_a_static_asks_again(shop, question):
    (shop.folder / "rules").write_text("abc")
    (shop.folder / "level").write_text("abcde" * 20_000)
    (shop.folder / "world").write_text("abcde" * 2_000_000)
    source = engine("", f"""
        static const int answer = [] [[gnu::noipa]] () {{ return {question}; }}();
        drops = {{answer, rand(), int(arc4random())}};
        if (!actions.empty()) __builtin_trap();""", ASKERS)
    game, fix = shop.build_all(source, edited(source, "__builtin_trap()", ""), options=OWN_MEMORY)
    file = shop.play_without_start(game, 3000, [(2900, INPUT, 1, "hit")], crashes=True)
    (shop.folder / "rules").unlink()
    (shop.folder / "level").unlink()
    report = shop.json("rerun", file, "--to", 2899)
    assert report["verdict"] == "identical" and report["checkpoint_step"] > 0
    shop.tickrec("inspect", file)
    proof = shop.prove(file, fix)
    assert (proof["verdict"], proof["method"]) == ("proved", "graft"), proof
    shop.tickrec("rerun", file, "--to", 2899, "--serve", "--trust", "--", BIN / "duel-server", game,
                 "", shop.new_folder(), 20)


def test_so_has_a_short_one_what_set_up_read_and_what_a_flag_guards(shop):
    (shop.folder / "map").write_text("abcde" * 200_000)
    (shop.folder / "level").write_text("fghij" * 200_000)
    source = engine("int on_map = map();", """
        static int level;
        if (level == 0) level = sum_of(fopen("level", "r"), true);
        drops = {on_map, level};""", ASKERS + """
        int map() { static int sum = sum_of(fopen("map", "r"), true); return sum; }""")
    file = shop.play_without_start(shop.build(source, options=OWN_MEMORY), 3000, lead=2)
    report = shop.json("rerun", file)
    assert report["verdict"] == "identical" and report["checkpoint_step"] > 0


def test_one_that_asks_for_too_much_is_played_from_step_0(shop):
    (shop.folder / "world").write_text("abcde" * 14_000_000)
    source = engine("", """
        static char bytes[1 << 20];
        static int size = [] {
          int sum = 0;
          for (int file = open("world", 0), more; (more = read(file, bytes, 1 << 20)) > 0;)
            sum += more;
          return sum;
        }();
        drops = {size};""", INCLUDES)
    report = shop.json("rerun", shop.play(shop.build(source, options=OWN_MEMORY), 300, lead=50))
    assert (report["verdict"], report["checkpoint_step"]) == ("identical", 0)


def test_a_patch_that_reads_a_file_anew_gets_no_old_answer(shop):
    report = shop.try_patch(LAZY, "{answer}", '{n == 70 ? access("rules", F_OK) : answer}',
                            options=OWN_MEMORY)
    assert (report["verdict"], report["doubt"]) == ("inconclusive", "unrecorded")


@pytest.mark.parametrize("when", ["n > 50", "n == 51"])
def test_nor_does_it_differ_by_the_one_that_a_static_gets(shop, when):
    source = edited(LAZY, "drops = {answer};", """drops = {answer};
        if (tickrec::OutsideWorld outside; n == 20) creat("rules", 0600);""")
    report = shop.try_patch(source, "{answer}", f'{{answer + ({when} && access("rules", F_OK))}}',
                            options=OWN_MEMORY)
    assert report["verdict"] == "inconclusive", report


@pytest.mark.parametrize("edit, verdict", [
    ("if (n == 51) answer = 0;", "inconclusive"), ("if (n == 70) ++answer;", "differs")],
    ids=["reads_anew", "keeps_it"])
def test_a_patch_gets_no_old_answer_for_what_a_flag_guards(shop, edit, verdict):
    source = engine("", """
        static int answer;
        /*edit*/
        if (answer == 0) answer = 5 + access("rules", F_OK);
        drops = {answer};
        if (tickrec::OutsideWorld outside; n == 20) creat("rules", 0600);""", INCLUDES)
    report = shop.try_patch(source, "/*edit*/", edit, options=OWN_MEMORY)
    assert report["verdict"] == verdict, report
    assert verdict != "differs" or report["first_difference"]["step"] == 70


def test_an_engine_that_asks_in_each_step_has_that_steps_answer(shop):
    source = engine("", """
        if (tickrec::OutsideWorld outside; true) setenv("LEVEL", std::to_string(n).c_str(), 1);
        drops = {atoi(getenv("LEVEL"))};
        if (drops[0] != n) abort();""", INCLUDES + "#include <string>\n")
    expect_exact_rerun(shop, shop.play(shop.build(source, options=OWN_MEMORY), 300, lead=50))


def test_an_engines_clock_does_not_go_back_after_a_wait_or_a_take_over(shop):
    game = shop.build(engine("", f"""
        const auto ms = [] {{ return static_cast<int>({NOW} / 1000000); }};
        if (!drops.empty() && ms() < drops[0]) abort();
        for (const int end = ms() + 500; n == 100 && ms() < end;) {{}}
        drops = {{ms()}};
        if (n == 303) puts("played on"), fflush(stdout);""", INCLUDES), options=OWN_MEMORY)
    file = shop.play(game, 300, lead=50)
    expect_exact_rerun(shop, file)
    assert "played on" in take_over(shop, game, file, 305).stdout


def test_nor_in_a_room_that_is_opened_from_a_world_file(shop):
    game = shop.build(engine("", f"""
        if (tickrec::OutsideWorld outside; n == 20 && getenv("LIVE")) {{
          const auto* header = reinterpret_cast<const uint64_t*>(0x2a5e80000000);
          write(creat("world", 0600), header, header[2] - uint64_t(header));
        }}
        if (n == 10) sleep(2);
        const int ms = {NOW} / 1000000;
        if (!drops.empty() && ms < drops[0]) abort();
        drops = {{ms}};""", INCLUDES), options=OWN_MEMORY)
    shop.env["LIVE"] = "1"
    expect_exact_rerun(shop, shop.play(game, 30, lead=10))
    run(BIN / "acting-server", game, shop.new_folder(), 5, 5, "world", env=shop.env, input="")


def test_only_a_restored_engine_may_ever_look_at_the_clock(shop):
    source = edited(engine("bool is_stale = false;", f"if (is_stale) {NOW}, is_stale = false;",
                           INCLUDES), "return loaded;", "loaded->is_stale = true; return loaded;")
    expect_exact_rerun(shop, shop.play(shop.build(source, options=OWN_MEMORY), 300, lead=50))


@pytest.mark.parametrize("step", [
    'if (n == 1) stderr = fopen("log", "w"); sum += fprintf(stderr, "%lu", n) + fileno(stderr);',
    'if (n == 1) stdin = fopen("commands", "r"); sum += getchar();',
    'if (n == 1) stdout = fopen("log", "w"); if (n == 290) stdout = stderr; sum += fileno(stdout);'
], ids=["stderr", "stdin", "stdout"])
def test_a_game_may_assign_to_the_standard_streams(shop, step):
    (shop.folder / "commands").write_text("abc" * 200)
    source = world("long sum = 0;", step, headers=HEADERS)
    game, patch = shop.build_all(source, edited(source, "if (n == 1)", "if (n < 2)"))
    file = shop.play(game, 300, lead=50)
    expect_exact_rerun(shop, file)
    expect_exact_rerun(shop, file, "--build", patch)


@pytest.mark.parametrize("make, options", [(world, []), (engine, OWN_MEMORY)])
def test_what_the_processor_supports_is_the_worlds_and_not_the_processes(shop, make, options):
    """The scope makes libgcc's answers in the live process those of another processor."""
    source = make("std::vector<int> drops;" if make is world else "", """
        drops = {__builtin_cpu_supports("sse2") != 0};
        if (n == 1 && !drops[0]) abort();
        if (tickrec::OutsideWorld outside; n == 1) libgccs_model[3] = 0;""",
                  INCLUDES + """#include <vector>
        extern volatile unsigned libgccs_model[4] asm("__cpu_model");""")
    expect_exact_rerun(shop, shop.play(shop.build(source, options=options), 300, lead=50))


@pytest.mark.parametrize("make, options", [(world, []), (engine, OWN_MEMORY)])
def test_so_is_the_choice_among_a_functions_versions(shop, make, options):
    """The first step makes the world that of a processor with no SSE3."""
    source = make("std::vector<int> drops;" if make is world else "", """
        drops = {width()};
        if (drops[0] != (n == 1 ? 8 : 4)) abort();
        for (auto* word = (unsigned*)0x2a5e80000000; n == 1; ++word) {
          if (memcmp(word, libgccs_model, 16) == 0) { word[3] &= ~(1 << 5); break; }
        }""", INCLUDES + """#include <cstring>
        #include <vector>
        extern unsigned libgccs_model[4] asm("__cpu_model");
        __attribute__((target("default"))) int width() { return 4; }
        __attribute__((target("sse3"))) int width() { return 8; }""")
    expect_exact_rerun(shop, shop.play(shop.build(source, options=options), 300, lead=50))


@pytest.mark.parametrize("opening, is_refused", [
    ("file = tmpfile()", True),
    ('file = tmpfile(); FILE* first = file; file = fdopen(dup(fileno(file)), "w+"); fclose(first)',
     True),
    ('fclose(tmpfile()); file = fopen("named", "w+")', False),
    ('fopen("log", "w"); unlink("log"); file = fopen("named", "w+")', False)],
    ids=["open", "duplicate", "closed", "only_written"])
def test_no_room_takes_over_a_world_whose_file_has_no_name(shop, opening, is_refused):
    game = shop.build(world("FILE* file;", f"""
        if (n == 1) {{ {opening}; fputs("treasure", file); }}
        char word[9] = {{}};
        rewind(file), fread(word, 1, 8, file);
        if (n == 303) printf("found %s\\n", word), fflush(stdout);""", headers=HEADERS))
    file = shop.play(game, 300, lead=50)
    expect_exact_rerun(shop, file)
    done = take_over(shop, game, file, 305, code=2 if is_refused else OK)
    assert "open after removing it" in done.stderr if is_refused else "treasure" in done.stdout


def test_a_duplicate_has_not_the_bytes_of_the_file_that_it_replaces(shop):
    game = shop.build(world("""
        int current, files[2];
        static int save(const char* text) {
          FILE* out = fopen("new", "w");
          fputs(text, out), fclose(out), rename("new", "rules");
          return open("rules", O_RDONLY);
        }
        void expect(char wanted) {
          char found = 0;
          if (pread(current, &found, 1, 0) != 1 || found != wanted) abort();
        }""", """
        if (n == 1) current = dup(files[0] = save("a"));
        if (n == 2) files[1] = save("b");
        if (n < 3) return;
        dup2(files[0], current), expect('a');
        dup2(files[1], current), expect('b');
        close(current), current = dup(files[0]), expect('a');""", headers=HEADERS))
    expect_exact_rerun(shop, shop.play(game, 300, lead=50))
