"""What has no name of its own is paired by what it is, or its verdict says that it cannot be."""
import pytest

from workshop import LUA_HOST, Workshop, edited, world

COMPILERS = ["g++", "clang++-19"]
LATE = 36_100  # Over 20 minutes.


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


def try_patch(shop, before, members, step, *edits, steps=100, **options):
    """Besides its `edits`, the patch changes the score 20 steps before the end."""
    game = world(members + " int score = 0;", f"{step} if (n == {steps - 20}) score += 5;", before,
                 ["coroutine", "cstdio", "vector"])
    return shop.try_patch(game, *edits, "score += 5", "score += 7", steps=steps, **options)


def outcome(report):
    """The verdict, its step, and whether the patch was grafted."""
    assert report["verdict"] != "differs" or not report["possible_difference"], report
    return (report["verdict"], (report["first_difference"] or {}).get("step"),
            report["from_step_0"] is None)


def doubt_before_the_score(report, steps=100):
    """Why the first difference may lie before that one, which is the first that is certain."""
    found = report["first_difference"]
    assert (found["step"], [one["path"] for one in found["fields"]]) == (steps - 20, ["score"])
    return report["possible_difference"]["reason"]


TASK = """struct Task {
      struct promise_type {
        Task get_return_object() {
          return {std::coroutine_handle<promise_type>::from_promise(*this)};
        }
        std::suspend_always initial_suspend() { return {}; }
        std::suspend_always final_suspend() noexcept { return {}; }
        void return_void() {}
        void unhandled_exception() {}
      };
      std::coroutine_handle<> handle;
    };
    #define WAIT co_await std::suspend_always{}
    [[gnu::noinline]] void walk(int& x) { x += 3; }
    """
ROUND = "for (;;) { x += 1; WAIT; x *= 3; WAIT; x /= 2.5; WAIT; walk(x); x %= 1000; WAIT; }"


def try_coroutine(shop, body, *edits, **options):
    return try_patch(shop, TASK + f"Task patrol(int& x) {{ {body} }}",
                     "int x = 0; Task guard = patrol(x);", "guard.handle.resume();", *edits,
                     options=["-O2"], **options)


@pytest.mark.parametrize("compiler, body, edited_body", [
    ("g++", "for (;;) if (x % 2) { WAIT; x += 1; } else { WAIT; x += 101; }",
     "for (;;) if (x % 2 == 0) { WAIT; x += 101; } else { WAIT; x += 1; }"),
    ("clang++-19", ROUND, "if (x < 0) WAIT; " + ROUND),
    ("clang++-19", "int a = 1, b = 7; for (;;) { a += b; x = a; WAIT; }",
     "long c = x; int a = 1, b = 7; for (;;) { a += b; x = a; WAIT; if (c < 0) x = 0; }"),
], ids=["swapped_branches", "new_await", "new_local"])
def test_an_edited_coroutine_does_not_get_its_old_frame(shop, compiler, body, edited_body):
    report = try_coroutine(shop, body, body, edited_body, compiler=compiler)
    assert "parked_code" in [one["kind"] for one in report["obstacles"]], report
    assert "guard.handle" in doubt_before_the_score(report), report


@pytest.mark.parametrize("compiler", COMPILERS)
def test_a_coroutine_that_only_moves_keeps_its_frame(shop, compiler):
    report = try_coroutine(shop, ROUND, "x += 3;", 'x += x < 0 ? puts("low") : 3;',
                           compiler=compiler)
    assert outcome(report) == ("differs", 80, True), report


def test_what_an_edited_coroutine_does_to_the_world_is_a_difference(shop):
    report = try_coroutine(shop, ROUND, "x *= 3", "x *= 4")
    assert outcome(report) == ("differs", 2, False), report


ARMOUR = "virtual int armour() { return 3; }"
CRATE = f"""struct Drawable {{ virtual int layer() {{ return 1; }} /* more */ int x = 0; }};
    struct Damageable {{ virtual int health() {{ return y; }} {ARMOUR} int y = 2; }};
    struct Crate : Drawable, Damageable {{ int health() override {{ return y + x + 4; }} }};"""


