"""State that no declaration shows is compared, and is kept when a patch takes over."""
import pytest

from workshop import LUA_HOST, Workshop, edited, world

HEADERS = ["cfenv", "fcntl.h", "functional", "memory", "set", "span", "string", "sys/mman.h",
           "unistd.h", "unordered_set", "vector"]


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


def first_difference(report):
    assert report["verdict"] == "differs", report
    found = report["first_difference"]
    return found["step"], [field["path"] for field in found["fields"]]


def took_over(report):
    return report["first_step"] > 0


NAMES = """struct Names {
  std::string prefix = "enemy";
  mutable int issued = 0;
  int take() const { return ++issued + prefix.size(); }
};
const Names g_names;
const std::function<int()> g_next = [count = 0]() mutable { return ++count; };
struct Rules { std::string name = "duel"; float gravity = 2; };
const Rules g_rules;"""
NAMED = world("int id = 0, turn = 0; float fall = 0;",
              "id = g_names.take(); turn = g_next(); if (n == 80) fall = g_rules.gravity;",
              NAMES, HEADERS)


def test_a_constant_that_play_has_written_keeps_its_value(shop):
    game, patch = shop.build_all(NAMED, edited(NAMED, "gravity = 2", "gravity = 3"))
    file = shop.play(game, 100, lead=50)
    assert shop.json("rerun", file, "--build", game, code=None)["verdict"] == "identical"
    report = shop.json("rerun", file, "--build", patch, code=None)
    assert first_difference(report) == (80, ["fall"])


def test_a_patch_to_such_a_constant_changes_the_set_up(shop):
    report = shop.try_patch(NAMED, '"enemy"', '"foe"')
    assert first_difference(report) == (1, ["id"])


def test_so_does_one_whose_type_does_not_show_what_is_written(shop):
    game = shop.build(world(
        "int sum = 0;",
        "sum += ++const_cast<int&>(g_ids[0]) + ++((const Tally&)*g_base).count +"
        "       ++((const Tally*)g_handle)->count;",
        """struct Base { int kind = 1; };
           struct Tally : Base { mutable int count = 0; };
           const std::vector<int> g_ids(3);
           const std::shared_ptr<const Base> g_base = std::make_shared<Tally>();
           const void* const g_handle = new Tally;""", HEADERS))
    report = shop.json("rerun", shop.play(game, 100, lead=50), "--build", game, code=None)
    assert report["verdict"] == "identical" and took_over(report), report


@pytest.mark.parametrize("variable, view, part", [
    ("int g_scores[4];", "std::span<const int> scores = g_scores;", "g_scores"),
    ('char g_name[] = "abc";', "std::string_view name = g_name;", "g_name")])
def test_a_constant_that_only_views_a_variable_is_not_written(shop, variable, view, part):
    rules = f"""{variable}
        struct Rules {{ std::string title = "x"; int speed = 3; {view} }}; const Rules g_rules;"""
    game = world("int hp = 0;", f"{part}[0] = n; if (n == 80) hp = g_rules.speed;", rules, HEADERS)
    report = shop.try_patch(game, "speed = 3", "speed = 4")
    assert first_difference(report) == (80, ["hp"])


def test_one_that_views_the_heap_is_carried_over(shop):
    step = "sum += ++g_ids[0] + ++const_cast<char&>(g_tag[0]) + ++g_pool[0] + g_window[0];"
    game = shop.build(world("int sum = 0;", step, """
        std::vector<int> g_pool(4);
        const std::span<const int> g_window = g_pool;
        const std::span<int> g_ids{new int[4](), 4};
        const std::string_view g_tag{new char[4](), 4};""", HEADERS))
    report = shop.json("rerun", shop.play(game, 100, lead=50), "--build", game, code=None)
    assert report["verdict"] == "identical" and took_over(report), report


def test_a_constants_constructor_has_as_much_scratch_as_the_patchs(shop):
    game = world("int hp = 0;", "if (n == 80) hp = g_table[1];", """
        std::vector<int> make() {
          std::vector<int> scratch(1300 * 256, 1);
          for (size_t i = 1; i < scratch.size(); ++i) scratch[i] = scratch[i - 1] * 3u + 1;
          return {scratch.end() - 8, scratch.end()};
        }
        const std::vector<int> g_table = make();""", HEADERS)
    report = shop.try_patch(game, "g_table[1]", "g_table[2]")
    assert first_difference(report) == (80, ["hp"]) and took_over(report), report


