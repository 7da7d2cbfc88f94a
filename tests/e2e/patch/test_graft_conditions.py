"""Each condition of a graft has a patch that it alone refuses, and a like one that is grafted."""
import pytest

from grafts import Grafter, expect_grafted
from harness import run
from workshop import edited, engine, world


@pytest.fixture
def grafter(tmp_path):
    return Grafter(tmp_path)


@pytest.fixture(params=["g++ -O2", "clang++-19 -O2", "g++ -O0"])
def tools(request):
    compiler, *options = request.param.split()
    return {"compiler": compiler, "options": options}


def game(step, before="", members="", headers=()):
    return world("long sum = 0;" + members, step, before, headers)


UNIT = game("if (!unit) unit = new Unit; sum += ((Unit*)unit)->hp++ * ((Unit*)unit)->mana--;",
            "struct Unit { int hp = 1; int mana = 2; };", "void* unit = nullptr;")
MOOD = game("mood = n % 2 ? kCalm : kAngry; sum += kLimit;",
            "enum Mood { kCalm, kAngry }; enum { kLimit = 50 };", "int mood = 0;")
GLOBAL = game("sum += g_score[n % 2]++;", "int g_score[2] = {1, 2};")
LOCAL = game("sum += t_count++;", "thread_local int t_count = 1;")
TABLE = game("if (n == 3) row = &kRows[n % 2]; if (row) sum += row->hp + kRows[n % 2].hp;",
             "struct Row { int hp, mana; }; const Row kRows[] = {{1, 2}, {3, 4}};",
             "const Row* row = nullptr;")
THINKER = game("if (n == 3) think = idle; if (think) sum += think(n);",
               "int idle(int n) { return n * n / 3; }", "int (*think)(int) = nullptr;")
HOOKS = game("""if (n == 3) {
    first = [](int x) { return x * x / 3; }; second = [](int x) { return x * x / 5; }; }
    if (first) sum += first(n) - second(n);""", members="std::function<int(int)> first, second;",
             headers=["functional"])
CAPTURE = game("""int a = n; long b = sum; if (n == 3) hook = [a, b] { return a - b; };
    if (hook) sum += hook();""", members="std::function<long()> hook;", headers=["functional"])
VIRTUAL = game("if (n == 3) tool = new Tool, use = &Tool::cut; if (tool) sum += (tool->*use)();",
               "struct Tool { virtual int cut() { return 1; } virtual int dig() { return 2; } };",
               "Tool* tool = nullptr; int (Tool::*use)() = nullptr;")
SORTED = game("add(n * 7 % 31); sum += *ranks.begin();",
              "struct ByRank { bool operator()(int a, int b) const { return a < b; } };",
              "std::set<int, ByRank> ranks; [[gnu::noinline]] void add(int n) { ranks.insert(n); }",
              ["set"])
ROLL = "[[gnu::noinline]] int roll(int n) { return n * n / 3; }"
STATIC = game("static const int kOdds = roll(g_seen + 4); sum += kOdds;", ROLL + "int g_seen;")
ARGUMENT = game("sum += odds(g_seen + 4);", ROLL + """int g_seen;
    [[gnu::noinline]] int odds(int base) { static const int kOdds = roll(base); return kOdds; }""")
LAZY = game("""static int odds[4]; static bool is_filled;
    if (!is_filled) { for (int i = 0; i < 4; ++i) odds[i] = roll(n + i + 4); is_filled = true; }
    sum += odds[n % 4];""", ROLL)