@pytest.mark.parametrize("compiler, options", [("g++", []), ("clang++-19", ["-fno-rtti"])])
@pytest.mark.parametrize("edits", [
    (ARMOUR, "", "/* more */", ARMOUR), ("/* more */", "virtual void draw() {}"),
    (": Drawable, Damageable", ": Damageable, Drawable")], ids=["moved", "added", "swapped"])
def test_each_base_keeps_its_own_virtual_functions(shop, edits, compiler, options):
    report = try_patch(shop, CRATE, "std::vector<Damageable*> targets; int total = 0;",
                       """if (n == 10) targets.push_back(new Crate);
                          for (Damageable* target : targets) total += target->health();""",
                       *edits, compiler=compiler, options=options)
    assert outcome(report) == ("differs", 80, False), report


@pytest.mark.parametrize("edits", [
    ("Drawable, virtual Damageable", "Damageable, virtual Drawable"),
    ("int y = 2, z = 9;", "int z = 9, y = 2;")], ids=["bases", "fields"])
def test_virtual_bases_that_change_places_are_no_difference(shop, edits):
    crate = edited(CRATE, ": Drawable, Damageable", ": virtual Drawable, virtual Damageable",
                   "y = 2", "y = 2, z = 9")
    report = try_patch(shop, crate, "Crate* crate = nullptr; int total = 0;",
                       "if (n == 10) crate = new Crate; if (crate) total += crate->y;", *edits)
    assert "crate" in doubt_before_the_score(report)


def test_a_pointer_to_a_virtual_function_is_not_kept_when_they_are_reordered(shop):
    walk, run = "virtual int walk() { return 1; }", "virtual int run() { return 2; }"
    report = try_patch(shop, f"struct Legs {{ {walk}{run} }};",
                       "Legs* legs = new Legs; int (Legs::*gait)() = nullptr; int x = 0;",
                       "if (n == 10) gait = &Legs::run; if (gait) x += (legs->*gait)();",
                       walk + run, run + walk)
    assert "gait" in doubt_before_the_score(report)
    assert "Legs" in report["from_step_0"]


EVERY = "#define EVERY(steps, what) { static int timer; if (++timer == steps) timer = 0, what; }"
LAMBDA = "#define EVERY(steps, what) [&] { static int t; if (++t == steps) t = 0, what; }();"
COUNTED = """template <int> bool every(int steps) { static int t; return ++t == steps && !(t = 0); }
             #define EVERY(steps, what) if (every<__COUNTER__>(steps)) what"""
FIRST, SECOND = "EVERY(7, ++a);", "EVERY(11, ++b);"


@pytest.mark.parametrize("macro, steps",
                         [(EVERY, 100), (EVERY, LATE), (LAMBDA, 100), (COUNTED, 100)],
                         ids=["early", "late", "lambdas", "template"])
def test_statics_of_one_name_that_change_places_are_no_difference(shop, macro, steps):
    report = try_patch(shop, macro, "int a = 0, b = 0;", FIRST + SECOND, FIRST + SECOND,
                       SECOND + FIRST, steps=steps)
    assert "name does not show" in doubt_before_the_score(report, steps)


@pytest.mark.parametrize("steps", [100, LATE])
def test_statics_of_one_name_that_keep_their_places_cost_no_verdict(shop, steps):
    report = try_patch(shop, EVERY, "int a = 0, b = 0;", FIRST + SECOND, steps=steps)
    assert outcome(report) == ("differs", steps - 20, True), report


SCORE = "template <int Team> int& points() { static int total; return total; }"


@pytest.mark.parametrize("steps", [100, LATE])
def test_a_templates_static_with_a_new_value_is_a_difference(shop, steps):
    step = f"++points<2>(); points<1>() += n == {steps - 30} ? 3 : n == 9;"
    report = try_patch(shop, SCORE, "", step, "? 3", "? 4", steps=steps)
    assert outcome(report) == ("differs", steps - 30, True), report


def test_but_not_if_a_new_instance_may_have_moved_the_others(shop):
    report = try_patch(shop, COUNTED, "int a = 0, b = 0;", FIRST + SECOND, FIRST,
                       "EVERY(500, ++a);" + FIRST)
    assert doubt_before_the_score(report)