def test_a_late_crash_that_such_a_constant_counts_up_to_is_not_proved(shop):
    game = shop.build(world("", "if (g_names.take() >= 39000) __builtin_trap();", NAMES, HEADERS))
    report = shop.prove(shop.play(game, 40000, crashes=True), game)
    assert report["verdict"] == "crashed", report


EVENTS = """struct Event { int type = 1, target = 0; };
struct Damage : Event { int amount = 1; int dealer = 2; Damage(int a = 1) : amount(a) {} };
struct Timer { long due = 900; int type = 1; };
struct Poison : Timer { short amount = 1; short dealer = 2; Poison(short a = 1) : amount(a) {} };
struct Order { int flip = 0; int bias = 0;
               bool operator()(int a, int b) const { return (a ^ flip) < (b ^ flip); } };
struct Salted { int salt = 0; size_t operator()(int key) const { return key * salt; } };"""


def changed_in_step_80(shop, members, statement):
    game = world(members, f"if (n == 80) {{ const int V = 10; {statement} }}", EVENTS, HEADERS)
    return shop.try_patch(game, "V = 10", "V = 99")


def test_subclasses_comparators_deleters_and_views_are_compared(shop):
    cases = {
        "shared": ("std::shared_ptr<Event> shared;", "shared = std::make_shared<Damage>(V);"),
        "adopted": ("std::shared_ptr<Event> adopted;", "adopted.reset(new Damage(V));"),
        "padded": ("std::shared_ptr<Timer> padded;", "padded = std::make_shared<Poison>(V);"),
        "owned": ("std::unique_ptr<Event> owned;", "owned = std::make_unique<Damage>(V);"),
        "member": ("std::shared_ptr<int> member;",
                   "auto all = std::make_shared<Damage>(V); member = {all, &all->dealer};"),
        "turns": ("std::set<int, Order> turns;", "turns = std::set<int, Order>(Order{V});"),
        "seen": ("std::unordered_set<int, Salted> seen;", "seen = decltype(seen)(4, Salted{V});"),
        "lease": ("std::shared_ptr<int> lease; int gold = 0;",
                  "lease.reset(new int, [this, back = V](int* p) { gold += back; delete p; });"),
        "shown": ("std::span<int> shown{new int[64](), 2};", "shown.data()[9] = V;"),
        "row": ("std::vector<int> tiles = std::vector<int>(200); std::span<int> row;",
                "row = {tiles.data() + V, 8};"),
        "(floating": ("", "fesetround(V == 10 ? FE_TONEAREST : FE_UPWARD);")}
    step, paths = first_difference(changed_in_step_80(
        shop, *("".join(parts) for parts in zip(*cases.values()))))
    assert step == 80
    assert [name for name in cases if not any(path.startswith(name) for path in paths)] == [], paths


def test_padding_that_a_subclass_may_use_settles_nothing(shop):
    report = changed_in_step_80(shop, "Timer* next = nullptr;", "next = new Poison(V);")
    assert report["verdict"] == "inconclusive" and "a subclass may keep" in str(report), report


@pytest.mark.parametrize("member, amount, swap, is_typed", [
    ("std::shared_ptr<Event> next = std::make_shared<Damage>();", "((Damage&)*next).amount",
     ("int amount = 1; int dealer = 2;", "int dealer = 2; int amount = 1;"), True),
    ("std::unique_ptr<Event> next = std::make_unique<Damage>();", "((Damage&)*next).amount",
     ("int amount = 1; int dealer = 2;", "int dealer = 2; int amount = 1;"), False),
    ("Timer* next = new Poison;", "((Poison&)*next).amount",
     ("short amount = 1; short dealer = 2;", "short dealer = 2; short amount = 1;"), False),
    ("std::set<int, Order> next{Order{1, 2}};", "next.key_comp().flip",
     ("int flip = 0; int bias = 0;", "int bias = 0; int flip = 0;", "{1, 2}", "{2, 1}"), False)],
    ids=["shared", "owned", "padded", "comparator"])