FIBRE = game("""if (n == 2) {
      getcontext(&g_fibre);
      g_fibre.uc_stack = {.ss_sp = g_stack, .ss_size = sizeof g_stack};
      makecontext(&g_fibre, patrol, 0);
    }
    if (n >= 2) resume();
    sum += score(n);""", """
    ucontext_t g_main, g_fibre; char g_stack[1 << 16]; int g_laps;
    #define APART [[gnu::noinline, gnu::noipa]]
    APART void resume() { swapcontext(&g_main, &g_fibre); }
    APART void rest() { swapcontext(&g_fibre, &g_main); ++g_laps; }
    APART void stumble() { throw 1; }
    APART void walk() { try { stumble(); } catch (int) { g_laps += 2; } }
    APART void patrol() { for (;;) { walk(); rest(); g_laps += 5; } }
    APART int score(int n) { return g_laps + n; }""", headers=["ucontext.h"])
COROUTINE = game("if (n == 3) task = count(sum); if (task.handle) task.handle.resume();", """
    struct Task {
      struct promise_type {
        Task get_return_object() { return {decltype(handle)::from_promise(*this)}; }
        std::suspend_always initial_suspend() { return {}; }
        std::suspend_always final_suspend() noexcept { return {}; }
        void unhandled_exception() {}
      };
      std::coroutine_handle<promise_type> handle;
    };
    Task count(long& sum) { for (;;) { sum += 3; co_await std::suspend_always(); } }""",
                 "Task task;", ["coroutine"])

TIMERS = [f"{{ static int timer; if (++timer == {steps}) timer = 0, ++sum; }}" for steps in (7, 11)]