TALLY = """template <int> struct Tally { static inline long total = 0; };
           #define TALLY(amount) Tally<__COUNTER__>::total += amount;"""


@pytest.mark.parametrize("compiler", COMPILERS)
def test_counted_static_members_that_change_places_are_no_difference(shop, compiler):
    report = try_patch(shop, TALLY, "", "TALLY(1) TALLY(10)", "TALLY(1) TALLY(10)",
                       "TALLY(10) TALLY(1)", compiler=compiler)
    assert report["first_difference"]["step"] == 80, report


def test_however_the_macro_spaces_the_template(shop):
    report = try_patch(shop, edited(TALLY, "Tally<", "Tally <"), "", "TALLY(1) TALLY(10)",
                       "TALLY(1) TALLY(10)", "TALLY(10) TALLY(1)")
    assert report["first_difference"]["step"] == 80, report


COUNTED_MEMBER = """template <int> struct Timer { static inline int t = 0; };
    template <int N> bool every(int steps) { return ++Timer<N>::t == steps && !(Timer<N>::t = 0); }
    #define EVERY(steps, what) if (every<__COUNTER__>(steps)) what"""


@pytest.mark.parametrize("steps", [100, LATE])
def test_nor_are_those_whose_functions_stay_as_they_were(shop, steps):
    report = try_patch(shop, COUNTED, "int a = 0, b = 0;", FIRST + SECOND, FIRST + SECOND,
                       SECOND + FIRST, steps=steps, options=["-O0"])
    assert doubt_before_the_score(report, steps)


@pytest.mark.parametrize("macro, first, second, name", [
    (edited(TALLY, "Tally<", "Tal##ly<"), "TALLY(1) ", "TALLY(10) ", "Tally<"),
    (COUNTED_MEMBER, FIRST, SECOND, "Timer<")], ids=["pasted", "passed_on"])
def test_a_count_that_the_build_does_not_show_differs_as_written_numbers_do(shop, macro, first,
                                                                            second, name):
    report = try_patch(shop, macro, "int a = 0, b = 0;", first + second, first + second,
                       second + first, options=["-O0"])
    ours, theirs = zip(*[(field["original"], field["patched"]) for field
                         in report["first_difference"]["fields"] if name in field["path"]])
    assert report["verdict"] == "differs" and ours != theirs


@pytest.mark.parametrize("steps", [100, LATE])
def test_a_counted_member_with_a_new_value_is_a_difference(shop, steps):
    report = try_patch(shop, TALLY, "", f"TALLY(1) TALLY(n == {steps - 30} ? 3 : 2)", "? 3", "? 4",
                       steps=steps)
    assert outcome(report) == ("differs", steps - 30, True), report


def test_a_number_that_no_macro_gives_is_the_authors(shop):
    before = """template <int> struct Pool { static inline long used = 0; };
                #define WARN(stream) stream << __LINE__ << this->score
                #define IN_RANGE(v, most) (v < 0 ? die(__LINE__) : v > most)
                #define EVERY(steps) every<__LINE__>(steps)"""
    report = try_patch(shop, before, "", "if (n == 70) ++Pool<64>::used, Pool<128>::used += 2;",
                       "++Pool<64>::used, Pool<128>", "++Pool<128>::used, Pool<64>")
    assert outcome(report) == ("differs", 70, True), report


def build_files(shop, files):
    folder = shop.new_folder()
    for name, text in files.items():
        (folder / name).write_text(text)
    return shop.build("", options=[folder / name for name in files])


@pytest.mark.parametrize("steps", [100, LATE])
def test_a_static_keeps_its_meaning_when_its_file_is_renamed(shop, steps):
    game = world("", f"hp -= n == {steps - 20} ? 3 : n == 9;", "static int hp = 9;")
    file = shop.play(build_files(shop, {"rules.cpp": game}), steps, lead=50)
    patch = build_files(shop, {"rules_fixed.cpp": game.replace("? 3", "? 4")})
    report = shop.json("rerun", file, "--build", patch, code=None)
    assert outcome(report) == ("differs", steps - 20, True), report