def test_swapping_their_fields_is_no_difference(shop, member, amount, swap, is_typed):
    game = world("long sum = 0;" + member, f"sum += {amount};", EVENTS, HEADERS)
    report = shop.try_patch(game, *swap)
    if is_typed:
        assert report["verdict"] == "equivalent" and took_over(report), report
    else:
        assert report["verdict"] in ("equivalent", "inconclusive"), report


def test_spans_into_an_arena_make_no_array_of_it(shop):
    game = world(
        "char* arena = new char[9000](); size_t used = 0; std::vector<std::span<Damage>> rows;",
        "rows.emplace_back(new (arena + used) Damage[2], 2); used += 2 * sizeof(Damage) + 4;",
        EVENTS, HEADERS)
    report = shop.try_patch(game, "int amount = 1; int dealer = 2;",
                            "int dealer = 2; int amount = 1;")
    assert report["verdict"] == "equivalent", report


def test_another_position_in_a_file_settles_nothing(shop):
    level = shop.new_folder() / "level"
    level.write_text("x" * 200)
    report = changed_in_step_80(shop, f'int file = open("{level}", O_RDONLY);',
                                "lseek(file, V, SEEK_SET);")
    assert report["verdict"] == "inconclusive" and "at byte 99" in str(report), report


def test_the_metatable_of_strings_is_compared(shop):
    script = "function on_step(n) if n == 80 then getmetatable('').width = 10 end end"
    game, patch = shop.build_scripts(script, edited(script, "10", "99"))
    report = shop.json("rerun", shop.play(game, 100, lead=100), "--build", patch, code=None)
    assert first_difference(report) == (80, ["lua.(metatable of strings).width"])


@pytest.mark.parametrize("use, verdict", [("ammo = ammo - 1", "inconclusive"),
                                          ("return ammo", "equivalent")])
def test_whether_closures_share_an_upvalue_matters_if_they_assign_to_it(shop, use, verdict):
    script = """function on_step(n)
      if n ~= 80 then return end
      guns = {}
      local ammo = 9 for i = 1, 2 do guns[i] = function() %s end end
    end""" % use
    game, patch = shop.build_scripts(script, edited(script, "local ammo = 9 for i = 1, 2 do",
                                                    "for i = 1, 2 do local ammo = 9"))
    report = shop.json("rerun", shop.play(game, 100, lead=100), "--build", patch, code=None)
    assert report["verdict"] == verdict, report


SCHEDULER = """hp = 100
function wait(steps) for _ = 1, steps do coroutine.yield() end return 1 end
function spawn(f, ...) task = coroutine.create(f) coroutine.resume(task, ...) end
function hurt(amount) hp = hp - amount end
function on_step(n)
  if task then coroutine.resume(task) end
  if n == 80 then dose = 10 %s dose = nil end
end"""


@pytest.mark.parametrize("start, where", [
    ("spawn(function(f, ...) wait(90) f(...) end, hurt, dose)", "(varargs)"),
    ("spawn(function() hurt(dose * wait(90)) end)", "(temporaries)")])
def test_what_a_coroutine_holds_without_a_name_is_compared(shop, start, where):
    host = edited(LUA_HOST, "lua_settop(lua, 0);",
                  'luaL_requiref(lua, "coroutine", luaopen_coroutine, 1); lua_settop(lua, 0);')
    game = shop.build(host, SCHEDULER % start)
    patch = shop.build(host, edited(SCHEDULER % start, "dose = 10", "dose = 99"))
    step, (path,) = first_difference(
        shop.json("rerun", shop.play(game, 100, lead=100), "--build", patch, code=None))
    assert step == 80 and where in path


def test_a_mapped_file_is_no_obstacle_to_a_hand_over(shop):
    level = shop.new_folder() / "level"
    level.write_text("x" * 16)
    game = world(
        f"""int file = open("{level}", O_RDONLY);
            const char* level = (char*)mmap(0, 16, PROT_READ, MAP_PRIVATE, file, 0);
            int closed = close(file); std::vector<Enemy> enemies{{3}};""",
        "enemies[1].hp += level[n % 16] & 1; if (n == 80) enemies[0].hp = 1;",
        "struct Enemy { int hp = 5; short armour = 0; };", HEADERS)
    report = shop.try_patch(game, "int hp = 5; short armour = 0;", "short armour = 0; int hp = 5;",
                            "hp = 1", "hp = 2")
    assert first_difference(report) == (80, ["enemies[0].hp"]) and took_over(report)