REFUSED = {
    "fields": ("layout", "Unit", UNIT, "int hp = 1; int mana = 2;", "int mana = 2; int hp = 1;"),
    "field's type": ("layout", "Unit", UNIT, "int hp", "float hp"),
    "renamed struct": ("layout", "Unit", UNIT, "Unit", "Hero", "{ int hp", "{ int xp; int hp"),
    "unit": ("layout", "World", game("left += decltype(left)(1);", headers=["chrono"],
                                     members="std::chrono::seconds left{};"),
             "seconds", "hours", "(1)", "(2)"),
    "another type": ("layout", "World", game(
        "sum += ++turn.x;", "struct Deg { long x; }; struct Rad { long x; };",
        "Deg turn; Rad aim;"), "Deg turn", "Rad turn", "++turn", "--turn"),
    "enum": ("layout", "Mood", MOOD, "kCalm, kAngry }", "kAngry, kCalm }"),
    "unnamed enum": ("layout", "kCalm", edited(MOOD, "Mood ", ""), "{ kCalm,", "{ kNew, kCalm,"),
    "replaced enumerator": ("layout", "Mood", MOOD, "kCalm", "kDazed", "50", "60"),
    "array's destructor": ("layout", "Unit", edited(UNIT, "new Unit", "new Unit[n + 1]"),
                           "= 2;", "= 2; ~Unit() { hp = 0; }"),
    "swapped statics": ("layout", "timer", game(TIMERS[0] + TIMERS[1]), "".join(TIMERS),
                        TIMERS[1] + TIMERS[0]),
    "global's size": ("layout", "g_score", GLOBAL, "g_score[2]", "g_score[3]"),
    "global's type": ("layout", "g_score", edited(GLOBAL, " = {1, 2}", ""), "int g_", "float g_"),
    "lost global": ("layout", "g_score", GLOBAL, "int g_", "const int g_", "]++", "]"),
    "thread_local": ("layout", "thread_local", LOCAL, "int t_", "long t_"),
    "captures": ("layout", "captures", CAPTURE, "[a, b]", "[b, a]"),
    "vtable": ("layout", "Tool", VIRTUAL, "virtual int cut() { return 1; }", "",
               "return 2; }", "return 2; } virtual int cut() { return 1; }"),
    "order": ("layout", "ranks", SORTED, "a < b", "a > b"),
    "new global": ("new_global", "g_new", GLOBAL, "int g_", "int g_new, g_", "]++", "] += ++g_new"),
    "first value": ("set_up", "g_score", GLOBAL, "{1, 2}", "{1, 3}"),
    "thread_local's value": ("set_up", "thread_local", LOCAL, "= 1", "= 2"),
    "create": ("set_up", "", GLOBAL, "sum = 0", "sum = 1"),
    "initialiser": ("static_set_up", "kOdds", STATIC, "n + 4", "n + 5"),
    "initialiser's callee": ("static_set_up", "kOdds", STATIC, "/ 3", "/ 2"),
    "initialiser's argument": ("static_set_up", "kOdds", ARGUMENT, "n + 4", "n + 5"),
    "constant argument": ("static_set_up", "kOdds", edited(ARGUMENT, "g_seen + 4", "4"),
                          "odds(4)", "odds(5)"),
    "inlined argument": ("static_set_up", "kOdds",
                         edited(ARGUMENT, "[[gnu::noinline]] int odds", "int odds"),
                         "n + 4", "n + 5"),
    "argument used again": ("static_set_up", "kOdds",
                            edited(ARGUMENT, "n kOdds", "n kOdds + base / 9"), "n + 4", "n + 5"),
    "real argument": ("static_set_up", "kOdds", edited(ARGUMENT, "int base", "double base"),
                      "n + 4", "n + 5"),
    "table's argument": ("static_set_up", "kOdds", "#include <vector>\n" + edited(
        ARGUMENT, "int kOdds = roll(base)", "std::vector<int> kOdds(9, base)", "n kOdds",
        "n kOdds[1]"), "n + 4", "n + 5"),
    "argument from afar": ("static_set_up", "kOdds", edited(
        ARGUMENT, "+= odds", "+= luck", "return kOdds; }",
        "return kOdds; } [[gnu::noinline]] int luck(int base) { return odds(base) + 1; }"),
        "n + 4", "n + 5"),
    "thread_local's initialiser": ("static_set_up", "kOdds",
                                   edited(STATIC, "static", "thread_local"), "n + 4", "n + 5"),
    "filled once": ("static_set_up", "odds", LAZY, "i + 4", "i + 5"),
    "made at first use": ("static_set_up", "odds", game(
        "static int* odds; if (!odds) { int* made = new int(4); delete odds; odds = made; }"
        "sum += *odds;"), "(4)", "(5)"),
    "call_once": ("static_set_up", "flag", game(
        "static std::once_flag flag; std::call_once(flag, [&] { sum = 4; });", headers=["mutex"]),
        "= 4", "= 5"),
    "virtual initialiser": ("static_set_up", "kOdds", edited(
        VIRTUAL, "sum += (tool->*use)();", "{ static int kOdds = tool->dig(); sum += kOdds; }"),
        "return 2", "return 3"),
    "longer table": ("retired_symbol", "kRows", TABLE, "{3, 4}", "{3, 4}, {5, 6}"),
    "swapped rows": ("retired_symbol", "kRows", TABLE, "{1, 2}, {3, 4}", "{3, 4}, {1, 2}"),
    "lost function": ("retired_symbol", "idle", THINKER, "idle", "doze", "/ 3", "/ 7"),
    "lost import": ("retired_symbol", "toascii", edited(THINKER, "= idle", "= toascii", "int idle",
                                                        'extern "C" int toascii(int); int idle'),
                    "= toascii", "= idle"),
    "lost text": ("retired_symbol", "sleeping", game('if (n == 3) state = "sleeping";',
                                                     members="const char* state = nullptr;"),
                  "sleeping", "resting"),
    "swapped lambdas": ("retired_symbol", "a lambda in World::step", HOOKS,
                        "first = [](int x) { return x * x / 3; };", "",
                        "/ 5; };", "/ 5; }; first = [](int x) { return x * x / 3; };"),
    "fibre": ("parked_code", "patrol", FIBRE, "+= 5", "+= 6"),
    "coroutine": ("parked_code", "count", COROUTINE, "+= 3", "+= 4"),
}
LATE = "sum += n == 40; sum +="
GRAFTED = {
    "renamed field": (None, UNIT, "mana", "magic"),
    "last enumerator": (None, MOOD, "kAngry }", "kAngry, kTired }"),
    "enum as a constant": (21, MOOD, "50", "60"),
    "renamed global": (None, GLOBAL, "g_score", "g_points"),
    "first use of streams": (None, GLOBAL, "int g_", "#include <iostream>\nint g_",
                             "sum +=", "std::cerr << n << std::endl; sum +="),
    "tuned row": (21, TABLE, "{3, 4}", "{5, 4}"),
    "longer table that nothing points to": (None, edited(TABLE, "n == 3", "n == 300"),
                                            "{3, 4}", "{3, 4}, {5, 6}"),
    "renamed function": (40, THINKER, "idle", "doze", "if (think) sum +=",
                         "sum += n == 40; if (think) sum +="),
    "stored function": (40, THINKER, "/ 3", "/ 3 + (n == 40)"),
    "one of two lambdas": (40, HOOKS, "/ 5", "/ 5 + (x == 40)"),
    "lambda before others": (None, HOOKS, "if (n == 3) {",
                             "if (n == 300) first = [](int x) { return -x; }; if (n == 3) {"),
    "source_location": (None, game("sum += !*where().file_name();", """
        [[gnu::noinline]] auto where(std::source_location at = std::source_location::current()) {
          return at;
        }""", headers=["source_location"]), "sum +=", "\n sum +="),
    "renamed home of lambdas": (None, game(
        "if (n == 3) arm(); if (hook) sum += hook();", "",
        "std::function<long()> hook; void arm() { hook = [this] { return sum % 7 + 1; }; }",
        headers=["functional"]), "arm", "prepare"),
    "one of two statics": (21, game("".join(TIMERS)), "== 11", "== 10"),
    "beside an order": (40, SORTED, "sum +=", LATE),
    "beside an initialiser": (40, STATIC, "sum +=", LATE),
    "above an initialiser": (40, edited(ARGUMENT, "roll(base)", "roll(g_seen)", "n kOdds",
                                        "n kOdds + base"), "sum +=", LATE),
    "beside a static map": (40, game('sum += cost(n % 2 ? "axe" : "bow", n);', """
        int cost(const std::string& tool, int n) {
          static const std::map<std::string, int> kCosts{{"axe", 3}, {"bow", 7}};
          return kCosts.at(tool);
        }""", headers=["map", "string"]), "return kCosts", "if (n == 40) return 0; return kCosts"),
    "beside what is filled once": (40, LAZY, "sum +=", LATE),
    "beside a fibre": (40, FIBRE, "g_laps + n", "g_laps + n + (n == 40)"),
    "what a fibre has left": (21, FIBRE, "+= 2", "+= 3"),
}