def test_a_static_of_its_name_in_another_file_is_still_in_doubt(shop):
    game = world("int a = 0;", "spawn(a), heal(a);", "void spawn(int&), heal(int&);")
    counting = "static int timer; void {}(int& a) {{ if ((timer += {}) < 0) a = 1; }}"
    original = build_files(shop, {"main.cpp": game, "spawn.cpp": counting.format("spawn", 1),
                                  "heal.cpp": "void heal(int&) {}"})
    patch = build_files(shop, {"main.cpp": game, "spawn.cpp": "void spawn(int&) {}",
                               "heal.cpp": counting.format("heal", 2)})
    report = shop.json("rerun", shop.play(original, 100, lead=50), "--build", patch, code=None)
    assert report["verdict"] == "inconclusive", report


COUNT = "static int timer; if (++timer < 0) a = 0;"
HELPERS = f"""void spawn(int& a) {{ {COUNT} ++a; }}
              void heal(int& b, uint64_t n) {{ /* new */ }}"""


def test_a_new_static_does_not_get_the_value_of_another_functions(shop):
    report = try_patch(shop, HELPERS, "int a = 0, b = 0;", "spawn(a), heal(b, n);", COUNT, "",
                       "/* new */", "static int timer; if (n >= 70 && ++timer > 20) ++b;")
    assert doubt_before_the_score(report)


def test_a_static_keeps_its_value_when_its_function_is_renamed(shop):
    report = try_patch(shop, HELPERS, "int a = 0;", "spawn(a);", "spawn", "create")
    assert outcome(report) == ("differs", 80, True), report


AMMO, TARGET = "union { int ammo; float fuel; };", "union { int target; float range; };"


@pytest.mark.parametrize("before, after", [
    (AMMO, TARGET + AMMO), (AMMO + TARGET, TARGET + AMMO),
    (TARGET + AMMO, AMMO)], ids=["added", "swapped", "removed"])
def test_an_anonymous_union_goes_by_its_members(shop, before, after):
    report = try_patch(shop, f"struct Unit {{ int kind; {before} }};", "Unit unit{};",
                       "++unit.ammo;", before, after)
    assert outcome(report) == ("differs", 80, False), report


def test_a_subclass_that_no_block_needs_raises_no_doubt(shop):
    report = try_patch(shop, "struct Vec { float x = 1, y; }; struct Tagged : Vec { int a, b; };",
                       "Vec* place = new Vec{}; Tagged tagged{};", "place->x += ++tagged.a;",
                       "int a, b;", "int b, a;")
    assert outcome(report) == ("differs", 80, False), report


def test_a_pointer_to_a_member_of_such_a_subclass_follows_that_member(shop):
    report = try_patch(
        shop, "struct Base { long kind = 1; }; struct Gun : Base { int ammo = 0, heat = 0; };",
        "Base* gun = new Gun; int* ammo = &((Gun*)gun)->ammo; int shots = 0;",
        f"if (n == {LATE - 30}) *ammo = 5, shots = ((Gun*)gun)->ammo, *ammo = 0;",
        "ammo = 0, heat = 0", "heat = 0, ammo = 0", steps=LATE)
    assert outcome(report) == ("differs", LATE - 20, False), report


def try_script(shop, script, *edits, steps=100, flags=()):
    host = edited(LUA_HOST, "lua_settop(lua, 0);",
                  'luaL_requiref(lua, "coroutine", luaopen_coroutine, 1); lua_settop(lua, 0);')
    game, patch = shop.build(host, script), shop.build(host, edited(script, *edits))
    return shop.json("rerun", shop.play(game, steps, lead=steps), "--build", patch, *flags,
                     code=None)


def differences(report):
    assert report["verdict"] == "differs", report
    found = report["first_difference"]
    return found["step"], [(field["path"], field["original"], field["patched"])
                           for field in found["fields"]]