DOORS = """struct Header { char kind; int id; };
struct Door { char kind; bool is_locked; int id; };
union Thing { Header header; Door door; };"""


@pytest.mark.parametrize("members, door", [
    ("Thing things[4] = {};", "&things[2].door"),
    ("alignas(8) unsigned char arena[256] = {};", "(Door*)(arena + 32)"),
    ("", "new Door{}")], ids=["union", "arena", "heap"])
def test_a_pointer_to_a_header_does_not_hide_what_is_in_its_padding(shop, members, door):
    game = world(f"{members} Header* selected = (Header*)({door});",
                 "if (n == 80) ((Door*)selected)->is_locked = false;", DOORS)
    report = shop.try_patch(game, "= false", "= true")
    assert report["verdict"] == "inconclusive", report
    assert "step 80" in report["reason"] and "Door::is_locked" in report["reason"]


@pytest.mark.parametrize("table, element, old, new", [
    ("std::vector<int> kWaves = {1, 2, 3, 4}", "int", "3, 4}", "3, 5}"),
    ('std::string kWaves = "1234 and enough for a block"', "char", "1234", "1235")],
    ids=["vector", "string"])
def test_a_span_does_not_make_the_rest_of_a_constant_state(shop, table, element, old, new):
    game = world(f"int hp = 0; std::span<const {element}> wave;",
                 "wave = {kWaves.data() + 0, 2}; if (n == 90) hp = kWaves[3];",
                 f"const {table};", HEADERS)
    report = shop.try_patch(game, old, new, flags=["--from", "0"])
    assert first_difference(report) == (90, ["hp"])
    assert first_difference(shop.try_patch(game, "+ 0", "+ 8 * (n == 80)"))[0] == 80


@pytest.mark.parametrize("members", ["WHOLE ALIAS", "ALIAS WHOLE"])
def test_an_alias_does_not_undo_what_is_ignored(shop, members):
    game = world(edited(members, "WHOLE", "std::shared_ptr<Damage> all;",
                        "ALIAS", "std::shared_ptr<int> part;"), """
        if (n % 40 == 1) all = std::make_shared<Damage>(), part = {all, &all->dealer};
        all->amount += 1;""", EVENTS, HEADERS)
    report = shop.try_patch(game, "+= 1", "+= 2", flags=["--ignore", "all.amount"])
    assert report["verdict"] == "equivalent", report


def test_a_deleter_that_only_one_build_has_is_no_obstacle(shop):
    old = "std::shared_ptr<int>((int*)calloc(1, 4), free)"
    game = world("int hp = 0; std::shared_ptr<int> loot;", f"loot = {old}; if (n == 80) hp = 1;",
                 "", HEADERS)
    report = shop.try_patch(game, old, "std::make_shared<int>()", "hp = 1", "hp = 2")
    assert first_difference(report) == (80, ["hp"])


@pytest.mark.parametrize("old, new, held", [
    ("Event*, Timer*", "Order*", "(Timer*)nullptr"),
    ("idle::State, chase::State", "flee::State", "chase::State{}")], ids=["pointers", "namesakes"])
def test_a_variants_alternatives_go_by_their_whole_names(shop, old, new, held):
    states = "".join(f"namespace {name} {{ struct State {{ int steps = 0; }}; }}"
                     for name in ("idle", "chase", "flee"))
    game = world(f"std::variant<std::monostate, {old}> target; int score = 0;", f"""
        if (n == 10) target = {held};
        score += std::holds_alternative<decltype({held})>(target);
        if (n == 80) score += 1;""", EVENTS + states, [*HEADERS, "variant"])
    report = shop.try_patch(game, old, f"{new}, {old}", "+= 1", "+= 2")
    assert first_difference(report) == (80, ["score"]) and took_over(report)