@pytest.mark.parametrize("case", REFUSED)
def test_a_patch_is_refused(grafter, tools, case):
    reason, subject, *patch = REFUSED[case]
    if reason == "static_set_up":  # Only a recording's earlier steps show it.
        report = grafter.try_patch(*patch, **tools)
        obstacles = [(one["kind"], one["subject"]) for one in report["obstacles"]]
    else:
        report = grafter.graft_edit(*patch, **tools)
        obstacles = report["obstacles"]
    assert {reason for reason, _ in obstacles} == {reason}, report
    assert any(subject in named for _, named in obstacles), report


@pytest.mark.parametrize("case", GRAFTED)
def test_a_patch_is_grafted(grafter, tools, case):
    first_difference, *patch = GRAFTED[case]
    expect_grafted(grafter.graft_edit(*patch, **tools), first_difference)


@pytest.mark.parametrize("case", ["beside an initialiser", "above an initialiser",
                                  "beside a static map", "beside what is filled once",
                                  "one of two statics"])
def test_a_static_that_is_set_up_as_before_costs_no_graft(grafter, tools, case):
    first_difference, source, *edits = GRAFTED[case]
    original, patch = grafter.build_all(source, edited(source, *edits), **tools)
    whole = grafter.play(original, 60, lead=40)
    report = grafter.json("rerun", whole, "--build", patch, code=None)
    assert (report["method"], report["first_difference"]["step"]) == ("graft", first_difference)