WAKE = """wake, all, score, steps = {}, {}, 0, 0
function on_step(n)
  --[[litter]]
  steps = steps + 1
  if n %% 10 == 0 then local key = %s; %s end
  local old = all[n - 95]
  if old then wake[old], all[n - 95] = nil end
  for who, at in pairs(wake) do if at ~= true and at <= n then wake[who] = nil end end
  if n == 800 then score = 5 end
end"""
LITTER = "--[[litter]]", 'local unused, label = {n, n, {}}, "step " .. n'
KEYS = {"entities": ('{kind = "orc", place = {x = n}}', "wake[key] = n + 95"),
        "coroutines": ("coroutine.create(print)", "wake[key] = n + 95"),
        "closures": ("function() return n end", "wake[key] = n + 95"),
        "set": ("{}", "wake[key], all[n] = true, key"),
        "twins": ("{}", "wake[key], wake[{}], wake[{}] = n + 95, n + 95, n + 95")}


@pytest.mark.parametrize("keys", KEYS)
def test_lua_keys_that_look_alike_are_not_paired_by_address(shop, keys):
    report = try_script(shop, WAKE % KEYS[keys], *LITTER, "score = 5", "score = 7", steps=900,
                        flags=["--ignore", "lua.steps"])
    assert differences(report) == (800, [("lua.score", "5", "7")])


@pytest.mark.parametrize("keys", ["entities", "coroutines", "closures"])
def test_a_difference_behind_such_a_key_is_that_of_its_own_entry(shop, keys):
    report = try_script(shop, WAKE % KEYS[keys], *LITTER, "n + 95", "n + (n == 700 and 96 or 95)",
                        steps=900)
    assert differences(report) == (700, [("lua.wake.(key)", "795", "796")])


def test_several_such_entries_that_change_at_once_are_a_difference(shop):
    report = try_script(shop, WAKE % KEYS["twins"], *LITTER, "if old then", """
        if n == 703 then for who, at in pairs(wake) do wake[who] = at + 1 end end
        if old then""", steps=900)
    assert differences(report)[0] == 703


def test_a_set_with_another_member_differs(shop):
    report = try_script(shop, WAKE % KEYS["set"], "if old then",
                        "if n == 703 then wake[all[690]] = nil end if old then", steps=900)
    assert differences(report) == (703, [("lua.wake.(key)", "true", "nil")])


@pytest.mark.parametrize("body", ["", "error()"], ids=["finished", "failed"])
def test_a_dead_coroutine_is_not_one_that_has_yet_to_start(shop, body):
    report = try_script(shop, f"""scene = coroutine.create(function() {body} end)
        function on_step(n) if n == -1 then coroutine.resume(scene) end end""", "-1", "80")
    assert differences(report) == (80, [("lua.scene.(status)", "suspended", "dead")])


WAITS = """hp = 100
function wait(steps) for _ = 1, steps do coroutine.yield() end return 1 end
function hurt(amount, times) hp = hp - (tonumber(amount) or amount[1]) * times end
function on_step(n)
  if n == 60 then task = coroutine.create(function() %s end) end
  if task then coroutine.resume(task) end
end"""


@pytest.mark.parametrize("body, edited_body", [
    ("hurt(10, wait(20))", "hurt(11, wait(20))"), ("hurt({10}, wait(20))", "hurt({11}, wait(20))"),
    ("hp = hp - wait(20)", "hp = math.min(50, hp - wait(20))")], ids=["tuned", "table", "wrapped"])
def test_an_edited_expression_that_waits_differs_when_it_goes_on(shop, body, edited_body):
    step, found = differences(try_script(shop, WAITS % body, body, edited_body))
    assert (step, found[0][0]) == (80, "lua.hp")


def test_the_varargs_of_an_edited_function_differ_at_once(shop):
    script = edited(WAITS % "wait(20) hurt(...)", "function()", "function(...)",
                    "resume(task)", "resume(task, 10, 1)")
    report = try_script(shop, script, "task, 10", "task, 11", "wait(20)", "wait(20) wait(0)")
    assert differences(report)[0] == 60


def test_an_edited_expression_that_still_waits_at_the_end_is_not_passed(shop):
    report = try_script(shop, WAITS % "hurt(10, wait(90))", "hurt(10", "hurt(11")
    assert report["verdict"] == "inconclusive" and "still waits" in report["reason"], report