def test_one_run_names_every_obstacle(grafter):
    source = edited(TABLE, "const Row k", "int g_score = 1; const Row k",
                    "sum +=", "sum += ++g_score +")
    report = grafter.graft_edit(source, "{3, 4}", "{3, 4}, {5, 6}",
                                "g_score = 1", "g_score = 2, g_new",
                                "++g_score", "++g_score + ++g_new", "long sum", "long more, sum")
    assert report["obstacles"] == [["layout", "World"], ["new_global", "g_new"],
                                   ["set_up", "g_score"], ["retired_symbol", "kRows"]]


def test_a_new_global_that_needs_a_constructor_cannot_start_afresh(grafter, tools):
    report = grafter.graft_edit(SORTED, "struct ByRank", "std::set<int> g_seen; struct ByRank",
                                "sum +=", "g_seen.insert(n); sum +=", flags=["--afresh"], **tools)
    assert ["new_global", "g_seen"] in report["obstacles"]


def test_an_engines_new_global_starts_afresh_only_if_asked(grafter):
    report = grafter.graft_edit(engine("", "drops = {0};", "/**/"), "/**/", "int g_count;", "{0}",
                                "{++g_count > 50}", options=["--tickrec-own-memory"])
    assert report["obstacles"] == [["new_global", "g_count"]]


def test_replaced_code_traps(grafter):
    assert grafter.graft_edit(FIBRE, "+= 5", "+= 6")["trap"] == ["parked_code", "patrol()"]
    scrambled = game("if (n == 3) sum = ~(long)idle; if (sum) ((int (*)(int))~sum)(n);",
                     "int idle(int n) { return n * n / 3; }")
    report = grafter.graft_edit(scrambled, "idle", "doze", "/ 3", "/ 7")
    assert (report["obstacles"], report["trap"]) == ([], ["retired_symbol", "idle(int)"])


def test_so_it_does_if_a_fibre_of_the_games_own_kind_throws_through_it(grafter):
    source = game("""
        if (n == 2) g_stack[8000] = (void*)patrol, g_other = &g_stack[8000 - 6];
        if (n >= 2) g_is_hurt = n == 40, change_stacks(&g_other);""", r'''
        extern "C" void change_stacks(void** other);
        asm(".pushsection .text.change; .type change_stacks, @function; change_stacks:"
            ".irp r, rbx, rbp, r12, r13, r14, r15; push %\\r; .endr; xchg (%rdi), %rsp;"
            ".irp r, r15, r14, r13, r12, rbp, rbx; pop %\\r; .endr; ret; .popsection");
        alignas(16) void* g_stack[8192]; void* g_other; bool g_is_hurt; int g_wounds;
        [[gnu::noipa]] void rest() { change_stacks(&g_other); if (g_is_hurt) throw 1; }
        void patrol() { for (;;) try { rest(); } catch (int) { g_wounds += 5; } }''')
    assert grafter.graft_edit(source, "+= 5", "+= 6")["trap"] == ["parked_code", "patrol()"]
    hurt_at_once = edited(source, "n == 40", "n == 21")
    assert grafter.graft_edit(hurt_at_once, "+= 5", "+= 6")["trap"] == ["parked_code", "patrol()"]


def test_builds_that_cannot_be_compared_are_refused(grafter):
    whole = grafter.build(GLOBAL)
    patch = grafter.build(edited(GLOBAL, "sum +=", "sum -="))
    stripped = whole.with_name("stripped.so")
    run("objcopy", "--strip-debug", whole, stripped, env=grafter.env)
    owning = grafter.build(engine("", ""), options=["--tickrec-own-memory"])
    for pair in (stripped, patch), (whole, owning):
        assert grafter.graft(*pair)["obstacles"] == [["build", ""]]
